package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// isOnlyNode reports whether the member has no other node. A node that is syncing or has not caught up cannot know that,
// unless its ledger ends with the member's removal.
func (s *revocationService) isOnlyNode() bool {
	return !s.Tokens.IsShared() && s.hasReachedLedgerEnd()
}

// hasReachedLedgerEnd reports whether the node's ledger has been current since its start. Otherwise it can lack any earlier entry.
func (s *revocationService) hasReachedLedgerEnd() bool {
	return (s.Node.HasCaughtUp() || s.isRemoved()) && s.Node.GetStatus().State != client.NodeSyncing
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
	} else if token.IsSuspended() {
		return describeSuspendedToken(token)
	}
	return cmp.Or(err, unreadiness)
}

// applyLedgerRevocations is applyLedgerRevocation for every token.
func (s *queryService) applyLedgerRevocations() error {
	for _, token := range s.Tokens.ListTokens() {
		if err := s.applyLedgerRevocation(token); err != nil {
			return err
		}
	}
	return nil
}

// IsCredentialRevoked reports whether this node or its final ledger has revoked a token with credential, which has no NodeData.
func (h *Handler) IsCredentialRevoked(credential protocol.Credential) bool {
	return slices.ContainsFunc(h.queries.Tokens.ListTokens(), func(token *tokenstore.Token) bool {
		if token.GetCredential() != credential {
			return false
		}
		_ = h.queries.applyLedgerRevocation(token) // A failed write leaves the token revoked, and a failed read proves nothing.
		return token.IsRevoked()
	})
}
