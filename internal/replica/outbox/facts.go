package outbox

import (
	"cmp"
	"crypto/sha256"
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
	if !entries.IsApplied() {
		facts.rejection = max(entries.Entry.ConvertToPredecessor(), entries.MissingEntry)
	}
	if m.final.Configuration.IsVersion2() {
		facts.latest = max(facts.rejection, entries.getLastMarker())
	}
	facts.hasCollision, facts.isAnnounced = m.hasCollision(entries), m.isAnnounced(operation.GetKey(), facts.latest)
	switch {
	case stored.Operation == nil:
	case stored.Status.HasPosition() && m.isRetriable(entries.Entry):
		facts.phase, facts.isCurrent = phaseRetriable, m.isCurrent(operation.Member)
	case stored.Status.HasPosition():
		facts.phase = phaseConsumed
		if stored.Status == StatusReserved {
			facts.reservation = protocol.NewPredecessor(stored.Position)
		}
	default:
		facts.phase, facts.expiresAtMs, facts.isCurrent = phasePending, stored.Operation.ExpiresAtMs, m.isCurrent(operation.Member)
		facts.isLatestNamed = stored.Operation.GetPredecessor() == facts.latest
		if stored.Status == StatusExpired {
			facts.phase = phaseExpired
		}
	}
	// These kinds pay nothing, and must work without the payment key and the history.
	if !needsMarker(operation.Kind) {
		// Otherwise a payment under the toggled ID could block a revocation. The ledger takes it for a marker.
		if collision := entries.Collision; collision.Operation != nil && collision.Operation.GetKey() != entries.Key && m.final.Configuration.IsVersion2() {
			facts.hasCollision, facts.latest = false, max(facts.latest, collision.ConvertToPredecessor())
		}
		return facts
	}
	isOwn := operation.Member == m.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap && m.canExecuteTwice(operation, entries)
	// The node has stored its member's expiries only after their markers, if it has a key to sign those.
	canSignMarker := m.config.PaymentSigner != nil || m.final.Configuration.IsVersion2()
	needsNoMarker := isOwn && (!canSignMarker || facts.phase == phaseExpired)
	facts.requiresMarker = !needsNoMarker && !m.isRemoved(operation.Member)
	// A colliding entry takes the place of the marker, which would be a duplicate or would replace that entry.
	facts.hasMarker = entries.getLastMarker() > cmp.Or(stored.Operation, operation).GetPredecessor() ||
		facts.hasCollision || (entries.Collision.Operation != nil && facts.phase == phaseExpired)
	return facts
}

// needsMarker reports whether an attempt of kind expires with a marker.
func needsMarker(kind protocol.OperationKind) bool {
	return kind != protocol.KindGovernance && kind != protocol.KindTokenRevocation
}

// canExecuteTwice reports whether operation may repeat an entry of the history that the node lacks, and would take effect again.
// That includes an account policy, which would replace a later one.
func (m *Machine) canExecuteTwice(operation *protocol.Operation, entries *idEntries) bool {
	switch {
	case operation.Kind.IsDecision(): // The ledger decides a reservation only once.
		return m.addsLoad(*operation)
	case operation.Kind == protocol.KindRecall || operation.Kind == protocol.KindRecallRefusal:
		return getBasisPosition(operation) < entries.FirstKnownPosition
	}
	return true
}

// getBasisPosition returns a position that every entry of a linked operation follows: that of the entry in its proof, or else of its original.
func getBasisPosition(operation *protocol.Operation) uint64 {
	if proof, err := protocol.DecodeEntryProof(operation.Extensions.GetValue(protocol.ExtensionEntryProof)); err == nil {
		return proof.Position
	}
	if link, err := operation.DecodeLink(); err == nil {
		return link.Position
	}
	return 0
}

// hasCollision reports whether the ledger would discard an attempt of the ID because a marker holds its key, or
// whether the ID's marker would take the key of another operation.
func (m *Machine) hasCollision(entries *idEntries) bool {
	collision := entries.Collision
	if collision.Operation == nil {
		return false
	}
	if m.final.IgnoresMarkerKeys(m.config.Network.Timing) {
		return entries.IsMarkerKeyUsed
	}
	return collision.Operation.Kind != protocol.KindExpiryMarker || collision.Slot >= m.config.Store.GetHead().GetWindowStart(m.config.Network.Timing)
}

