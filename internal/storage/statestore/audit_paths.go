package statestore

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// ReadOwnProvenPage is ReadProvenPage for the member's own entry at position, whose audit path outlives the history
// around it. It returns ErrOutOfRange or a PrunedError if the store lacks the entry or a Merkle node.
func (s *Store) ReadOwnProvenPage(position, ledgerSize uint64) (ProvenPage, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; position >= ledgerSize || ledgerSize > headSize {
		return ProvenPage{}, fmt.Errorf("%w: expected position %d < ledger size %d <= committed size %d", ErrOutOfRange, position, ledgerSize, headSize)
	}
	entry, err := s.ReadOwnEntry(position)
	if err != nil {
		return ProvenPage{}, err
	}
	hashes, err := s.ReadProofHashes(ListProofNodes([]ledger.Entry{entry}, ledgerSize), ledgerSize)
	return ProvenPage{Entries: []ledger.Entry{entry}, Hashes: hashes}, err
}

// AddAuditPath durably stores the audit path of an own entry, from the hashes of a ProvenPage of only that entry.
// certificate is that of a head of this store. It returns ErrInvalidPage unless they give its log root.
func (s *Store) AddAuditPath(entry ledger.Entry, hashes []protocol.Hash, certificate *protocol.Certificate) error {
	return s.archive.useDatabase(func(database *pebbledb.DB) error {
		return s.archivePage(database, ProvenPage{Entries: []ledger.Entry{entry}, Hashes: hashes}, certificate, true)
	})
}
