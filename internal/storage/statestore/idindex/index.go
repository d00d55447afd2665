// Package idindex maps each consumed operation ID to its position and slot.
//
// Recent IDs are in memtables. A full memtable becomes an immutable run file, and runs merge in the
// background. Each run knows the latest time of each member's dated IDs, so a new dated ID skips it. Each run in the
// duplicate window also has Bloom filters in memory, so another fresh ID costs one cache line per run and almost never
// a read. Screen does that work ahead of a look-up, on another goroutine. The index has no log: its owner adds again
// whatever a crash loses.
package idindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	// maxMemtableCount bounds the active memtable and those that wait for a flush. At it, Add waits.
	maxMemtableCount = 5
	// addBatchEntryCount bounds how long Add delays a look-up.
	addBatchEntryCount = 256
)

// Config configures an Index.
type Config struct {
	FS                 vfs.FS
	Directory          string
	MemtableEntryCount int
	FirstPosition      uint64 // The index need not have the positions before it.
	// IsBulkLoad merges runs later, for an index that is filled and closed without look-ups.
	IsBulkLoad  bool
	WindowStart protocol.Slot // The initial value for SetWindowStart.
	// MaxFilterSizeBytes bounds the filters of the finished runs. Above it they get fewer bits per ID, so
	// that look-ups read more pages. Zero means DefaultMaxFilterSizeBytes.
	MaxFilterSizeBytes int
	// NeedsFormat1, unless nil, reports whether a new run must be readable by release 0.3.0.
	NeedsFormat1 func() bool
	// CheckpointIntervalBytes is that of durablefile.ResumableFile, for merges.
	CheckpointIntervalBytes int
}

// Statistics are the sizes and counters of an Index.
type Statistics struct {
	RunCount, FilterSizeBytes int
	PageReadCount             uint64 // Runs that look-ups searched on disk.
	ScreeningReadCount        uint64 // Runs that Screen searched on disk.
	ProbeCount                uint64 // Runs whose bounds did not spare a look-up their filter or their disk.
	StallCount                uint64 // Times that Add waited for a flush.
	ShrinkCount               uint64 // Times that a filter was shrunk to fit MaxFilterSizeBytes.
}

// Index is an open index. One goroutine calls Add; any may call the other methods.
type Index struct {
	config                            Config
	hashKey                           hashKey
	windowStart                       atomic.Uint64
	pageReadCount, screeningReadCount atomic.Uint64

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// filterMutex is held while a filter is copied or freed. It is taken before the others.
	filterMutex sync.Mutex
	// A change of runs or of their filters needs runsMutex and then mutex. Screen holds only the first, so that it delays no look-up.
	runsMutex sync.RWMutex
	// mutex is never held during I/O.
	mutex   sync.Mutex
	changed *sync.Cond
	// runs and then memtables cover consecutive positions, in order. The last memtable is the active
	// one, and a flush task runs while there are others.
	runs        []*run
	memtables   []*memtable
	absences    []entry // Nil until the first Screen.
	probeCount  uint64
	stallCount  uint64
	shrinkCount uint64
	prefetchSum uint32 // Keeps the compiler from removing the loads that only fill the cache.
	err         error  // The first failure of a task, or os.ErrClosed.
}

// FindInWindow returns the latest consumption of key. It may omit one from before the window start.
func (i *Index) FindInWindow(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	return i.findConsumption(key, ScopeWindow)
}

// FindInHistory returns the latest consumption of key. It reads one page of each run that is
// outside the window, unless the run's bounds exclude key.
func (i *Index) FindInHistory(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	return i.findConsumption(key, ScopeHistory)
}

func (i *Index) findConsumption(key protocol.OperationKey, scope Scope) (ledger.Consumption, bool, error) {
	var probe probe
	i.initializeProbe(&probe, key)
	i.mutex.Lock()
	if err := i.err; err != nil {
		i.mutex.Unlock()
		return ledger.Consumption{}, false, err
	}
	for _, table := range slices.Backward(i.memtables) {
		if found := table.findEntry(probe.Hash, &probe.target); found != nil {
			consumption := found.getConsumption()
			i.mutex.Unlock()
			return consumption, true, nil
		}
	}
	candidates := i.acquireRunsLocked(&probe, scope)
	i.mutex.Unlock()
	return i.searchRuns(candidates, &probe, &i.pageReadCount)
}

