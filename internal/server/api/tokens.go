package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func (s *server) listTokenRoutes() []route {
	return []route{
		{id: "createToken", method: http.MethodPost, path: "/v1/tokens", summary: "Create a named token", scope: client.ScopeOperate,
			handle: s.createToken, request: client.TokenRequest{}, response: client.Token{}},
		{id: "listTokens", method: http.MethodGet, path: "/v1/tokens", summary: "List the named tokens", scope: client.ScopeOperate,
			handle: s.listTokens, response: client.TokenList{}},
		{id: "revokeToken", method: http.MethodDelete, path: "/v1/tokens/{name}", summary: "Revoke a token", scope: client.ScopeOperate,
			handle: s.revokeToken, class: classRevocation, response: client.Token{}},
		{id: "listApprovals", method: http.MethodGet, path: "/v1/approvals", summary: "List the payments that exceeded an approval threshold", scope: client.ScopeRead,
			handle: s.listApprovals, class: classHistory, parameters: []queryParameter{omitMemosParameter}, response: client.ApprovalList{}},
		{id: "decideApproval", method: http.MethodPost, path: "/v1/approvals/{approval_id}", summary: "Approve or decline another token's payment", scope: client.ScopeApprove,
			handle: s.decideApproval, parameters: []queryParameter{omitMemosParameter}, request: client.ApprovalRequest{}, response: client.Approval{}},
	}
}

// describeTokenError returns the problem for an error of the token store, or nil for any other.
func describeTokenError(err error) *client.Problem {
	if errors.Is(err, tokenstore.ErrRevocationUnknown) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v; wait for the backfill, or use another node or a new token", err)
	}
	if errors.Is(err, tokenstore.ErrDeferred) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "%v; repeat the request, or use another node", err)
	}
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

// waitForEarlierRevocations returns nil once the node has executed every revocation that succeeded before the call.
// One that it executes after the creation of a token with the same name would end that token. The node of a removed
// member executes no further entry.
func (s *server) waitForEarlierRevocations(ctx context.Context) error {
	if status := s.Node.GetStatus(); status.State == client.NodeSyncing {
		return describeUnreadiness(&status)
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.MaxFinalityLag)
	defer cancel()
	if s.Tokens.IsShared() && !s.isRemoved() && s.Node.WaitForNewCheckpoint(ctx) != nil {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"no token was created: the node has received no new checkpoint within %s, and may lack a revocation of the name; repeat the request, or use another node", protocol.MaxFinalityLag)
	}
	return nil
}

func (s *server) createToken(writer http.ResponseWriter, request *http.Request) error {
	var body client.TokenRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	if err := s.waitForEarlierRevocations(request.Context()); err != nil {
		return err
	}
	if err := s.checkNameIsReusable(request.Context(), body.Name); err != nil {
		return err
	}
	if err := s.checkCredentialIsNew(request.Context(), body.Name); err != nil {
		return err
	}
	if err := s.confirmToken(request); err != nil {
		return err
	}
	token, err := s.Tokens.CreateToken(getToken(request), body, s.Network.GetCurrentEpoch().Currencies, s.getTokenLedger().GetSize())
	if err != nil {
		return err
	}
	if err := s.confirmCreation(request, s.Tokens.FindToken(token.Secret)); err != nil {
		return err
	}
	s.Logger.Info("token created", "token", token.CreatedBy, "name", token.Name, "scopes", token.Scopes, "limits", token.Limits, "expires_at", token.ExpiresAt)
	s.submissionLog.syncRecords()
	writer.Header().Set("Cache-Control", "no-store")
	return writeJSON(writer, http.StatusOK, &token)
}

