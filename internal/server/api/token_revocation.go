package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// revocationTimeout is how long a revocation waits for its ledger entry.
const revocationTimeout = 5 * time.Second

// isRevocableElsewhere reports whether another node of the member can revoke token.
func (s *server) isRevocableElsewhere(token *tokenstore.Token) bool {
	return token != nil && token.GetName() != tokenstore.RootName && s.Tokens.IsShared()
}

// applyLedgerRevocation revokes token, which may be nil, if the final ledger has its revocation.
func (s *server) applyLedgerRevocation(token *tokenstore.Token) error {
	if !s.isRevocableElsewhere(token) {
		return nil
	}
	return s.Tokens.ApplyLedgerRevocation(token, s.Store.GetHead().Checkpoint.LedgerSize, s.hasOwnEntry)
}

func (s *server) hasOwnEntry(id protocol.OperationID) (bool, error) {
	_, isFound, err := s.Store.FindEntry(protocol.OperationKey{Member: s.Self, ID: id})
	if statestore.IsPruned(err) {
		return true, nil
	}
	return isFound, err
}

// confirmToken returns nil only if a current ledger shows that no other node has revoked the token of request.
// Every request that can lead to a payment needs that, after it has read its body.
func (s *server) confirmToken(request *http.Request) error {
	token := getToken(request)
	var unreadiness error
	if s.isRevocableElsewhere(token) {
		unreadiness = s.getReadiness().unreadiness
	}
	return cmp.Or(s.checkRevocation(token), unreadiness)
}

// checkRevocation returns an error if this node or its final ledger has revoked token.
func (s *server) checkRevocation(token *tokenstore.Token) error {
	err := s.applyLedgerRevocation(token)
	if token.IsRevoked() {
		return describeRevocation(token)
	}
	return err
}

// publishRevocation returns nil once the final ledger has the revocation of each revoked token with name.
func (s *server) publishRevocation(ctx context.Context, name string) error {
	if !s.Tokens.IsShared() {
		return nil
	}
	for _, id := range s.Tokens.ListRevocationIDs(name) {
		// A late explicit expiry outlasts a partition, and makes a repeat after an expiry a new attempt.
		expiresAtMs := s.Network.GetSlotTimeMs(s.Store.GetHead().Checkpoint.Slot) + s.Network.Timing.MaxLifetimeMs/2
		revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: s.Self, Creditor: s.Self, ID: id, ExpiresAtMs: expiresAtMs}
		result := s.Submissions.Submit(ctx, []protocol.Operation{revocation}, outbox.SubmitOptions{WaitTimeout: revocationTimeout})[0]
		isFinal, err := s.hasOwnEntry(id)
		if err != nil {
			return err
		}
		if !isFinal {
			return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
				"token %q is revoked at this node, but the member's other nodes may still accept it: %v; repeat the request, or send it to each of them",
				name, cmp.Or(result.Err, errors.New("the revocation is not final on the ledger yet")))
		}
	}
	return nil
}
