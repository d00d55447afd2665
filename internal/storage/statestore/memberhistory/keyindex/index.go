// Package keyindex maps hashed keys to the records of a log, ordered by ledger position.
//
// A full memtable becomes an immutable run file, and runs merge in the background. Memory holds two memtables, one
// page per run and a Bloom filter of each small run. One file summarizes the keys of all large runs, so the search for an absent
// key reads about one page, whatever the size of the index. The index has no log of its own: after a restart its owner adds
// again the records that follow GetLastLocation.
package keyindex

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dchest/siphash"

	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// Config configures an Index.
type Config struct {
	FS        vfs.FS
	Directory string
	// Scheme names how the owner derives keys. Open discards an index of another scheme.
	Scheme string
	// MemtableElementCount is the size at which a memtable is flushed. If the previous flush is still running, Add waits.
	MemtableElementCount int
	// LargeRunElementCount is the size from which the summary replaces the filter of a run. Zero selects the default.
	LargeRunElementCount int
	// CheckpointIntervalBytes is that of durablefile.ResumableFile.
	CheckpointIntervalBytes int
	// SyncLog makes every added record durable. A run never refers to any other.
	SyncLog func() error
}

// Element states that the record at Location, which ends at Position, has Key.
type Element struct {
	Key, Position uint64
	Location      recordlog.Location
}

func compareElements(left, right Element) int {
	if left.Key != right.Key {
		return cmp.Compare(left.Key, right.Key)
	}
	return cmp.Compare(left.Position, right.Position)
}

// Query selects the first Limit records that have any of Keys. Both positions are inclusive.
type Query struct {
	Keys                      []uint64
	LowPosition, HighPosition uint64
	IsDescending              bool
	Limit                     int
}

// Index is an open index. One goroutine at a time calls Add; any may call the other methods.
type Index struct {
	config                      Config
	hashKey                     [2]uint64
	lastFileNumber, searchCount atomic.Uint64
	stallCount                  atomic.Uint64

	// ctx ends at Close or at the first failed task, which is then its cause.
	ctx           context.Context
	cancel        context.CancelCauseFunc
	flush, merges sync.WaitGroup

	memtableMutex  sync.Mutex
	active, frozen *memtable // frozen is empty unless it is being flushed.
	absences       [absenceSlotCount]absence
	// added describes the elements so far. Only the goroutine of Add uses it.
	added progress

	// A change of runs needs both mutexes, in this order. Look-ups hold runsMutex during their reads.
	manifestMutex sync.Mutex
	runsMutex     sync.RWMutex
	runs          []*run
	flushed       progress // Describes the elements in runs.
	summary       summary
	lastSequence  uint64 // Of the runs.
	isSummarizing bool   // Guarded by manifestMutex.
}

// progress describes a prefix of the added elements, and becomes durable together with it.
type progress struct {
	lastLocation recordlog.Location
	ownerState   []byte
}

// HashKey returns the hash by which the index knows key. The hash function is secret, because other
// members choose keys and could otherwise make them collide, and because keys may come from memos.
func (i *Index) HashKey(key []byte) uint64 { return siphash.Hash(i.hashKey[0], i.hashKey[1], key) }

// GetLastLocation returns the last record whose keys are durable, or the zero Location.
func (i *Index) GetLastLocation() recordlog.Location {
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	return i.flushed.lastLocation
}

// GetOwnerState returns the last argument of SetOwnerState, or after Open the last durable one. It must not overlap with Add.
func (i *Index) GetOwnerState() []byte { return i.added.ownerState }

// SetOwnerState sets a value that becomes durable with the keys that were added before it. It must not overlap with Add.
func (i *Index) SetOwnerState(state []byte) { i.added.ownerState = state }

// Flush makes the added keys and the owner's state durable. It must not overlap with Add.
func (i *Index) Flush() error {
	i.startFlush()
	i.flush.Wait()
	return context.Cause(i.ctx)
}

