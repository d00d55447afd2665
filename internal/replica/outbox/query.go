package outbox

import (
	"cmp"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CopyResolutions updates results from index on, up to the first that is unresolved. It returns the
// index of that result and the signal of its resolution, or nil.
func (m *Machine) CopyResolutions(results []Result, index int) (int, Signal) {
	for ; index < len(results); index++ {
		switch record := results[index].record; {
		case record == nil:
		case record.isResolved:
			results[index] = m.ids.getResolution(&results[index])
		default:
			if record.resolved == nil {
				record.resolved = make(Signal)
			}
			return index, record.resolved
		}
	}
	return index, nil
}

// IsUnresolved reports whether the machine may still change r.
func (r *Result) IsUnresolved() bool { return r.record != nil }

// CopyResolution updates result if its attempt has ended.
func (m *Machine) CopyResolution(result *Result) {
	if result.IsUnresolved() && result.record.isResolved {
		*result = m.ids.getResolution(result)
	}
}

// IsTentativeElsewhere reports whether r is a tentative attempt of another node, which no record follows.
func (r *Result) IsTentativeElsewhere() bool { return r.record == nil && r.Status == StatusTentative }

// RefreshTentative updates result, which IsTentativeElsewhere, if its ID now has a terminal state.
func (m *Machine) RefreshTentative(result *Result) {
	if current, _, err := m.FindState(result.Operation.GetKey()); err == nil && current.Status.IsTerminal() {
		*result = m.ids.matchState(result.getSubmitted(), current)
	}
}

// RefreshResults gives each unresolved result its current state. It keeps the previous state,
// which is not terminal, if the machine has stopped.
func (m *Machine) RefreshResults(results []Result) {
	for index := range results {
		switch result := &results[index]; {
		case result.record == nil:
		case result.record.isResolved:
			*result = m.ids.getResolution(result)
		default:
			if current, _, err := m.FindState(result.Operation.GetKey()); err == nil {
				*result = m.ids.matchState(result.getSubmitted(), current)
			}
		}
	}
}

// FindState returns the state of any member's operation: from the final ledger, the outbox, the stored
// expiries or the tentative chain. The error is a ledger.ErrPruned if missing history may hold the state, so
// false without an error is a proven absence. RequestSync must follow.
func (m *Machine) FindState(key protocol.OperationKey) (Result, bool, error) {
	chain := m.tentativeChain.Load() // Before the store, so that a diff being committed is in one of them.
	hasHistoryGap := m.hasHistoryGap()
	result, entries, err := m.ids.findAttempt(key)
	if err != nil || entries.IsConsumed() {
		return result, err == nil, err
	}
	result = m.ids.addTentativeState(chain, key, result)
	if err := cmp.Or(m.ids.checkOutcomeKnown(&entries, hasHistoryGap), m.ids.checkKnown(result, &entries), m.ids.checkReport(result, &entries, hasHistoryGap)); err != nil {
		return Result{}, false, err
	}
	return result, result.Operation != nil, nil
}

// checkReport returns the reason, if any, not to report result as the state of the ID of entries. result may be empty.
func (c *idClassifier) checkReport(result Result, entries *idEntries, hasHistoryGap bool) error {
	err := cmp.Or(c.checkCanResolve(result), c.checkVersion3Report(result.State, entries))
	if !entries.IsConsumed() && c.isRetriable(result.State) {
		switch facts := c.collectFacts(result.Operation, result.State, entries, hasHistoryGap); {
		case facts.hasHistoryGap:
			err = ErrHistoryGap
		case c.isUnconfirmedExpiry(result.State, entries):
			err = cmp.Or(err, ErrOutdatedSignature)
		}
	}
	if err != nil {
		return fmt.Errorf("id %s: %w", entries.Key.ID, err)
	}
	return nil
}
