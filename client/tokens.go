package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// The values of Problem.Code that concern tokens.
const (
	CodeMissingScope     = "missing_scope"
	CodeNameConflict     = "name_conflict"
	CodeLimitExceeded    = "limit_exceeded"
	CodeApprovalRequired = "approval_required"
	CodeApprovalDeclined = "approval_declined"
	CodeApprovalUsed     = "approval_used"
)

// Scope is a permission of a token. None implies another, except that ScopeApprove allows what ScopeDecide does.
type Scope string

// The scopes.
const (
	// ScopeRead reads everything except memos, keyed digests, tokens and backups.
	ScopeRead Scope = "read"
	// ScopeReadMemos adds memos to every response that has them.
	ScopeReadMemos Scope = "read_memos"
	// ScopeSubmit submits operations and signs counter legs.
	ScopeSubmit Scope = "submit"
	// ScopeDecide lets a token with limits accept and refuse transfers, set account policies, and cancel and recall any payment.
	// It needs ScopeSubmit, which alone allows those to a token without limits.
	ScopeDecide Scope = "decide"
	// ScopeApprove decides on the payments of other tokens that exceed their approval threshold.
	ScopeApprove Scope = "approve"
	// ScopeOperate downloads backups, and creates, lists and revokes tokens.
	ScopeOperate Scope = "operate"
)

// TokenLimit bounds a token's payments in one currency. An empty amount is no bound.
type TokenLimit struct {
	Currency          string `json:"currency" example:"USD"`
	PerPayment        string `json:"per_payment,omitzero" doc:"The largest amount of one payment."`
	Daily             string `json:"daily,omitzero" doc:"The largest sum per UTC day of ledger time. Each of the member's nodes admits an equal share."`
	ApprovalThreshold string `json:"approval_threshold,omitzero" doc:"A larger payment needs the approval of another token."`
}

// TokenRequest defines a token.
type TokenRequest struct {
	Name   string       `json:"name"`
	Scopes []Scope      `json:"scopes" nullable:"false" enum:"read,read_memos,submit,decide,approve,operate" doc:"The requesting token must have each of them, or submit instead of decide."`
	Limits []TokenLimit `json:"limits,omitempty" doc:"A token with limits can pay only in the currencies that they list."`
	// ExpiresAt is zero for a token that does not expire.
	ExpiresAt time.Time `json:"expires_at,omitzero" doc:"From this time on, the token gets 401. Its pending payments continue. It must not be later than the expiry of the requesting token."`
}

// Token is a named bearer token.
type Token struct {
	TokenRequest
	Secret     string            `json:"token,omitzero" doc:"The bearer token. Only the response to its creation has it."`
	CreatedAt  time.Time         `json:"created_at"`
	CreatedBy  string            `json:"created_by"`
	IsRevoked  bool              `json:"is_revoked"`
	IsExpired  bool              `json:"is_expired,omitzero"`
	SpentToday map[string]string `json:"spent_today,omitempty" doc:"By currency with a daily limit, the sum that this node has admitted, less the payments that ended unpaid."`
}

// TokenList is the response of GET /v1/tokens.
type TokenList struct {
	Tokens []Token `json:"tokens" nullable:"false"`
}

// The values of Approval.Status.
const (
	ApprovalWaiting  = "waiting"
	ApprovalApproved = "approved"
	ApprovalDeclined = "declined"
)

// Approval concerns a payment that was refused with CodeApprovalRequired. Approving it moves no
// money: it lets the same token repeat the same request.
type Approval struct {
	ID          string    `json:"approval_id" doc:"Identifies the token and the payment's whole content."`
	Status      string    `json:"status" enum:"waiting,approved,declined"`
	RequestedBy string    `json:"requested_by"`
	DecidedBy   string    `json:"decided_by,omitzero"`
	ExpiresAt   time.Time `json:"expires_at" doc:"The ledger time at which the node forgets the request and its decision."`
	Operation   Operation `json:"operation" doc:"The requested content. Its status is pending until an attempt after the decision has another. For a counter leg, it is the whole exchange."`
}

// ApprovalList is the response of GET /v1/approvals, oldest first.
type ApprovalList struct {
	Approvals []Approval `json:"approvals" nullable:"false"`
}

// ApprovalRequest decides on an Approval. Declining also withdraws an approval, and is irreversible.
// It fails with CodeApprovalUsed if the payment was sent before.
type ApprovalRequest struct {
	Status string `json:"status" enum:"approved,declined"`
}

// CreateToken returns a new token with its secret, which the node does not store. An attempt whose response is lost can leave a
// token that nobody can use. A later error then says so, and has IsInDoubt: revoke the name, and create the token again.
func (c *Client) CreateToken(ctx context.Context, token TokenRequest) (Token, error) {
	body, err := encodeBody(&token)
	if err != nil {
		return Token{}, err
	}
	isInDoubt := false
	created, err := fetchAcknowledgment[Token](ctx, c, request{path: "/v1/tokens", body: body, isInDoubt: &isInDoubt})
	if isInDoubt && HasCode(err, CodeNameConflict) {
		err = fmt.Errorf("an earlier attempt of this call may have created token %q, whose secret is lost; compare its creation time, revoke it and repeat the call: %w", token.Name, err)
	}
	return created, err
}

// ListTokens returns the named tokens, including revoked ones, oldest first.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	list, err := fetchJSON[TokenList](ctx, c, request{path: "/v1/tokens"})
	return list.Tokens, err
}

// RevokeToken invalidates a token forever. It ends its pending operations, signed counter legs and approvals, its event streams,
// waiting look-ups and downloads, and the tokens that it created. A 503 names what can still pay.
func (c *Client) RevokeToken(ctx context.Context, name string) (Token, error) {
	return fetchAcknowledgment[Token](ctx, c, request{method: http.MethodDelete, path: "/v1/tokens/" + url.PathEscape(name)})
}

// ListApprovals returns the approvals that have not expired.
func (c *Client) ListApprovals(ctx context.Context) ([]Approval, error) {
	list, err := fetchJSON[ApprovalList](ctx, c, request{path: "/v1/approvals"})
	return list.Approvals, err
}

// DecideApproval sets the status of an approval to ApprovalApproved or ApprovalDeclined. A decline cancels the payment's ID.
func (c *Client) DecideApproval(ctx context.Context, approvalID, status string) (Approval, error) {
	return postJSON[Approval](ctx, c, "/v1/approvals/"+url.PathEscape(approvalID), &ApprovalRequest{Status: status})
}

func postJSON[T acknowledgment](ctx context.Context, c *Client, path string, value any) (response T, _ error) {
	body, err := encodeBody(value)
	if err != nil {
		return response, err
	}
	return fetchAcknowledgment[T](ctx, c, request{path: path, body: body})
}

// GetURL returns the URL of the member's own node.
func (c *Client) GetURL() string { return c.endpoints[0].URL }
