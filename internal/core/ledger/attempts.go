package ledger

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// In protocol versions 2 and 3, the entries of an ID and its expiry markers form a chain: each names the previous
// one, and only a marker or a retriable rejection can have a successor. So a marker cancels every attempt that was
// signed without knowledge of it. See journal/decisions/payments/attempt-chain.md. From version 4 on, nothing follows an entry or a marker.

// IDHistory is what the duplicate window holds about one ID.
type IDHistory struct {
	// LastEntry and LastMarker are protocol.NoPredecessor if the window has none.
	LastEntry, LastMarker protocol.Predecessor
	// IsRetriable is set if LastEntry is a retriable rejection of protocol version 2.
	IsRetriable bool
}

// IsAdmitted reports whether, in protocol version 2, an attempt or marker that names predecessor gets a position.
func (h IDHistory) IsAdmitted(predecessor protocol.Predecessor) bool {
	if h.LastEntry != protocol.NoPredecessor && !h.IsRetriable {
		return false
	}
	latest := max(h.LastEntry, h.LastMarker)
	return latest == protocol.NoPredecessor || latest == predecessor
}

// IsRetriable reports whether e is a transfer that was rejected for lack of funds. Before protocol version 4, an attempt can follow it.
func (e Entry) IsRetriable() bool {
	return e.Outcome == protocol.OutcomeInsufficientFunds && e.Operation.Kind == protocol.KindTransfer
}

func (e *execution) executeUnlessDuplicate(operation *protocol.Operation) (protocol.Outcome, error) {
	consumption, err := e.branch.loadConsumption(operation.GetKey())
	var isDuplicate bool
	if err == nil {
		isDuplicate, err = e.isDuplicate(operation, &consumption)
	}
	if err != nil {
		return 0, fmt.Errorf("find operation %s of member %d: %w", operation.ID, operation.Member, err)
	}
	if isDuplicate {
		return protocol.OutcomeDuplicate, nil
	}
	outcome := e.applyWithinQuota(operation)
	if outcome.HasPosition() {
		e.recordAttempt(Entry{Operation: operation, Outcome: outcome})
		e.branch.storeConsumption(&consumption)
	}
	return outcome, nil
}

// selectWithinWindow includes the window's first slot, like an expiry its last, so a window equal to the maximum
// lifetime is safe.
func (e *execution) selectWithinWindow(consumption *loadedConsumption) protocol.Predecessor {
	if !consumption.isConsumed || consumption.Slot < e.windowStart {
		return protocol.NoPredecessor
	}
	return protocol.NewPredecessor(consumption.Position)
}

// isDuplicate receives the consumption of the key of operation.
func (e *execution) isDuplicate(operation *protocol.Operation, consumption *loadedConsumption) (bool, error) {
	sameKeyEntry := e.selectWithinWindow(consumption)
	if !e.layer.Configuration.IsVersion2() {
		return sameKeyEntry != protocol.NoPredecessor, nil
	}
	if e.layer.Configuration.IsVersion4() {
		return e.isIDUsed(operation, sameKeyEntry)
	}
	key, isMarker := operation.GetKey(), operation.Kind == protocol.KindExpiryMarker
	if isMarker && e.wouldReplaceEntry(consumption) {
		return true, nil
	}
	history := IDHistory{LastEntry: sameKeyEntry}
	if isMarker || e.mayHaveMarker(key.Member) {
		toggled, err := e.branch.loadConsumption(key.ToggleExpiryMarker())
		if err != nil {
			return false, err
		}
		history.LastMarker = e.selectWithinWindow(&toggled)
	}
	if isMarker {
		key, history.LastEntry, history.LastMarker = key.ToggleExpiryMarker(), history.LastMarker, history.LastEntry
	}
	if e.ignoresMarkerKeys && e.isVersion3Marker(history.LastEntry) {
		history.LastEntry = protocol.NoPredecessor
	}
	if e.checksReservedIDs && e.layer.Records.IsReserved(key) {
		return true, nil
	}
	if history == (IDHistory{}) {
		return false, nil
	}
	if position := history.LastEntry.GetPosition(); position != nil {
		history.IsRetriable = e.layer.Records.IsRetriable(*position)
	}
	return !history.IsAdmitted(operation.GetPredecessor()), nil
}

