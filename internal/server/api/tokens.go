package api

import (
	"errors"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func (s *server) listTokenRoutes() []route {
	return []route{
		{id: "createToken", method: http.MethodPost, path: "/v1/tokens", summary: "Create a named token", scope: client.ScopeOperate,
			handle: s.createToken, request: client.TokenRequest{}, response: client.Token{}},
		{id: "listTokens", method: http.MethodGet, path: "/v1/tokens", summary: "List the named tokens", scope: client.ScopeOperate,
			handle: s.listTokens, response: client.TokenList{}},
		{id: "revokeToken", method: http.MethodDelete, path: "/v1/tokens/{name}", summary: "Revoke a token", scope: client.ScopeOperate,
			handle: s.revokeToken, response: client.Token{}},
		{id: "listApprovals", method: http.MethodGet, path: "/v1/approvals", summary: "List the payments that exceeded an approval threshold", scope: client.ScopeRead,
			handle: s.listApprovals, class: classHistory, parameters: []queryParameter{omitMemosParameter}, response: client.ApprovalList{}},
		{id: "decideApproval", method: http.MethodPost, path: "/v1/approvals/{approval_id}", summary: "Approve or decline another token's payment", scope: client.ScopeApprove,
			handle: s.decideApproval, parameters: []queryParameter{omitMemosParameter}, request: client.ApprovalRequest{}, response: client.Approval{}},
	}
}

// describeTokenError returns the problem for an error of the token store, or nil for any other.
func describeTokenError(err error) *client.Problem {
	for _, known := range []struct {
		target       error
		status       int
		code, reason string
	}{
		{tokenstore.ErrNotFound, http.StatusNotFound, client.CodeNotFound, ""},
		{tokenstore.ErrNameConflict, http.StatusConflict, client.CodeNameConflict, ""},
		{tokenstore.ErrForbidden, http.StatusForbidden, client.CodeMissingScope, ""},
		{tokenstore.ErrLimitExceeded, http.StatusForbidden, client.CodeLimitExceeded, "AM02"},
		{tokenstore.ErrApprovalRequired, http.StatusForbidden, client.CodeApprovalRequired, "AM02"},
		{tokenstore.ErrApprovalDeclined, http.StatusForbidden, client.CodeApprovalDeclined, "DS02"},
	} {
		if errors.Is(err, known.target) {
			return withReason(known.reason, newProblem(known.status, known.code, "%v", err))
		}
	}
	return nil
}

func (s *server) createToken(writer http.ResponseWriter, request *http.Request) error {
	var body client.TokenRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	if err := s.confirmToken(request); err != nil {
		return err
	}
	token, err := s.Tokens.CreateToken(getToken(request), body, s.Network.GetCurrentEpoch().Currencies)
	if err != nil {
		return err
	}
	s.Logger.Info("token created", "token", token.CreatedBy, "name", token.Name, "scopes", token.Scopes, "limits", token.Limits)
	writer.Header().Set("Cache-Control", "no-store")
	return writeJSON(writer, http.StatusOK, &token)
}

func (s *server) listTokens(writer http.ResponseWriter, _ *http.Request) error {
	for _, token := range s.Tokens.ListTokens() {
		if err := s.applyLedgerRevocation(token); err != nil {
			return err
		}
	}
	return writeJSON(writer, http.StatusOK, &client.TokenList{Tokens: s.Tokens.DescribeTokens()})
}

func (s *server) revokeToken(writer http.ResponseWriter, request *http.Request) error {
	token, err := s.Tokens.RevokeToken(request.PathValue("name"))
	if err != nil {
		return err
	}
	s.Logger.Info("token revoked", "token", getToken(request).GetName(), "name", token.Name)
	if err := s.publishRevocation(request.Context(), token.Name); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &token)
}

func (s *server) listApprovals(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	var list client.ApprovalList
	for _, approval := range s.Tokens.ListApprovals() {
		description, err := s.describeApproval(approval, options.omitMemos)
		if err != nil {
			return err
		}
		list.Approvals = append(list.Approvals, description)
	}
	return writeJSON(writer, http.StatusOK, &list)
}

func (s *server) decideApproval(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("approval_id"))); err != nil {
		return newFieldProblem(http.StatusBadRequest, "approval_id", "%v", err)
	}
	var body client.ApprovalRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	if err := s.confirmToken(request); err != nil {
		return err
	}
	approval, err := s.Tokens.DecideApproval(getToken(request), id, body.Status)
	if err != nil {
		return err
	}
	description, err := s.describeApproval(approval, options.omitMemos)
	if err != nil {
		return err
	}
	s.Logger.Info("approval decided", "token", getToken(request).GetName(), "status", description.Status, "approval_id", id, "id", description.Operation.ID)
	return writeJSON(writer, http.StatusOK, &description)
}

func (s *server) describeApproval(approval tokenstore.Approval, omitMemo bool) (client.Approval, error) {
	operation, err := codec.Decode(approval.EncodedOperation, protocol.ReadOperation)
	if err != nil {
		return client.Approval{}, err
	}
	if operation.ExpiresAtMs == 0 {
		operation.ExpiresAtMs = approval.ExpiresAt.UnixMilli()
	}
	return client.Approval{
		ID: approval.ID.String(), Status: approval.Decision.String(), RequestedBy: approval.RequestedBy, DecidedBy: approval.DecidedBy,
		ExpiresAt: approval.ExpiresAt.UTC(), Operation: s.describeState(outbox.State{Operation: &operation}, omitMemo),
	}, nil
}
