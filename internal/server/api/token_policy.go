package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// This file decides what a valid token with the route's scope may do at a node that could have missed its revocation.
// A route that it does not list gets the strictest check of its method, and no memos. See journal/bugs/known-ids-memos-skip-log-and-lease.md.

// tokenLeaseDuration is how long a node that could miss a revocation keeps serving named tokens.
const tokenLeaseDuration = protocol.MaxFinalityLag

// tokenCheck is the evidence that a request of a named token needs before its handler runs.
type tokenCheck uint8

const (
	// checkCurrentLedger is confirmToken, for a request that changes something.
	checkCurrentLedger tokenCheck = iota
	// checkRecentLedger is checkTokenLease, for a request that reads.
	checkRecentLedger
	// checkNothing is for a response that has nothing of the member.
	checkNothing
)

var (
	// nodeRouteIDs lists the routes that describe only the node, which monitoring needs most during a fault.
	nodeRouteIDs = []string{"getStatus", "getPeers", "getGenesis", "getConsoleSnapshot"}
	// repeatableRouteIDs lists the POST routes that change nothing, or only in the outbox after beginSignedSubmission or
	// signLimitedCounterLeg has called confirmToken. The repeat of a stored operation is a read, and works in a stall.
	repeatableRouteIDs = []string{
		"submitTransfer", "submitBatch", "cancelOperation", "openAccount", "issueMoney", "redeemMoney", "submitExchange", "signCounterLeg",
		"setAccountPolicy", "acceptTransfer", "refuseTransfer", "returnTransfer", "recallTransfer", "submitNote", "submitMessage", "cancelFile",
		"submitTransfers", "submitAcceptances", "submitRefusals", "submitConcurrentTransfers", "submitConcurrentAcceptances", "submitConcurrentRefusals",
		"findEqualPayments", "checkEqualReturns", "passBarrier",
	}
)

// tokenGrant is the decision on one request.
type tokenGrant struct {
	check tokenCheck
	// readsMemos is set if the token may read memos, and the request can return or search them.
	readsMemos bool
}

type grantKey struct{}

func decideGrant(request *http.Request, route *route, token *tokenstore.Token) tokenGrant {
	grant := tokenGrant{readsMemos: token.HasScope(client.ScopeReadMemos) && readsMemos(request, route)}
	switch {
	case token.IsRoot() || route.path == "" || slices.Contains(nodeRouteIDs, route.id):
		grant.check = checkNothing
	case route.method == http.MethodGet || slices.Contains(repeatableRouteIDs, route.id):
		grant.check = checkRecentLedger
	}
	return grant
}

// readsMemos reports whether request asks for stored memos, or searches them.
func readsMemos(request *http.Request, route *route) bool {
	if !slices.Contains(route.parameters, omitMemosParameter) {
		return route.id == "submitMessage" // It finds the original of a return or a recall by its EndToEndId.
	}
	query := newQueryParser(request)
	if route.id == "filterKnownIDs" && !query.parseBool("include_operations") {
		return false
	}
	return !query.parseBool("omit_memos") || query.Get("reference") != "" || query.Get("format") == iso20022.TypeTransfer
}

// applyGrant returns request with token and grant, if token passes the grant's check.
func (s *revocationService) applyGrant(request *http.Request, token *tokenstore.Token, grant tokenGrant) (*http.Request, error) {
	request = request.WithContext(context.WithValue(context.WithValue(request.Context(), tokenKey{}, token), grantKey{}, grant))
	if grant.check == checkCurrentLedger {
		if err := s.confirmToken(request); err != nil {
			return nil, err
		}
	}
	return request, s.checkTokenLease(token, grant)
}

func getGrant(request *http.Request) tokenGrant {
	grant, _ := request.Context().Value(grantKey{}).(tokenGrant)
	return grant
}

// mayReadMemos is the only permission to put a memo into the response to request.
func mayReadMemos(request *http.Request) bool { return getGrant(request).readsMemos }

// recheckGrant is for a read that has waited or streams. It fails once the request's token is invalid, or its lease has ended.
func (s *queryService) recheckGrant(request *http.Request) error {
	return cmp.Or(s.checkRevocation(getToken(request)), s.checkTokenLease(getToken(request), getGrant(request)))
}

// checkTokenLease refuses token if a revocation that is older than tokenLeaseDuration may not have reached this node.
// A gap in the history hides no fence, and so stops only the reading of memos.
func (s *queryService) checkTokenLease(token *tokenstore.Token, grant tokenGrant) error {
	if grant.check == checkNothing {
		return nil
	} else if token.IsSuspended() {
		return describeSuspendedToken(token)
	}
	isLedgerRecent := s.GetTime().Sub(s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot)) <= tokenLeaseDuration
	if isLedgerRecent && (!grant.readsMemos || !errors.Is(s.searchRevocation(token), tokenstore.ErrRevocationUnknown)) {
		return nil
	}
	if !s.Tokens.IsShared() && !isLedgerRecent { // The tokens directory of a syncing node may be a restored one.
		_, err := s.checkSynced()
		return err
	}
	if s.Tokens.HasHeardEveryPeer(tokenLeaseDuration) {
		return nil
	}
	advice := "use another node or the root token"
	if isLedgerRecent {
		advice = "pass omit_memos=true, or " + advice
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"for %s, neither the ledger nor the member's other nodes have confirmed that token %q is still valid; %s", tokenLeaseDuration, token.GetName(), advice)
}

func describeSuspendedToken(token *tokenstore.Token) error {
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"another node has revoked token %q, and this node cannot check that node before its ledger is current", token.GetName())
}
