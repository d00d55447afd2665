package api

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// tryGovernanceAction refuses a batch whose action the final state would reject, because an entry records
// only that an action is invalid and not why, and one whose action the guards refuse.
func (s *server) tryGovernanceAction(batch *protocol.Batch) error {
	var payloads [][]byte
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Kind == protocol.KindGovernance {
			payloads = append(payloads, operation.Payload)
		}
	}
	head := s.Store.GetHead()
	switch {
	case len(payloads) == 0:
		return nil
	case len(payloads) > 1: // Each is judged on the state that it executes on.
		return fmt.Errorf("%w: the batch has %d governance actions, expected 1", errRejectedAction, len(payloads))
	case batch.Reference.Slot > head.Checkpoint.Slot:
		return fmt.Errorf("%w: the action cites slot %d, but is checked at slot %d", outbox.ErrReferenceAhead, batch.Reference.Slot, head.Checkpoint.Slot)
	case !ledger.HasAuthority(head.Configuration, batch.Member, batch.Key, protocol.KindGovernance):
		return nil // The outbox names the key.
	}
	session := governance.NewSession(head.Governance, head.Configuration, s.Network, s.Network.GetSlotTimeMs(head.Checkpoint.Slot))
	if err := session.ApplyAction(batch.Member, head.Checkpoint.LedgerSize, payloads[0]); err != nil {
		return fmt.Errorf("%w, because the ledger would reject this action: %w", errRejectedAction, err)
	}
	if err := s.guardAction(head.Configuration, batch.Member, payloads[0]); err != nil {
		return fmt.Errorf("%w, because the change is unsafe: %w", errRejectedAction, err)
	}
	return nil
}

// guardAction judges the configuration that would result if payload enacted its change now. Every vote
// and declaration of readiness is checked, since any can be the deciding one.
func (s *server) guardAction(current *protocol.Configuration, member protocol.MemberIndex, payload []byte) error {
	action, err := governance.DecodeAction(payload, current.ProtocolVersion)
	if err != nil {
		return err
	}
	change := action.GetChange(current, member)
	if change == nil {
		return nil
	}
	next, err := change.ApplyUnchecked(current)
	if err != nil {
		return err
	}
	if err := errors.Join(governance.CheckConfiguration(current, next), governance.CheckNewKeys(s.Network, current, next)); err != nil {
		return err
	}
	if action.Type == governance.ActionUpdate { // It affects one member, and may be replacing a stolen key.
		return nil
	}
	return s.Node.CheckAvailability(current, next)
}
