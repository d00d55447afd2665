package statestore

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// AddAuditPath durably stores the audit path of an own entry, from the hashes of a ProvenPage of only that entry.
// certificate is that of a head of this store. It returns ErrInvalidPage unless they give its log root.
func (s *repairer) AddAuditPath(entry ledger.Entry, hashes []protocol.Hash, certificate *protocol.Certificate) error {
	return s.archive.useDatabase(func(database *pebbledb.DB) error {
		return s.archivePage(database, ProvenPage{Entries: []ledger.Entry{entry}, Hashes: hashes}, certificate, true)
	})
}
