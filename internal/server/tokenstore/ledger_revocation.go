package tokenstore

import (
	"crypto/sha256"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A member's nodes can lose contact with each other while both can pay. So a revocation is also an entry of the
// ledger, which a node must follow in order to pay. See journal/token-revocation.md.

// IsShared reports whether the member has ever registered a second node.
func (s *Store) IsShared() bool { return s.config.CountNodes() > 1 }

// computeRevocationID returns the ID of the ledger entry that revokes t. It reveals nothing about t.
func (t *Token) computeRevocationID() protocol.OperationID {
	const customUUIDVersion = 8
	return uuid.NewHash(sha256.New(), uuid.Nil, t.Hash.AppendTo([]byte("lindqvist/token-revocation")), customUUIDVersion)
}

// ListRevocationIDs returns the ID of the ledger entry for each revoked token with name.
func (s *Store) ListRevocationIDs(name string) (ids []protocol.OperationID) {
	for _, token := range s.ListTokens() {
		if token.GetName() == name && token.IsRevoked() {
			ids = append(ids, token.computeRevocationID())
		}
	}
	return ids
}

// ApplyLedgerRevocation durably revokes token if hasEntry finds its revocation among the first ledgerSize entries.
func (s *Store) ApplyLedgerRevocation(token *Token, ledgerSize uint64, hasEntry func(protocol.OperationID) (bool, error)) error {
	if token.IsRevoked() || ledgerSize <= token.checkedLedgerSize.Load() {
		return nil
	}
	isRevoked, err := hasEntry(token.computeRevocationID())
	if err != nil {
		return err
	}
	if !isRevoked {
		token.checkedLedgerSize.Store(ledgerSize)
		return nil
	}
	s.mergeState(sharedState{Tokens: []tokenRecord{{token.definition, true}}})
	return s.syncFiles()
}