// Add adds keys of the next record of the log, or of one that was added before. No two records have the same position.
// time is for MayContain, and may be 0.
func (i *Index) Add(keys []uint64, time, position uint64, location recordlog.Location) error {
	if location.Compare(i.added.lastLocation) > 0 {
		i.added.lastLocation = location
	}
	i.memtableMutex.Lock()
	if len(keys) > 0 {
		i.active.addRecord(keys, position, location)
		i.active.maxTime = max(i.active.maxTime, time)
	}
	isFull, isFlushing := len(i.active.elements) >= i.config.MemtableElementCount, len(i.frozen.elements) > 0
	i.memtableMutex.Unlock()
	if isFull {
		if isFlushing {
			i.stallCount.Add(1)
		}
		i.startFlush()
	}
	return context.Cause(i.ctx)
}

func (i *Index) startFlush() {
	i.flush.Wait()
	if i.ctx.Err() != nil {
		return
	}
	i.memtableMutex.Lock()
	defer i.memtableMutex.Unlock()
	full, added := i.active, i.added
	i.active, i.frozen = i.frozen, full
	i.startTask(&i.flush, func() error { return i.flushMemtable(full, added) })
}

func (i *Index) startTask(group *sync.WaitGroup, task func() error) {
	group.Go(func() {
		if err := task(); err != nil {
			i.cancel(err)
		}
	})
}

func (i *Index) flushMemtable(table *memtable, added progress) (err error) {
	if err := i.config.SyncLog(); err != nil {
		return err
	}
	var written *run
	if len(table.elements) > 0 {
		writer := i.newRunWriter(runDescriptor{number: i.lastFileNumber.Add(1), maxTime: table.maxTime})
		written, err = i.writeRun(writer, func() error {
			for element := range table.iterateSorted() {
				writer.addElement(element)
			}
			return nil
		})
	}
	if err == nil {
		err = i.replaceRuns(nil, written, &added)
	}
	if err != nil {
		return err
	}
	i.memtableMutex.Lock()
	defer i.memtableMutex.Unlock()
	i.frozen.removeAll()
	return nil
}

// replaceRuns durably replaces inputs by output, and starts the tasks that are then due. output and flushed may be nil.
func (i *Index) replaceRuns(inputs []*run, output *run, flushed *progress) error {
	i.manifestMutex.Lock()
	defer i.manifestMutex.Unlock()
	runs := slices.DeleteFunc(slices.Clone(i.runs), func(candidate *run) bool { return slices.Contains(inputs, candidate) })
	if output != nil {
		output.sequence, runs = i.lastSequence+1, append(runs, output)
	}
	next := i.getManifestLocked(runs)
	next.progress = *cmp.Or(flushed, &i.flushed)
	if err := i.writeManifest(next); err != nil {
		if output != nil {
			err = errors.Join(err, output.releaseResources())
		}
		return err
	}
	i.runsMutex.Lock()
	i.runs, i.flushed = runs, next.progress
	i.lastSequence++
	i.runsMutex.Unlock()
	i.startDueTasksLocked()
	return nil
}

// WaitForTasks returns once nothing runs in the background. It must not overlap with Add.
func (i *Index) WaitForTasks() {
	i.flush.Wait()
	i.merges.Wait()
}

// Close abandons the memtables, and leaves the tasks in progress to the next Open. It must not overlap with Add.
func (i *Index) Close() error {
	i.cancel(os.ErrClosed)
	i.WaitForTasks()
	return i.closeRuns()
}

func (i *Index) closeRuns() (err error) {
	i.runsMutex.Lock()
	defer i.runsMutex.Unlock()
	for _, current := range i.runs {
		err = errors.Join(err, current.releaseResources())
	}
	err = errors.Join(err, i.summary.closeFile())
	i.runs, i.summary = nil, summary{}
	return err
}
