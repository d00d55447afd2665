package outbox

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// isCurrent reports whether the absence of an entry at m.final may be reported. The ledger of a
// removed member has ended.
func (m *Machine) isCurrent(member protocol.MemberIndex) bool {
	// A node that is cut off stays ready until its stall timeout.
	return m.isRemoved(member) || (!m.config.Network.IsFinalityBehind(m.config.GetTime(), m.final.Checkpoint.Slot) && m.config.IsReady())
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

// isRetriable reports whether the ledger admits an attempt that names rejection.
func (m *Machine) isRetriable(rejection ledger.Entry) bool {
	if !rejection.IsRetriable() || !m.final.Configuration.IsVersion2() {
		return false
	}
	head := m.config.Store.GetHead()
	return head.Records.IsRetriable(rejection.Position) || rejection.Slot < head.GetWindowStart(m.config.Network.Timing)
}

// collectFacts returns the facts about the ID of operation, whose known state is stored.
func (m *Machine) collectFacts(operation *protocol.Operation, stored State, entries *idEntries, hasHistoryGap bool) (facts idFacts) {
	if entries.entry.Operation != nil && entries.entry.Outcome.IsRejection() {
		facts.rejection = convertToPredecessor(entries.entry)
	}
	if m.final.Configuration.IsVersion2() {
		facts.latest = max(facts.rejection, convertToPredecessor(entries.marker))
	}
	switch {
	case stored.Operation == nil:
	case stored.Status.HasPosition() && m.isRetriable(entries.entry):
		facts.phase, facts.isCurrent = phaseRetriable, m.isCurrent(operation.Member)
	case stored.Status.HasPosition():
		facts.phase = phaseConsumed
	default:
		facts.phase, facts.expiresAtMs, facts.isCurrent = phasePending, stored.Operation.ExpiresAtMs, m.isCurrent(operation.Member)
		facts.isLatestNamed = stored.Operation.GetPredecessor() == facts.latest
		if stored.Status == StatusExpired {
			facts.phase = phaseExpired
		}
	}
	// These kinds pay nothing, and must work without the payment key and the history.
	if operation.Kind == protocol.KindGovernance || operation.Kind == protocol.KindTokenRevocation {
		return facts
	}
	isOwn := operation.Member == m.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap
	// The node has stored its member's expiries only after their markers, if it has a key to sign those.
	canSignMarker := m.config.PaymentSigner != nil || m.final.Configuration.IsVersion2()
	needsNoMarker := isOwn && (!canSignMarker || facts.phase == phaseExpired)
	facts.requiresMarker = !needsNoMarker && !m.isRemoved(operation.Member)
	facts.hasMarker = entries.isMarkerPruned || isEndedBy(cmp.Or(stored.Operation, operation), entries.marker)
	return facts
}

// checkPredecessor returns the reason, if any, why the node cannot judge a request that names predecessor.
func (m *Machine) checkPredecessor(predecessor protocol.Predecessor) error {
	position := predecessor.GetPosition()
	if position == nil {
		return nil
	}
	if ledgerSize := m.config.Store.GetHead().Checkpoint.LedgerSize; *position >= ledgerSize {
		return fmt.Errorf("%w: retry_of %d is beyond this node's ledger size %d", ErrUndetermined, *position, ledgerSize)
	}
	return nil
}

// classifyRequest reports whether operation is an attempt. If so, the result has the record that it extends, if
// any, and operation names the entry that it must follow. Otherwise the result is the response.
func (m *Machine) classifyRequest(operation *protocol.Operation, explicitExpiryMs int64, isSigned bool) (_ Result, isAttempt bool) {
	key, request, hasHistoryGap := operation.GetKey(), idRequest{explicitExpiryMs, operation.GetPredecessor(), isSigned}, m.hasHistoryGap()
	if err := m.checkPredecessor(request.predecessor); err != nil {
		return Result{Err: err}, false
	}
	stored, entries, err := m.findAttempt(key)
	if errors.Is(err, ledger.ErrPruned) {
		return Result{Err: err}, false
	} else if err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	}
	facts := m.collectFacts(operation, stored.State, &entries, hasHistoryGap)
	isAttempt, err = facts.decideRequest(request)
	if isAttempt && request.predecessor != facts.latest && !isSigned {
		operation.SetPredecessor(facts.latest)
		operation.Hash = sha256.Sum256(operation.AppendTo(nil))
	}
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("id %s: %w", operation.ID, err)}, false
	case isAttempt && stored.record == nil:
		if ended := m.records[key]; ended != nil && m.isCurrent(key.Member) {
			m.resolveRecord(ended, stored.State) // The store is ahead of the commits.
		}
		return Result{}, true
	case stored.record != nil:
		stored.record.explicitExpiryMs = max(stored.record.explicitExpiryMs, explicitExpiryMs)
		stored.record.isRepeatedWhileBehind = stored.record.isRepeatedWhileBehind || !facts.isCurrent
	}
	if facts.phase != phaseConsumed {
		stored = m.addTentativeState(m.tentativeChain.Load(), key, stored)
	}
	result := m.matchState(operation, stored)
	return result, isAttempt && result.Err == nil
}

// checkUnpaidReport returns the reason, if any, not to report an expiry or a rejection, which an attempt may have followed.
func (m *Machine) checkUnpaidReport(unpaid State, entries *idEntries, hasHistoryGap bool) error {
	_, err := m.collectFacts(unpaid.Operation, unpaid, entries, hasHistoryGap).decideRequest(idRequest{})
	return err
}