// checkPredecessor returns the reason, if any, why the node cannot judge a request that names predecessor.
func (m *Machine) checkPredecessor(predecessor protocol.Predecessor) error {
	position := predecessor.GetPosition()
	if position == nil {
		return nil
	}
	if ledgerSize := m.config.Store.GetHead().Checkpoint.LedgerSize; *position >= ledgerSize {
		return fmt.Errorf("%w: retry_of %d is beyond this node's ledger size %d", errPredecessorAhead, *position, ledgerSize)
	}
	return nil
}

// classifyRequest reports whether operation is an attempt. If so, the result has the record that it extends, if
// any, and operation names the entry that it must follow. Otherwise the result is the response.
func (m *Machine) classifyRequest(operation *protocol.Operation, explicitExpiryMs int64, isSigned bool) (_ Result, isAttempt bool) {
	key, request, hasHistoryGap := operation.GetKey(), idRequest{explicitExpiryMs, operation.GetPredecessor(), isSigned}, m.hasHistoryGap()
	if operation.Kind == protocol.KindExpiryMarker {
		return Result{Err: fmt.Errorf("%w: id %s has the type %s, which only a node writes", ErrInvalidOperation, operation.ID, operation.Kind)}, false
	}
	if err := m.checkPredecessor(request.predecessor); err != nil {
		return Result{Err: err}, false
	}
	chain := m.tentativeChain.Load()
	stored, entries, err := m.findAttempt(key)
	if err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	}
	facts := m.collectFacts(operation, stored.State, &entries, hasHistoryGap)
	// An attempt that has passed can only add its marker.
	if toggled := m.records[key.ToggleExpiryMarker()]; toggled != nil && needsMarker(operation.Kind) {
		facts.hasCollision = facts.hasCollision || !m.isPassed(toggled.operation) || !m.final.IgnoresMarkerKeys(m.config.Network.Timing)
	}
	// The announced attempt may be tentative already, and is then the response.
	facts.isAnnounced = facts.isAnnounced && m.addTentativeState(chain, key, stored).Status != StatusTentative
	if pending := stored.record; pending != nil {
		facts.awaitsMarker, facts.isDiscarded = m.final.Configuration.IsVersion2() && m.awaitsMarker(pending), m.isDiscarded(pending.operation, &entries)
		facts.isEnding = pending.isEnding
		if pending.isWithheld {
			facts.expiresAtMs = 0 // Any explicit expiry asks for the attempt again.
		}
	}
	isAttempt, err = facts.decideRequest(request)
	if m.needsMissingHistory(operation, stored, &entries, facts.latest, isAttempt) {
		return Result{Err: m.describeMissingHistory(&entries)}, false
	}
	if isAttempt && request.predecessor != facts.latest && !isSigned {
		operation.SetPredecessor(facts.latest)
		operation.Hash = sha256.Sum256(operation.AppendTo(nil))
		if sizeErr := operation.CheckExtensionsSize(); sizeErr != nil {
			err = fmt.Errorf("%w: with the position of its expiry marker, %w; a new attempt needs another ID", ErrInvalidOperation, sizeErr)
		}
	}
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("id %s: %w", operation.ID, err)}, false
	case isAttempt && stored.record == nil:
		switch ended := m.records[key]; {
		case ended == nil || !m.isCurrent(key.Member):
		case entries.Missing != nil:
			m.endRecord(ended, Result{Err: m.describeMissingHistory(&entries)})
		default:
			m.resolveRecord(ended, stored.State) // The store is ahead of the commits.
		}
		return Result{}, true
	case stored.record != nil:
		stored.record.explicitExpiryMs = max(stored.record.explicitExpiryMs, explicitExpiryMs)
		stored.record.isRepeatedWhileBehind = stored.record.isRepeatedWhileBehind || !facts.isCurrent
	}
	if facts.phase != phaseConsumed {
		stored = m.addTentativeState(chain, key, stored)
	}
	if err := m.checkCanResolve(stored); err != nil {
		return Result{Err: err}, false
	}
	result := m.matchState(operation, stored)
	return result, isAttempt && result.Err == nil
}

// checkUnpaidReport returns the reason, if any, not to report an expiry or a rejection, which an attempt may have followed.
func (m *Machine) checkUnpaidReport(unpaid State, entries *idEntries, hasHistoryGap bool) error {
	_, err := m.collectFacts(unpaid.Operation, unpaid, entries, hasHistoryGap).decideRequest(idRequest{})
	return err
}