// confirmCreation discards created, unless a revocation of its creator at any node would end what it can pay or approve.
func (s *server) confirmCreation(request *http.Request, created *tokenstore.Token) error {
	needsPeers := !getToken(request).IsRoot() && (created.HasScope(client.ScopeSubmit) || created.HasScope(client.ScopeApprove))
	isConfirmed := !needsPeers || waitUntil(request.Context(), revocationTimeout, func() bool { return created.IsRevoked() || s.Tokens.IsKnownToEveryPeer(created) })
	if isConfirmed && !created.IsRevoked() {
		return nil
	}
	return cmp.Or(s.Tokens.DiscardToken(created), s.checkRevocation(getToken(request)), error(newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"token %q was discarded, because the member's other nodes have not confirmed it; repeat the request, or use the root token", created.GetName())))
}

func (s *server) listTokens(writer http.ResponseWriter, request *http.Request) error {
	if err := s.charges.countCharges(request.Context()); err != nil {
		return err
	}
	if err := s.applyLedgerRevocations(); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &client.TokenList{Tokens: s.Tokens.DescribeTokens()})
}

func (s *server) revokeToken(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	token, err := s.Tokens.RevokeToken(name)
	if errors.Is(err, tokenstore.ErrNotFound) && protocol.ValidateName(name) == nil {
		return s.revokeUnknownName(request, name, err)
	} else if err != nil {
		return err
	}
	s.Logger.Info("token revoked", "token", getToken(request).GetName(), "name", name)
	s.submissionLog.syncRecords()
	if err := s.completeRevocation(request.Context(), name); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &token)
}

// completeRevocation returns nil once nothing can pay that the tokens of a revocation of name have requested, approved or created.
func (s *server) completeRevocation(ctx context.Context, name string) error {
	knownCount := len(s.Tokens.ListAffectedTokens(name))
	descendantsErr := s.revokeUnstatedDescendants(ctx, name)
	if err := cmp.Or(s.publishRevocation(ctx, name), descendantsErr); err != nil {
		return err
	}
	if err := cmp.Or(s.checkFencesAreActive(name), s.checkVersion3OperationsEnded(name)); err != nil {
		return err
	}
	if err := s.endRemainders(ctx, name); err != nil || s.Network.Configuration.IsVersion5() || len(s.Tokens.ListAffectedTokens(name)) == knownCount {
		return err
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"token %q is revoked, but another node of the member has meanwhile sent a token whose payments may have no fence yet; repeat the request", name)
}

// revokeUnknownName revokes name on the ledger, because another node or a lost tokens directory can have had its token.
// Only the root token may do that, since each further name can evict a fence.
func (s *server) revokeUnknownName(request *http.Request, name string, notFound error) error {
	err := errors.New("only the root token can revoke a name that the node does not know")
	if getToken(request).IsRoot() {
		s.Logger.Info("token revoked", "token", tokenstore.RootName, "name", name)
		err = s.completeRevocation(request.Context(), name)
	}
	switch {
	case err == nil && !s.Store.GetHead().Configuration.IsVersion4():
		return notFound
	case err == nil:
		return fmt.Errorf("%w at this node; if it existed, it has now ended with its pending payments", notFound)
	case !s.isRemoved() && (s.Tokens.MayLackPeerState() || !s.Tokens.HasHeardEveryPeer(tokenLeaseDuration)):
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v at this node, but another node of the member may have it: %v", notFound, err)
	}
	return fmt.Errorf("%w at this node; if it existed: %s", notFound, err.Error())
}

// checkFencesAreActive fails in protocol version 3 if a token with name can have requested a payment. No entry of that version
// ends such a payment, and the outbox proves no absence: it lacks those of other nodes and of a lost disk.
func (s *server) checkFencesAreActive(name string) error {
	if s.Store.GetHead().Configuration.IsVersion4() || (s.isOnlyNode() && !s.Tokens.HasNameWithScope(name, client.ScopeSubmit)) {
		return nil
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"token %q is revoked, but in protocol version 3 any payment or counter leg that it has requested can pay until its expiry, for at most %d ms; "+
			"repeat the request once version 4 has been active for that long", name, s.Network.Timing.MaxLifetimeMs)
}
