package outbox

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The errors of a return that SubmitOptions.RequiresFirstReturn selects.
var (
	ErrAlreadyReturned = errors.New("already has a return")
	ErrReturnInTransit = errors.New("has a return in transit")
)

// countReturn adds delta to the number of records that return the original of operation.
func (m *Machine) countReturn(operation *protocol.Operation, delta int32) {
	m.returnCounts[operation.Member] += delta
	link, err := operation.DecodeLink()
	if err != nil || operation.Member != m.config.Self {
		return
	}
	if m.returnCountsByPosition[link.Position] += delta; m.returnCountsByPosition[link.Position] == 0 {
		delete(m.returnCountsByPosition, link.Position)
	}
}

// checkFirstReturn fails if s.RequiresFirstReturn selects operation, and its original has a return under another ID that
// is final, tentative or in the outbox.
func (m *Machine) checkFirstReturn(operation *protocol.Operation, s *Submission) error {
	if operation.Kind != protocol.KindReturn || s.RequiresFirstReturn == nil || m.records[operation.GetKey()] != nil {
		return nil
	}
	link, err := operation.DecodeLink()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOperation, err)
	}
	switch {
	case m.final.Records.GetReturnedAmount(operation.Member, link.Position) > 0:
		err = ErrAlreadyReturned
	case m.returnCountsByPosition[link.Position] > 0 || m.hasOtherTentativeReturn(operation, link.Position):
		err = ErrReturnInTransit
	}
	if err == nil || !s.RequiresFirstReturn(operation) {
		return nil
	}
	return fmt.Errorf("transfer %s %w", link.GetKey().ID, err)
}

// hasOtherTentativeReturn reports whether the tentative chain returns the transfer at position, and lacks the ID of operation.
func (m *Machine) hasOtherTentativeReturn(operation *protocol.Operation, position uint64) bool {
	chain := m.tentativeChain.Load()
	if chain == nil || len(*chain) == 0 || (*chain)[len(*chain)-1].Records.GetReturnedAmount(operation.Member, position) == 0 {
		return false
	}
	m.tentative.setChain(*chain)
	_, hasID := m.tentative.findEntry(operation.GetKey())
	return !hasID
}