// ListInHistory returns every consumption of key, the latest first. It reads what FindInHistory does for an absent key.
func (i *Index) ListInHistory(key protocol.OperationKey) (consumptions []ledger.Consumption, err error) {
	var probe probe
	i.initializeProbe(&probe, key)
	i.mutex.Lock()
	if err := i.err; err != nil {
		i.mutex.Unlock()
		return nil, err
	}
	for _, table := range i.memtables {
		consumptions = table.appendConsumptions(consumptions, probe.Hash, &probe.target)
	}
	candidates := i.acquireRunsLocked(&probe, ScopeHistory)
	i.mutex.Unlock()
	for _, candidate := range candidates {
		if err == nil {
			i.pageReadCount.Add(1)
			err = candidate.visitConsumptions(probe.Hash, &probe.target, func(found ledger.Consumption) { consumptions = append(consumptions, found) })
		}
		candidate.readers.Done()
	}
	slices.SortFunc(consumptions, func(left, right ledger.Consumption) int { return cmp.Compare(right.Position, left.Position) })
	return consumptions, err
}

// acquireRunsLocked returns the runs that may have the key of probe, newest first. The caller must end its use of each.
func (i *Index) acquireRunsLocked(p *probe, scope Scope) (candidates []*run) {
	screenedPosition := i.getScreenedPositionLocked(p, scope)
	for _, candidate := range slices.Backward(i.runs) {
		if candidate.Positions.End <= screenedPosition {
			break
		} else if !i.needsProbe(candidate, p, scope) {
			continue
		}
		if i.probeCount++; candidate.mayContain(p) {
			candidate.readers.Add(1)
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

// searchRuns searches candidates, newest first, and ends the look-up's use of each.
func (i *Index) searchRuns(candidates []*run, p *probe, readCount *atomic.Uint64) (consumption ledger.Consumption, isFound bool, err error) {
	for _, candidate := range candidates {
		if !isFound && err == nil {
			readCount.Add(1)
			consumption, isFound, err = candidate.findConsumption(p.Hash, &p.target)
		}
		candidate.readers.Done()
	}
	return consumption, isFound, err
}

// updateRuns calls update with the mutexes that a change of the runs or of their filters needs.
func (i *Index) updateRuns(update func()) {
	i.runsMutex.Lock()
	defer i.runsMutex.Unlock()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	update()
}

// Add records that keys were consumed in slot, at consecutive positions from firstPosition. It skips
// the positions that the index has.
func (i *Index) Add(firstPosition uint64, slot protocol.Slot, keys []protocol.OperationKey) error {
	position := i.GetLedgerSize()
	if position < firstPosition {
		return fmt.Errorf("ID index %s ends at position %d, before the added position %d", i.config.Directory, position, firstPosition)
	}
	var entries [addBatchEntryCount]entry
	var hashes [addBatchEntryCount]uint64
	for batch := range slices.Chunk(keys[min(position-firstPosition, uint64(len(keys))):], addBatchEntryCount) {
		for index, key := range batch {
			entries[index] = newEntry(key, ledger.Consumption{Position: position, Slot: slot})
			hashes[index] = i.hashKey.computeHash(&entries[index])
			position++
		}
		if err := i.addEntries(hashes[:len(batch)], entries[:]); err != nil {
			return err
		}
	}
	return nil
}

func (i *Index) addEntries(hashes []uint64, entries []entry) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err == nil {
		i.prefetchSum += i.getActiveLocked().sumHomeSlots(hashes)
	}
	for index, hash := range hashes {
		for i.err == nil && len(i.getActiveLocked().entries) == i.config.MemtableEntryCount {
			if !i.freezeMemtableLocked() {
				i.stallCount++
				i.changed.Wait()
			}
		}
		if i.err != nil {
			break
		}
		i.getActiveLocked().addEntry(hash, &entries[index])
	}
	return i.err
}

func (i *Index) getActiveLocked() *memtable { return i.memtables[len(i.memtables)-1] }

// freezeMemtableLocked queues the active memtable for a flush, unless too many are queued.
func (i *Index) freezeMemtableLocked() bool {
	if len(i.memtables) == maxMemtableCount {
		return false
	}
	frozen := i.getActiveLocked()
	if i.memtables = append(i.memtables, newMemtable(frozen.getEndPosition(), i.config.MemtableEntryCount)); len(i.memtables) == 2 {
		i.startTaskLocked(func() error { return i.flushMemtables(frozen) })
	}
	return true
}

func (i *Index) startTaskLocked(task func() error) {
	if i.err != nil {
		return
	}
	i.tasks.Go(func() {
		if err := task(); err != nil {
			i.recordFailure(err)
		}
	})
}

func (i *Index) recordFailure(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err == nil {
		i.err = fmt.Errorf("ID index %s: %w", i.config.Directory, err)
	}
	i.changed.Broadcast()
}

// Flush makes every earlier Add durable.
func (i *Index) Flush() error {
	ledgerSize := i.GetLedgerSize()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.err == nil && i.memtables[0].firstPosition < ledgerSize {
		if i.getActiveLocked().firstPosition < ledgerSize {
			i.freezeMemtableLocked()
		}
		i.changed.Wait()
	}
	return i.err
}

// WaitForTasks returns once no flush or merge runs. It must not overlap with Add.
func (i *Index) WaitForTasks() { i.tasks.Wait() }

// GetLedgerSize returns the position after the last one that the index has.
func (i *Index) GetLedgerSize() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.getActiveLocked().getEndPosition()
}

func (i *Index) isInWindow(slot protocol.Slot) bool { return uint64(slot) >= i.windowStart.Load() }

// SetWindowStart sets the earliest slot that FindInWindow must cover, and frees the filters of the
// runs before it.
func (i *Index) SetWindowStart(slot protocol.Slot) {
	i.windowStart.Store(uint64(slot))
	isOutdated := func(current *run) bool { return current.hasFilters() && !i.isInWindow(current.LastSlot) }
	i.runsMutex.RLock()
	hasOutdatedRun := slices.ContainsFunc(i.runs, isOutdated)
	i.runsMutex.RUnlock()
	if !hasOutdatedRun {
		return
	}
	var released []*bloom.Filter
	i.updateRuns(func() {
		for _, current := range i.runs {
			if isOutdated(current) {
				released = append(released, current.takeFilters()...)
			}
		}
	})
	i.freeFilters(released)
}

// GetStatistics returns the current statistics.
func (i *Index) GetStatistics() Statistics {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	statistics := Statistics{
		RunCount: len(i.runs), PageReadCount: i.pageReadCount.Load(), ScreeningReadCount: i.screeningReadCount.Load(),
		ProbeCount: i.probeCount, StallCount: i.stallCount, ShrinkCount: i.shrinkCount,
	}
	for _, current := range i.runs {
		for _, filter := range current.filters {
			statistics.FilterSizeBytes += len(filter.GetData())
		}
	}
	return statistics
}

// Close abandons the memtables, and leaves the merges in progress to the next Open. Afterwards look-ups fail.
func (i *Index) Close() (err error) {
	i.recordFailure(os.ErrClosed)
	i.cancel()
	i.WaitForTasks()
	var runs []*run
	var memtables []*memtable
	i.updateRuns(func() {
		offheap.Free(i.absences)
		runs, memtables = i.runs, i.memtables
		i.runs, i.memtables, i.absences = nil, []*memtable{{}}, nil
	})
	for _, table := range memtables {
		table.releaseMemory()
	}
	for _, current := range runs {
		err = errors.Join(err, current.releaseResources())
	}
	return err
}
