package outbox

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// idEntries is what the final ledger holds about an ID.
type idEntries struct{ ledger.IDResolution }

// readEntries stops the machine with its error.
func (v *ledgerView) readEntries(key protocol.OperationKey) (entries idEntries, err error) {
	if v.err == nil {
		entries.IDResolution, err = v.config.Store.ResolveID(key)
		v.Stop(err)
	}
	return entries, v.err
}

// IDScreener is a Store that can do the disk reads of ResolveID in advance, outside the machine.
type IDScreener interface {
	// ScreenIDs takes operations of one member, and affects no result. It is called concurrently.
	ScreenIDs(operations []protocol.Operation)
}

// isEndedBy reports whether entry, which may be absent, is later than the one that attempt names.
func isEndedBy(attempt *protocol.Operation, entry ledger.Entry) bool {
	return entry.Operation != nil && !attempt.IsAfterEntry(entry.Position)
}

// getLastMarker names the ID's last expiry marker, whether or not the node holds it.
func (e *idEntries) getLastMarker() protocol.Predecessor {
	return max(e.Marker.ConvertToPredecessor(), e.MissingMarker)
}

// DecideState returns the state that the final ledger gives an ID. Its Operation is nil if the node holds no outcome of that ID.
// Every report of an ID's outcome comes from this function.
func DecideState(resolution *ledger.IDResolution) State {
	deciding := resolution.GetDecidingEntry()
	if deciding.Operation == nil {
		return State{}
	}
	state := NewEventState(deciding)
	if marker := state.Operation; marker.Kind == protocol.KindExpiryMarker { // It holds no attempt, as in protocol version 1.
		unknown := &protocol.Operation{Kind: marker.Kind, Member: marker.Member, Creditor: marker.Member, ID: resolution.Key.ID, ExpiresAtMs: marker.ExpiresAtMs}
		state = State{Operation: unknown, Status: StatusExpired, Slot: deciding.Slot, Marker: deciding.ConvertToPredecessor()}
	}
	state.IsPermanent = resolution.IsPermanent
	return state
}

// hasEnded reports whether the ID has an outcome that attempt cannot follow. Only release 0.3.0 and earlier stored attempts that name one.
func (e *idEntries) hasEnded(attempt *protocol.Operation) bool {
	named := attempt.GetPredecessor()
	if e.IsPermanent {
		named = protocol.NoPredecessor
	}
	return e.IsConsumed() || max(e.Entry.ConvertToPredecessor(), e.Marker.ConvertToPredecessor(), e.MissingEntry) > named
}

// isEndedByMissingMarker reports whether attempt does not name a marker of which the node knows only the position.
func (c *idClassifier) isEndedByMissingMarker(attempt *protocol.Operation, entries *idEntries) bool {
	return c.final.Configuration.IsVersion2() && entries.MissingMarker > attempt.GetPredecessor()
}

// getNestedExpiry returns the expired attempt within a marker of its marker, which release 0.2.0 wrote, or the zero State.
func (e *idEntries) getNestedExpiry() State {
	if e.Collision.Operation == nil || e.Collision.Operation.GetKey() != e.Key {
		return State{}
	}
	marker := e.Collision.Operation.DecodeExpiredAttempt()
	if marker == nil || marker.DecodeExpiredAttempt() == nil {
		return State{}
	}
	return State{Operation: marker.DecodeExpiredAttempt(), Status: StatusExpired, Slot: e.Collision.Slot}
}

// NewEventState is NewFinalState, except that a marker that holds its attempt yields that attempt as expired.
func NewEventState(entry ledger.Entry) State {
	if attempt := entry.Operation.DecodeExpiredAttempt(); attempt != nil {
		return State{Operation: attempt, Status: StatusExpired, Slot: entry.Slot, Marker: entry.ConvertToPredecessor()}
	}
	return NewFinalState(entry)
}

// findAttempt returns the latest attempt of key that is durably known, or is being written. Its Operation is nil if
// there is none. It asks the store first, because the store is ahead of the records. Only checkKnown permits a report of it.
func (c *idClassifier) findAttempt(key protocol.OperationKey) (Result, idEntries, error) {
	entries, err := c.readEntries(key)
	if err != nil {
		return Result{}, entries, err
	}
	state := DecideState(&entries.IDResolution)
	if entries.IsConsumed() {
		return Result{State: state}, entries, nil
	}
	if record := c.table.records[key]; record != nil && !entries.hasEnded(record.operation) && !c.isEndedByMissingMarker(record.operation, &entries) {
		return Result{State: State{Operation: record.operation.GetAttempt()}, record: record}, entries, nil
	}
	if nested := entries.getNestedExpiry(); nested.Operation != nil && !entries.hasEnded(nested.Operation) && entries.GetDecidingEntry().Position <= entries.Collision.Position {
		state = nested
	}
	expired, isFound, err := c.findExpiry(key)
	lacksAttempt := state.Operation != nil && state.Operation.Kind == protocol.KindExpiryMarker
	if isFound && (lacksAttempt || !entries.hasEnded(expired.Operation)) {
		state = c.addMarker(expired, &entries)
	}
	return Result{State: state}, entries, err
}

// findExpiry stops the machine with its error.
func (v *ledgerView) findExpiry(key protocol.OperationKey) (State, bool, error) {
	expired, isFound, err := v.config.Expiries.FindExpiry(key)
	v.Stop(err)
	return expired, isFound && err == nil, err
}

// checkKnown returns entries.Missing unless result, the state of that ID, holds whatever the missing history contains.
func (c *idClassifier) checkKnown(result Result, entries *idEntries) error {
	isUnpositioned := result.Operation != nil && !result.HasPosition()
	if result.Status == StatusTentative || (isUnpositioned && entries.CoversLifetime(c.config.Network, result.Operation)) ||
		(result.record != nil && !c.isPassed(result.Operation)) {
		return nil
	}
	return entries.Missing
}

// addMarker returns an expiry that the node stored itself with the marker that records it.
func (c *idClassifier) addMarker(expired State, entries *idEntries) State {
	if marker := entries.getLastMarker(); c.final.Configuration.IsVersion2() && marker > expired.Operation.GetPredecessor() {
		expired.Marker, expired.IsPermanent = marker, entries.IsPermanent
	}
	return expired
}

// isLaterAttempt reports whether attempt replaces earlier, which has the same key. Apart from cancellations, only the logs
// of release 0.3.0 and earlier have such attempts.
func isLaterAttempt(attempt, earlier *protocol.Operation) bool {
	if attempt.Kind != earlier.Kind && (!hasContent(attempt) || !hasContent(earlier)) {
		return attempt.Kind == protocol.KindCancellation
	}
	if predecessor := attempt.GetPredecessor(); predecessor != earlier.GetPredecessor() {
		return predecessor > earlier.GetPredecessor()
	}
	return attempt.ExpiresAtMs > earlier.ExpiresAtMs
}
