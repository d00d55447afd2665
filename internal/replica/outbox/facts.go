package outbox

import (
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// MaxCurrentAge bounds the age of a current checkpoint. A node that is cut off stays ready until its
// stall timeout, and cannot tell whether the others finalize without it.
const MaxCurrentAge = 12 * time.Second

// isCurrent reports whether the absence of an entry at m.final may be reported. The ledger of a
// removed member has ended.
func (m *Machine) isCurrent(member protocol.MemberIndex) bool {
	age := m.config.GetTime().Sub(m.config.Network.GetSlotTime(m.final.Checkpoint.Slot))
	return m.isRemoved(member) || (age <= MaxCurrentAge && m.config.IsReady())
}

// isLedgerAuthentic reports whether m.final may resolve a record. A false entry would make the log drop an unpaid operation.
func (m *Machine) isLedgerAuthentic() bool {
	return !m.config.Network.IsBeforeProvenEpoch(m.final.Configuration.Number)
}

func (m *Machine) isRemoved(member protocol.MemberIndex) bool {
	members := m.final.Configuration.Members
	return int(member) < len(members) && members[member].State == protocol.MemberRemoved
}

// hasHistoryGap reports whether the store may lack entries of the node's member. Call it before the
// look-up that it qualifies, because a gap can close in between.
func (m *Machine) hasHistoryGap() bool {
	return !m.config.AcceptsUnverifiableIDs && m.config.Store.CheckIDCoverage(m.config.Self) != nil
}

// collectFacts returns the facts about the ID of operation, whose known state is stored.
func (m *Machine) collectFacts(operation *protocol.Operation, stored State, hasHistoryGap bool) (idFacts, error) {
	var facts idFacts
	switch {
	case stored.Operation == nil:
	case stored.Status.HasPosition():
		return idFacts{phase: phaseConsumed}, nil
	default:
		facts = idFacts{phase: phasePending, expiresAtMs: stored.Operation.ExpiresAtMs, isCurrent: m.isCurrent(operation.Member)}
		if stored.Status == StatusExpired {
			facts.phase = phaseExpired
		}
	}
	// A governance action pays nothing, and must work without the payment key and the history.
	if operation.Kind == protocol.KindGovernance {
		return facts, nil
	}
	isOwn := operation.Member == m.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap
	// The node has stored its member's expiries only after their markers, if it has a key to sign those.
	needsNoMarker := isOwn && (m.config.PaymentSigner == nil || facts.phase == phaseExpired)
	facts.requiresMarker = !needsNoMarker && !m.isRemoved(operation.Member)
	_, hasMarker, err := m.config.Store.FindEntry(operation.GetKey().ToggleExpiryMarker())
	facts.hasMarker = hasMarker || errors.Is(err, ledger.ErrPruned)
	if err != nil && !facts.hasMarker {
		m.Stop(err)
		return facts, err
	}
	return facts, nil
}

// classifyRequest reports whether operation is an attempt. If so, the result has the record that
// it extends, if any. Otherwise the result is the response.
func (m *Machine) classifyRequest(operation *protocol.Operation, explicitExpiryMs int64) (_ Result, isAttempt bool) {
	hasHistoryGap := m.hasHistoryGap()
	stored, _, err := m.findAttempt(operation.GetKey())
	if errors.Is(err, ledger.ErrPruned) {
		return Result{Err: err}, false
	}
	var facts idFacts
	if err == nil {
		facts, err = m.collectFacts(operation, stored.State, hasHistoryGap)
	}
	if err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	}
	isAttempt, err = facts.decideRequest(explicitExpiryMs)
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("id %s: %w", operation.ID, err)}, false
	case isAttempt && stored.record == nil:
		return Result{}, true
	case !stored.Status.HasPosition():
		stored, _ = m.addTentativeState(m.tentativeChain.Load(), operation.GetKey(), stored)
	}
	result := m.matchState(operation, stored)
	return result, isAttempt && result.Err == nil
}

// checkExpiryReport returns the reason, if any, not to report a stored expiry.
func (m *Machine) checkExpiryReport(expired State, hasHistoryGap bool) error {
	facts, err := m.collectFacts(expired.Operation, expired, hasHistoryGap)
	if err == nil {
		_, err = facts.decideRequest(0)
	}
	return err
}
