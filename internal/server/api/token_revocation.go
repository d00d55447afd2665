package api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// memoLeaseDuration is how long a node that could miss a revocation keeps serving memos to named tokens.
const memoLeaseDuration = 30 * time.Second

// isOnlyNode reports whether the member has no other node. A syncing node cannot know that.
func (s *revocationService) isOnlyNode() bool {
	return !s.Tokens.IsShared() && s.Node.GetStatus().State != client.NodeSyncing
}

// searchRevocation revokes token, which may be nil, if the final ledger has its revocation. It can return
// tokenstore.ErrRevocationUnknown.
func (s *queryService) searchRevocation(token *tokenstore.Token) error {
	if token == nil || token.IsRoot() {
		return nil
	}
	return s.Tokens.ApplyLedgerRevocation(token, s.getTokenLedger())
}

// applyLedgerRevocation is searchRevocation in the history that the node holds.
func (s *queryService) applyLedgerRevocation(token *tokenstore.Token) error {
	if err := s.searchRevocation(token); !errors.Is(err, tokenstore.ErrRevocationUnknown) {
		return err
	}
	return nil
}

// checkRevocation returns an error if token has expired, or this node or its final ledger has revoked it.
func (s *queryService) checkRevocation(token *tokenstore.Token) error {
	err := s.applyLedgerRevocation(token)
	if !token.IsValid() {
		return describeInvalidToken(token)
	}
	return err
}

// confirmToken returns nil only if a current and complete ledger shows that the token of request is not revoked.
// Every request that can lead to a payment needs that, after it has read its body.
func (s *revocationService) confirmToken(request *http.Request) error {
	token := getToken(request)
	if token.IsRoot() {
		return nil
	}
	var unreadiness error
	if !s.isOnlyNode() {
		unreadiness = s.getReadiness().unreadiness
	}
	err := s.searchRevocation(token)
	if !token.IsValid() {
		return describeInvalidToken(token)
	}
	return cmp.Or(err, unreadiness)
}

// checkMemoLease refuses token if a revocation that is older than memoLeaseDuration may not have reached this node.
func (s *revocationService) checkMemoLease(token *tokenstore.Token) error {
	isLedgerRecent := s.GetTime().Sub(s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot)) <= memoLeaseDuration
	if (isLedgerRecent && s.searchRevocation(token) == nil) || s.Tokens.HasHeardEveryPeer(memoLeaseDuration) {
		return nil
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"for %s, neither the ledger nor the member's other nodes have confirmed that token %q is still valid; pass omit_memos=true, or use another node or the root token",
		memoLeaseDuration, token.GetName())
}
