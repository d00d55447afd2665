package api

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// restoreEnvelope returns operation with its envelope from the archive, if the member's history has it without one, as after a loss
// of every disk. isLost is set if the archive lacks the envelope too.
func (s *queryService) restoreEnvelope(operation *protocol.Operation) (_ *protocol.Operation, isLost bool) {
	if !operation.LacksEnvelope() || !operation.IsParty(s.Self) {
		return operation, false
	}
	stored, isFound, _ := s.Store.FindEntry(operation.GetKey()) // After an error, the caller reports the envelope as missing.
	if !isFound || stored.Operation.Hash != operation.Hash || !stored.Operation.LacksEnvelope() {
		return operation, false
	}
	if s.Archive != nil {
		if archived, err := s.Archive.ReadEntries(stored.Position, stored.Position+1); err == nil && archived[0].Operation.Hash == operation.Hash {
			operation = archived[0].Operation
		}
	}
	return operation, operation.LacksEnvelope()
}
