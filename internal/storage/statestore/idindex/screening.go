package idindex

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	// absenceSlotCount bounds the results of Screen that wait for their look-up. A result that is replaced earlier costs that look-up its probes.
	absenceSlotCount = 1 << 19
	// maxUnscreenedRunCount is the number of runs up to which a look-up costs no more than its screening.
	maxUnscreenedRunCount = 4
)

// Scope selects the runs that a look-up searches.
type Scope uint8

// A wider scope has a higher value.
const (
	ScopeWindow Scope = iota
	ScopeHistory
)

// An absence is an entry which states that the runs of a scope lack its key up to its position. The scope replaces the slot.
// It stays true, because runs are immutable and the window only loses runs.
func newAbsence(key protocol.OperationKey, endPosition uint64, scope Scope) entry {
	return newEntry(key, ledger.Consumption{Position: endPosition, Slot: protocol.Slot(scope)})
}

func (i *Index) getAbsenceLocked(hash uint64) *entry { return &i.absences[hash%absenceSlotCount] }

// getScreenedPositionLocked returns the position up to which the runs of scope are known to lack the key of p.
func (i *Index) getScreenedPositionLocked(p *probe, scope Scope) uint64 {
	if i.absences == nil {
		return 0
	}
	absence := i.getAbsenceLocked(p.Hash)
	if stored := absence.getConsumption(); absence.hasSameKey(&p.target) && Scope(stored.Slot) >= scope {
		return stored.Position
	}
	return 0
}

// NeedsScreening reports whether Screen can spare the look-ups of scope any work.
func (i *Index) NeedsScreening(scope Scope) bool {
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	runCount := 0
	for _, current := range i.runs {
		if current.hasFilters() {
			runCount++
			if current.filters[classUndated].WordCount < bloom.MaxWordCount || current.filters[classDated].WordCount < current.shapes[classDated].wordCount {
				return true
			}
		} else if scope == ScopeHistory {
			return true
		}
	}
	return runCount > maxUnscreenedRunCount
}

// Screen searches the runs of scope for up to ledger.PrefetchWindowSize keys, and records which are absent. A later look-up
// of such a key then probes only the runs that were written since. Screen affects no result, and leaves errors to that look-up.
func (i *Index) Screen(keys []protocol.OperationKey, scope Scope) {
	var probes [ledger.PrefetchWindowSize]probe
	for index, key := range keys {
		i.initializeProbe(&probes[index], key)
	}
	var candidates [ledger.PrefetchWindowSize][]*run
	var endPosition uint64
	i.runsMutex.RLock()
	for _, current := range slices.Backward(i.runs) {
		endPosition = max(endPosition, current.Positions.End)
		for index := range keys { // The cache misses of one filter overlap.
			if i.needsProbe(current, &probes[index], scope) && current.mayContain(&probes[index]) {
				current.readers.Add(1)
				candidates[index] = append(candidates[index], current)
			}
		}
	}
	i.runsMutex.RUnlock()
	var isAbsent [ledger.PrefetchWindowSize]bool
	for index := range keys {
		_, isFound, err := i.searchRuns(candidates[index], &probes[index], &i.screeningReadCount)
		isAbsent[index] = !isFound && err == nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err != nil {
		return
	}
	if i.absences == nil {
		i.absences = offheap.Allocate[entry](absenceSlotCount)
	}
	for index, key := range keys {
		if isAbsent[index] {
			*i.getAbsenceLocked(probes[index].Hash) = newAbsence(key, endPosition, scope)
		}
	}
}