// isIDUsed is isDuplicate from protocol version 4 on. sameKeyEntry is the entry under the key of operation within the window.
func (e *execution) isIDUsed(operation *protocol.Operation, sameKeyEntry protocol.Predecessor) (bool, error) {
	key := operation.GetKey()
	switch {
	case sameKeyEntry != protocol.NoPredecessor && (operation.Kind == protocol.KindExpiryMarker || !e.ignoresMarkerKeys || !e.isVersion3Marker(sameKeyEntry)):
		return true, nil
	case e.checksReservedIDs && e.layer.Records.IsReserved(key):
		return true, nil
	case operation.Kind == protocol.KindTokenRevocation: // The revoked token must not be able to block it with a marker.
		return false, nil
	case operation.GetPredecessor() != protocol.NoPredecessor: // The entry that it names may have left the window.
		return true, nil
	case operation.Kind != protocol.KindExpiryMarker && !e.mayHaveMarker(key.Member):
		return false, nil
	}
	toggled, err := e.branch.loadConsumption(key.ToggleExpiryMarker())
	toggledEntry := e.selectWithinWindow(&toggled)
	// Only protocol version 3 recorded which entries are markers.
	isMarkerPair := toggled.Slot < e.firstVersion3Slot || e.isVersion3Marker(toggledEntry) != (operation.Kind == protocol.KindExpiryMarker)
	return toggledEntry != protocol.NoPredecessor && isMarkerPair, err
}

// allMembersKey stands in tableMarkerSlots for the markers of protocol version 1, which recorded none.
const allMembersKey = ""

// mayHaveMarker spares the members without a marker in the window a second read of the ID index.
func (e *execution) mayHaveMarker(member protocol.MemberIndex) bool {
	if !e.markerCheck.isValid || e.markerCheck.member != member {
		e.markerCheck = markerCheck{member, true, e.layer.Records.MayHaveMarker(member, e.layer.FirstPosition, e.windowStart)}
	}
	return e.markerCheck.mayHaveMarker
}

// MayHaveMarker reports whether the chain block that starts at firstPosition takes an entry under the toggled ID of
// an operation of member for that operation's expiry marker.
func (r *Records) MayHaveMarker(member protocol.MemberIndex, firstPosition uint64, windowStart protocol.Slot) bool {
	slot := max(r.GetNumber(tableMarkerSlots, allMembersKey), r.GetNumber(tableMarkerSlots, encodeMemberKey(member, nil)))
	return r.isAfterVersion1Entry(firstPosition) || (slot > 0 && protocol.Slot(slot) >= windowStart)
}

// markerCheck caches the last result of mayHaveMarker, since a batch has one member.
type markerCheck struct {
	member                 protocol.MemberIndex
	isValid, mayHaveMarker bool
}

// isAfterVersion1Entry reports whether protocol version 1 executed the last entry before the chain block that starts at firstPosition.
func (r *Records) isAfterVersion1Entry(firstPosition uint64) bool {
	return firstPosition > 0 && r.getLastEntrySlot() == 0
}

// recordAttempt notes what later attempts must know about entry, which takes the next position.
func (e *execution) recordAttempt(entry Entry) {
	switch {
	case !e.layer.Configuration.IsVersion2():
	case entry.Operation.Kind == protocol.KindExpiryMarker:
		e.setNumber(tableMarkerSlots, encodeMemberKey(entry.Operation.Member, nil), uint64(e.layer.Checkpoint.Slot))
		e.markerCheck.isValid = false
		if e.layer.Configuration.IsVersion3() {
			e.markerBits = e.setNextBit(e.markerBits)
		}
	case entry.IsRetriable() && !e.layer.Configuration.IsVersion4():
		e.retriableBits = e.setNextBit(e.retriableBits)
	}
}

// IsRetriable reports whether protocol version 2 executed a retriable rejection at position, which must be
// within the duplicate window.
func (r *Records) IsRetriable(position uint64) bool {
	return r.hasEntryBit(tableRetriable, position)
}

// storeAttempts ends a chain block of protocol version 2 that has entries.
func (e *execution) storeAttempts() {
	slot := uint64(e.layer.Checkpoint.Slot)
	if e.layer.Records.isAfterVersion1Entry(e.layer.FirstPosition) {
		e.setNumber(tableMarkerSlots, allMembersKey, slot)
	}
	e.storeEntryBits(tableRetriable, e.retriableBits)
	if e.layer.Configuration.IsVersion3() {
		e.storeEntryBits(tableMarkers, e.markerBits)
		if e.layer.Records.GetNumber(tableFirstVersion3Slot, "") == 0 {
			e.setNumber(tableFirstVersion3Slot, "", uint64(e.firstVersion3Slot))
		}
	}
	e.advanceWindow()
}
