package outbox

import (
	"cmp"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// isCurrent reports whether the absence of an entry at v.final may be reported. The ledger of a
// removed member has ended.
func (v *ledgerView) isCurrent(member protocol.MemberIndex) bool {
	// A node that is cut off stays ready until its stall timeout.
	return v.isRemoved(member) || (!v.config.Network.IsFinalityBehind(v.config.GetTime(), v.final.Checkpoint.Slot) && v.config.IsReady())
}

// isLedgerAuthentic reports whether v.final may resolve a record. A false entry would make the log drop an unpaid operation.
func (v *ledgerView) isLedgerAuthentic() bool {
	return !v.config.Network.IsBeforeProvenEpoch(v.final.Configuration.Number)
}

func (v *ledgerView) isRemoved(member protocol.MemberIndex) bool {
	members := v.final.Configuration.Members
	return int(member) < len(members) && members[member].State == protocol.MemberRemoved
}

// hasHistoryGap reports whether the store may lack entries of the node's member. Call it before the
// look-up that it qualifies, because a gap can close in between.
func (v *ledgerView) hasHistoryGap() bool {
	return v.config.Store.CheckIDCoverage(v.config.Self) != nil
}

// collectFacts returns the facts about the ID of operation, whose known state is stored.
func (c *idClassifier) collectFacts(operation *protocol.Operation, stored State, entries *idEntries, hasHistoryGap bool) (facts idFacts) {
	facts.hasCollision, facts.isCurrent = c.hasCollision(entries), stored.Operation != nil && c.isCurrent(operation.Member)
	// These kinds pay nothing, and must work without the payment key and the history.
	if !needsMarker(operation.Kind) {
		facts.hasCollision = facts.hasCollision && entries.Collision.Operation.GetKey() == entries.Key
		return facts
	}
	isOwn := operation.Member == c.config.Self
	facts.hasHistoryGap = isOwn && hasHistoryGap && !c.isDatedAfterGap(entries) && c.canExecuteTwice(operation, entries)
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
func (c *idClassifier) canExecuteTwice(operation *protocol.Operation, entries *idEntries) bool {
	switch {
	case operation.Kind.IsDecision(): // The ledger decides a reservation only once.
		return c.addsLoad(*operation)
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
func (c *idClassifier) hasCollision(entries *idEntries) bool {
	collision := entries.Collision
	if collision.Operation == nil {
		return false
	}
	if c.final.IgnoresMarkerKeys(c.config.Network.Timing) {
		return entries.IsMarkerKeyUsed && !c.final.Configuration.IsVersion4()
	}
	return collision.Operation.Kind != protocol.KindExpiryMarker || collision.Slot >= c.config.Store.GetHead().GetWindowStart(c.config.Network.Timing)
}

// classifyRequest reports whether the node must store operation. If so, the result has the record that operation cancels, if any.
// Otherwise the result is the response. isSigned is set if the node cannot change operation.
func (c *idClassifier) classifyRequest(operation *protocol.Operation, isSigned bool) (_ Result, isAttempt bool) {
	key, hasHistoryGap := operation.GetKey(), c.hasHistoryGap()
	if operation.Kind == protocol.KindExpiryMarker {
		return Result{Err: fmt.Errorf("%w: id %s has the type %s, which only a node writes", ErrInvalidOperation, operation.ID, operation.Kind)}, false
	}
	chain := c.tentativeChain.Load()
	stored, entries, err := c.findAttempt(key)
	switch {
	case err != nil:
		return Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}, false
	case operation.Kind == protocol.KindCancellation && !entries.IsPermanent:
		err = ErrAwaitsVersion4
	case operation.GetPredecessor() != protocol.NoPredecessor ||
		(stored.Operation != nil && !replacesAttempt(operation, stored) && !c.isUnconfirmedExpiry(stored.State, &entries)):
		if !entries.IsConsumed() {
			stored = c.addTentativeState(chain, key, stored)
		}
		return c.respondToRepeat(operation, stored, &entries, hasHistoryGap), false
	case stored.record == nil && c.needsMissingHistory(operation, &entries):
		return Result{Err: c.describeMissingHistory(&entries)}, false
	default:
		if facts := c.collectFacts(operation, State{}, &entries, hasHistoryGap); facts.hasHistoryGap {
			err = ErrHistoryGap
		} else if facts.hasCollision || c.collidesWithRecord(operation) {
			err = ErrIDCollision
		} else {
			err = c.checkForeignID(operation, &entries)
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
func (c *idClassifier) collidesWithRecord(operation *protocol.Operation) bool {
	if c.final.Configuration.IsVersion4() {
		return false
	}
	toggled := c.table.records[operation.GetKey().ToggleExpiryMarker()]
	return toggled != nil && needsMarker(operation.Kind) && (!c.isPassed(toggled.operation) || !c.final.IgnoresMarkerKeys(c.config.Network.Timing))
}

// respondToRepeat returns the response to operation, which the node does not store. stored may be empty.
func (c *idClassifier) respondToRepeat(operation *protocol.Operation, stored Result, entries *idEntries, hasHistoryGap bool) Result {
	if err := c.checkOutcomeKnown(entries, hasHistoryGap); err != nil {
		return Result{Err: err}
	}
	if c.checkKnown(stored, entries) != nil {
		return Result{Err: c.describeMissingHistory(entries)}
	}
	if err := cmp.Or(c.checkReport(stored, entries, hasHistoryGap), checkRetryOf(operation, stored.State, entries)); err != nil {
		return Result{Err: err}
	}
	if pending := stored.record; pending != nil && !entries.IsPermanent && c.mayMissRetry(operation.Member, c.final.Checkpoint.Slot) {
		pending.isRepeatedWhileBehind = true
	}
	return c.matchState(operation, stored)
}
