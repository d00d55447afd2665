package outbox

import (
	"cmp"
	"fmt"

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
	return m.config.Store.CheckIDCoverage(m.config.Self) != nil
}

// collectFacts returns the facts about the ID of operation, whose known state is stored.
func (m *Machine) collectFacts(operation *protocol.Operation, stored State, entries *idEntries, hasHistoryGap bool) (facts idFacts) {
	facts.hasCollision, facts.isCurrent = m.hasCollision(entries), stored.Operation != nil && m.isCurrent(operation.Member)
	// These kinds pay nothing, and must work without the payment key and the history.
	if !needsMarker(operation.Kind) {
		facts.hasCollision = facts.hasCollision && entries.Collision.Operation.GetKey() == entries.Key
		return facts
	}
	isOwn := operation.Member == m.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap && !m.isDatedAfterGap(entries) && m.canExecuteTwice(operation, entries)
	// A colliding entry takes the place of the marker, which would be a duplicate or would replace that entry.
	facts.hasMarker = entries.getLastMarker() > cmp.Or(stored.Operation, operation).GetPredecessor() ||
		facts.hasCollision || (entries.Collision.Operation != nil && stored.Status == StatusExpired)
	return facts
}

// needsMarker reports whether an attempt of kind expires with a marker.
func needsMarker(kind protocol.OperationKind) bool {
	return kind != protocol.KindGovernance && !kind.RevokesToken()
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
		return entries.IsMarkerKeyUsed && !m.final.Configuration.IsVersion4()
	}
	return collision.Operation.Kind != protocol.KindExpiryMarker || collision.Slot >= m.config.Store.GetHead().GetWindowStart(m.config.Network.Timing)
}

// classifyRequest reports whether the node must store operation. If so, the result has the record that operation cancels, if any.
// Otherwise the result is the response. isSigned is set if the node cannot change operation.
func (m *Machine) classifyRequest(operation *protocol.Operation, isSigned bool) (_ Result, isAttempt bool) {
	key, hasHistoryGap := operation.GetKey(), m.hasHistoryGap()
	if operation.Kind == protocol.KindExpiryMarker {
		return Result{Err: fmt.Errorf("%w: id %s has the type %s, which only a node writes", ErrInvalidOperation, operation.ID, operation.Kind)}, false
	}
	chain := m.tentativeChain.Load()
	stored, entries, err := m.findAttempt(key)
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	case operation.Kind == protocol.KindCancellation && !entries.IsPermanent:
		err = ErrAwaitsVersion4
	case operation.GetPredecessor() != protocol.NoPredecessor ||
		(stored.Operation != nil && !replacesAttempt(operation, stored) && !m.isUnconfirmedExpiry(stored.State, &entries)):
		if !entries.IsConsumed() {
			stored = m.addTentativeState(chain, key, stored)
		}
		return m.respondToRepeat(operation, stored, &entries, hasHistoryGap), false
	case stored.record == nil && m.needsMissingHistory(operation, &entries):
		return Result{Err: m.describeMissingHistory(&entries)}, false
	default:
		if facts := m.collectFacts(operation, State{}, &entries, hasHistoryGap); facts.hasHistoryGap {
			err = ErrHistoryGap
		} else if facts.hasCollision || m.collidesWithRecord(operation) {
			err = ErrIDCollision
		} else {
			err = m.checkForeignID(operation, &entries)
		}
	}
	if err != nil {
		return Result{Err: fmt.Errorf("id %s: %w", operation.ID, err)}, false
	}
	if !isSigned && !needsMarker(operation.Kind) && !entries.IsPermanent {
		nameToggledEntry(operation, &entries)
	}
	return Result{record: stored.record}, true
}

// replacesAttempt reports whether operation is stored although its ID has the state stored.
func replacesAttempt(operation *protocol.Operation, stored Result) bool {
	if pending := stored.record; pending != nil {
		return operation.Kind == protocol.KindCancellation && isCancellable(pending.operation.Kind) && !pending.isEnding
	}
	// A revocation has a fixed ID, and takes effect at other nodes only with an entry.
	return operation.Kind == protocol.KindTokenRevocation && !stored.HasPosition()
}

// collidesWithRecord is hasCollision for the pending attempts. One that has passed can only add its marker.
func (m *Machine) collidesWithRecord(operation *protocol.Operation) bool {
	if m.final.Configuration.IsVersion4() {
		return false
	}
	toggled := m.records[operation.GetKey().ToggleExpiryMarker()]
	return toggled != nil && needsMarker(operation.Kind) && (!m.isPassed(toggled.operation) || !m.final.IgnoresMarkerKeys(m.config.Network.Timing))
}

// respondToRepeat returns the response to operation, which the node does not store. stored may be empty.
func (m *Machine) respondToRepeat(operation *protocol.Operation, stored Result, entries *idEntries, hasHistoryGap bool) Result {
	if err := m.checkOutcomeKnown(entries, hasHistoryGap); err != nil {
		return Result{Err: err}
	}
	if m.checkKnown(stored, entries) != nil {
		return Result{Err: m.describeMissingHistory(entries)}
	}
	if err := cmp.Or(m.checkReport(stored, entries, hasHistoryGap), checkRetryOf(operation, stored.State, entries)); err != nil {
		return Result{Err: err}
	}
	if pending := stored.record; pending != nil && !entries.IsPermanent && m.mayMissRetry(operation.Member, m.final.Checkpoint.Slot) {
		pending.isRepeatedWhileBehind = true
	}
	return m.matchState(operation, stored)
}
