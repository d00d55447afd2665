package outbox

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// idEntries is the last final entry of an ID and its last expiry marker. An absent one has no Operation.
type idEntries struct {
	entry, marker  ledger.Entry
	isMarkerPruned bool
}

// readEntries omits the marker of an ID that no attempt can follow. An error other than a ledger.ErrPruned
// stops the machine.
func (m *Machine) readEntries(key protocol.OperationKey) (entries idEntries, err error) {
	if m.err != nil {
		return entries, m.err
	}
	entries.entry, err = m.readEntry(key)
	if err != nil || entries.isConsumed() {
		return entries, err
	}
	entries.marker, err = m.readEntry(key.ToggleExpiryMarker())
	entries.isMarkerPruned = errors.Is(err, ledger.ErrPruned)
	return entries, m.err
}

// KeyPrefetcher is a Store whose look-ups are faster if it learns of them in advance.
type KeyPrefetcher interface {
	PrefetchKeys(keys []protocol.OperationKey)
}

// prefetchEntries prepares readEntries for the first ledger.PrefetchWindowSize operations. It affects no result.
func (m *Machine) prefetchEntries(operations []protocol.Operation) {
	prefetcher, canPrefetch := m.config.Store.(KeyPrefetcher)
	if !canPrefetch {
		return
	}
	operations = operations[:min(len(operations), ledger.PrefetchWindowSize)]
	keys := make([]protocol.OperationKey, 0, 2*len(operations))
	for index := range operations {
		key := operations[index].GetKey()
		keys = append(keys, key, key.ToggleExpiryMarker())
	}
	prefetcher.PrefetchKeys(keys)
}

func (m *Machine) readEntry(key protocol.OperationKey) (ledger.Entry, error) {
	entry, isFound, err := m.config.Store.FindEntry(key)
	if err != nil && !errors.Is(err, ledger.ErrPruned) {
		m.Stop(err)
	}
	if err != nil || !isFound {
		return ledger.Entry{}, err
	}
	return entry, nil
}

func (e *idEntries) isConsumed() bool { return e.entry.Operation != nil && !e.entry.IsRetriable() }

// isEndedBy reports whether entry, which may be absent, is later than the one that attempt names.
func isEndedBy(attempt *protocol.Operation, entry ledger.Entry) bool {
	return entry.Operation != nil && !attempt.IsAfterEntry(entry.Position)
}

// convertToPredecessor returns the value that names entry, which may be absent.
func convertToPredecessor(entry ledger.Entry) protocol.Predecessor {
	if entry.Operation == nil {
		return protocol.NoPredecessor
	}
	return protocol.NewPredecessor(entry.Position)
}

// getState returns the state that the ledger alone gives the ID, and the entry behind it. Both may be absent.
func (e *idEntries) getState() (State, ledger.Entry) {
	if convertToPredecessor(e.marker) > convertToPredecessor(e.entry) {
		if state := NewEventState(e.marker); state.Status == StatusExpired {
			return state, e.marker
		}
	}
	if e.entry.Operation == nil {
		return State{}, e.entry
	}
	return NewFinalState(e.entry), e.entry
}

// NewEventState is NewFinalState, except that a marker that holds its attempt yields that attempt as expired.
func NewEventState(entry ledger.Entry) State {
	if attempt := entry.Operation.DecodeExpiredAttempt(); attempt != nil {
		return State{Operation: attempt, Status: StatusExpired, Slot: entry.Slot, Marker: convertToPredecessor(entry)}
	}
	return NewFinalState(entry)
}

// findAttempt returns the latest attempt of key that is durably known, or is being written. Its Operation is nil if
// there is none. It asks the store first, because the store is ahead of the records.
func (m *Machine) findAttempt(key protocol.OperationKey) (Result, idEntries, error) {
	entries, err := m.readEntries(key)
	if err != nil {
		return Result{}, entries, err
	}
	state, source := entries.getState()
	if entries.isConsumed() {
		return Result{State: state}, entries, nil
	}
	if record := m.records[key]; record != nil && !isEndedBy(record.operation, source) {
		return Result{State: State{Operation: record.operation}, record: record}, entries, nil
	}
	expired, isFound, err := m.config.Expiries.FindExpiry(key)
	if err != nil {
		m.Stop(err)
		return Result{}, entries, err
	}
	if isFound && !isEndedBy(expired.Operation, source) {
		state = m.addMarker(expired, &entries)
	}
	return Result{State: state}, entries, nil
}

// addMarker returns an expiry that the node stored itself with the marker that a new attempt must name.
func (m *Machine) addMarker(expired State, entries *idEntries) State {
	if m.final.Configuration.IsVersion2() && isEndedBy(expired.Operation, entries.marker) {
		expired.Marker = convertToPredecessor(entries.marker)
	}
	return expired
}

// isLaterAttempt reports whether attempt replaces earlier, which has the same key.
func isLaterAttempt(attempt, earlier *protocol.Operation) bool {
	if predecessor := attempt.GetPredecessor(); predecessor != earlier.GetPredecessor() {
		return predecessor > earlier.GetPredecessor()
	}
	return attempt.ExpiresAtMs > earlier.ExpiresAtMs
}
