package tokenstore

import (
	"errors"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node that is behind takes no new token, revocation, approval or decline, because their sender may have been removed as compromised. It
// keeps them in memory until its ledger is current. See journal/bugs/catch-up-trusts-removed-secondary.md.

// ErrDeferred means that another node of the member may hold a token or an approval that this one has not taken yet.
var ErrDeferred = errors.New("this node takes new tokens and approvals from its member's other nodes only once its ledger is current")

// deferredState is what one node has sent while this one was behind.
type deferredState struct {
	tokens    map[protocol.Hash]tokenRecord
	approvals map[protocol.Hash]Approval
}

// ImportStateWhileBehind is ImportState for a sender that may have been removed. It takes only the confirmations of this
// node's declines, and keeps the rest for ImportDeferred. Until then, a revocation suspends its token, and a decline its approval.
func (s *Store) ImportStateWhileBehind(sender protocol.PublicKey, encodedPart []byte) error {
	part, err := decodePart(encodedPart)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	deferred, isKnown := s.deferred[sender]
	if !isKnown {
		deferred = deferredState{map[protocol.Hash]tokenRecord{}, map[protocol.Hash]Approval{}}
		s.deferred[sender] = deferred
	}
	for _, record := range part.Tokens {
		deferred.tokens[record.Definition.Hash] = record
	}
	for _, approval := range part.Approvals {
		deferred.approvals[approval.ID] = approval
	}
	s.suspendTokensLocked(part.Tokens)
	part.Tokens, part.Report = nil, nil
	part.Approvals = slices.DeleteFunc(selectDeclines(part.Approvals), func(approval Approval) bool { return s.approvals[approval.ID].Decision != Declined })
	s.mutex.Unlock()
	return s.importPart(sender, part)
}

// ImportDeferred merges what trustedSenders have sent while the node was behind, and discards what others have sent.
func (s *Store) ImportDeferred(trustedSenders []protocol.PublicKey) {
	s.ConfirmTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sender := range trustedSenders {
		s.mergeTokensLocked(slices.Collect(maps.Values(s.deferred[sender].tokens)))
		for _, approval := range s.deferred[sender].approvals {
			approval.IsUntracked = approval.IsUntracked || s.predatesStoreLocked(&approval)
			s.mergeApprovalLocked(approval)
		}
	}
	clear(s.deferred)
	for _, token := range *s.tokensByHash.Load() {
		token.isSuspended.Store(false)
	}
}

// suspendTokensLocked suspends the known tokens that records revoke. Their sender revokes the descendants that it knows.
func (s *Store) suspendTokensLocked(records []tokenRecord) {
	for _, record := range records {
		if token := (*s.tokensByHash.Load())[record.Definition.Hash]; token != nil && record.IsRevoked {
			token.isSuspended.Store(true)
		}
	}
}

// hasDeferredDeclineLocked reports whether a decline of the approval with id awaits ImportDeferred.
func (s *Store) hasDeferredDeclineLocked(id protocol.Hash) bool {
	for _, deferred := range s.deferred {
		if deferred.approvals[id].Decision == Declined {
			return true
		}
	}
	return false
}

// IsSuspended reports whether another node has revoked t, and this one does not know yet whether that node is still the member's.
func (t *Token) IsSuspended() bool { return t.isSuspended.Load() }

// HasDeferredState reports whether ImportDeferred has anything to do.
func (s *Store) HasDeferredState() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.deferred) > 0
}

// MayLackPeerState reports whether the node is behind, so that another node of the member may hold tokens and approvals
// that it has not taken. It is independent of the deferred state, which a restart discards.
func (s *Store) MayLackPeerState() bool {
	return s.IsShared() && (!s.IsCurrent() || s.HasDeferredState())
}

// IsTokenDeferred reports whether a token with secret awaits ImportDeferred.
func (s *Store) IsTokenDeferred(secret string) bool {
	hashes := []protocol.Hash{hashSecret(secret), hashExpiringSecret(secret)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deferred := range s.deferred {
		for _, hash := range hashes {
			if _, isKnown := deferred.tokens[hash]; isKnown {
				return true
			}
		}
	}
	return false
}

// revokeDeferredTokens takes the deferred tokens with name as revoked ones.
func (s *Store) revokeDeferredTokens(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deferred := range s.deferred {
		for _, record := range deferred.tokens {
			if record.Definition.Request.Name == name {
				s.mergeTokensLocked([]tokenRecord{{Definition: record.Definition, IsRevoked: true}})
			}
		}
	}
}
