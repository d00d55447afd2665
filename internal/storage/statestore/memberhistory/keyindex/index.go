// Package keyindex maps hashed keys to the records of a log, ordered by ledger position.
//
// A full memtable becomes an immutable run file, and runs merge in the background. Memory holds two
// memtables and one page per run. The index has no log of its own: after a restart its owner adds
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

// mergeRunCount runs of one tier merge into one of the next, so an element is rewritten once per
// quadrupling of the index.
const mergeRunCount = 4

// Config configures an Index.
type Config struct {
	FS        vfs.FS
	Directory string
	// Scheme names how the owner derives keys. Open discards an index of another scheme.
	Scheme string
	// MemtableElementCount is the size at which a memtable is flushed. If the previous flush is still running, Add waits.
	MemtableElementCount int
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
	config        Config
	hashKey       [2]uint64
	lastRunNumber atomic.Uint64
	stallCount    atomic.Uint64

	// ctx ends at Close or at the first failed task, which is then its cause.
	ctx           context.Context
	cancel        context.CancelCauseFunc
	flush, merges sync.WaitGroup

	memtableMutex  sync.Mutex
	active, frozen *memtable // frozen is empty unless it is being flushed.

	// A change of runs needs both mutexes, in this order. Look-ups hold runsMutex during their reads.
	manifestMutex sync.Mutex
	runsMutex     sync.RWMutex
	runs          []*run
	lastLocation  recordlog.Location // Of the last record in runs.
}

// HashKey returns the hash by which the index knows key. The hash function is secret, because other
// members choose keys and could otherwise make them collide, and because keys may come from memos.
func (i *Index) HashKey(key []byte) uint64 { return siphash.Hash(i.hashKey[0], i.hashKey[1], key) }

// GetLastLocation returns the last record whose keys are durable, or the zero Location.
func (i *Index) GetLastLocation() recordlog.Location {
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	return i.lastLocation
}

// GetStallCount returns the number of calls of Add that waited for a flush.
func (i *Index) GetStallCount() uint64 { return i.stallCount.Load() }

// Add adds the keys of the next record of the log. No two records have the same position.
func (i *Index) Add(keys []uint64, position uint64, location recordlog.Location) error {
	i.memtableMutex.Lock()
	if len(keys) > 0 {
		i.active.addRecord(keys, position, location)
	}
	isFull, isFlushing := len(i.active.elements) >= i.config.MemtableElementCount, len(i.frozen.elements) > 0
	i.memtableMutex.Unlock()
	if isFull {
		if isFlushing {
			i.stallCount.Add(1)
		}
		i.startFlush(location)
	}
	return context.Cause(i.ctx)
}

func (i *Index) startFlush(lastLocation recordlog.Location) {
	i.flush.Wait()
	if i.ctx.Err() != nil {
		return
	}
	i.memtableMutex.Lock()
	defer i.memtableMutex.Unlock()
	full := i.active
	i.active, i.frozen = i.frozen, full
	i.startTask(&i.flush, func() error { return i.flushMemtable(full, lastLocation) })
}

func (i *Index) startTask(group *sync.WaitGroup, task func() error) {
	group.Go(func() {
		if err := task(); err != nil {
			i.cancel(err)
		}
	})
}

func (i *Index) flushMemtable(table *memtable, lastLocation recordlog.Location) error {
	if err := i.config.SyncLog(); err != nil {
		return err
	}
	written, err := i.writeRun(0, table.iterateSorted())
	if err == nil {
		err = i.replaceRuns(nil, written, lastLocation)
	}
	if err != nil {
		return err
	}
	i.memtableMutex.Lock()
	defer i.memtableMutex.Unlock()
	i.frozen.removeAll()
	return nil
}

func (i *Index) mergeRuns(inputs []*run) error {
	merged, err := i.writeRun(inputs[0].tier+1, iterateMerged(inputs))
	if err == nil {
		err = i.replaceRuns(inputs, merged, recordlog.Location{})
	}
	if err != nil {
		return err
	}
	for _, input := range inputs {
		err = errors.Join(err, input.file.Close(), i.config.FS.Remove(input.path))
	}
	return err
}

// replaceRuns durably replaces inputs by output, and starts the merges that are then due. Each has its own
// goroutine, so small runs do not accumulate behind a large merge. A zero lastLocation keeps the current one.
func (i *Index) replaceRuns(inputs []*run, output *run, lastLocation recordlog.Location) error {
	i.manifestMutex.Lock()
	defer i.manifestMutex.Unlock()
	runs := slices.DeleteFunc(slices.Clone(i.runs), func(candidate *run) bool { return slices.Contains(inputs, candidate) })
	runs, lastLocation = append(runs, output), cmp.Or(lastLocation, i.lastLocation)
	if err := i.writeManifest(runs, lastLocation); err != nil {
		return errors.Join(err, output.file.Close())
	}
	i.runsMutex.Lock()
	i.runs, i.lastLocation = runs, lastLocation
	i.runsMutex.Unlock()
	due := slices.DeleteFunc(slices.Clone(runs), func(candidate *run) bool { return candidate.isMerging || candidate.tier != output.tier })
	if len(due) >= mergeRunCount {
		for _, input := range due {
			input.isMerging = true
		}
		i.startTask(&i.merges, func() error { return i.mergeRuns(due) })
	}
	return nil
}

// Find returns one element per record that query selects. A hash collision can add a record without the key.
func (i *Index) Find(query Query) (matches []Element, err error) {
	// The memtables come first: a flush that ends in between has added its run by then.
	i.memtableMutex.Lock()
	matches = i.frozen.appendMatches(i.active.appendMatches(nil, &query), &query)
	i.memtableMutex.Unlock()
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	if err := context.Cause(i.ctx); err != nil {
		return nil, err
	}
	for _, current := range i.runs {
		for _, key := range query.Keys {
			if matches, err = current.appendMatches(matches, &current.root, key, &query, len(matches)+query.Limit); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(matches, func(left, right Element) int { return cmp.Compare(left.Position, right.Position) })
	matches = slices.CompactFunc(matches, func(left, right Element) bool { return left.Position == right.Position })
	if query.IsDescending {
		slices.Reverse(matches)
	}
	return matches[:min(len(matches), query.Limit)], nil
}

// Close abandons the memtables and the merges in progress. It must not overlap with Add.
func (i *Index) Close() error {
	i.cancel(os.ErrClosed)
	i.flush.Wait()
	i.merges.Wait()
	return i.closeRuns()
}

func (i *Index) closeRuns() (err error) {
	i.runsMutex.Lock()
	defer i.runsMutex.Unlock()
	for _, current := range i.runs {
		err = errors.Join(err, current.file.Close())
	}
	i.runs = nil
	return err
}
