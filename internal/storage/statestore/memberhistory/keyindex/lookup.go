package keyindex

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// absenceSlotCount bounds the negative results that MayContain remembers. A replaced one costs a repeat its reads.
const absenceSlotCount = 1 << 16

// absence states that the runs up to a sequence number lack key at time.
type absence struct{ key, time, sequence uint64 }

// Find returns one element per record that query selects. A hash collision can add a record without the key.
func (i *Index) Find(query Query) (matches []Element, err error) {
	// The memtables come first: a flush that ends in between has added its run by then.
	i.memtableMutex.Lock()
	matches = i.frozen.appendMatches(i.active.appendMatches(nil, &query), &query)
	i.memtableMutex.Unlock()
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	err = context.Cause(i.ctx)
	for index := 0; index < len(query.Keys) && err == nil; index++ {
		matches, err = i.appendRunMatchesLocked(matches, absence{key: query.Keys[index]}, &query)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(matches, func(left, right Element) int { return cmp.Compare(left.Position, right.Position) })
	matches = slices.CompactFunc(matches, func(left, right Element) bool { return left.Position == right.Position })
	if query.IsDescending {
		slices.Reverse(matches)
	}
	return matches[:min(len(matches), query.Limit)], nil
}

// MayContain returns false only if no Add had key together with at least time. It reads nothing if time is after that of every
// run, and otherwise about one page for an absent key. A repeat soon after reads nothing.
func (i *Index) MayContain(key, time uint64) (bool, error) {
	query := Query{Keys: []uint64{key}, HighPosition: math.MaxUint64, Limit: 1}
	i.memtableMutex.Lock()
	isFound, known := i.active.hasKey(key) || i.frozen.hasKey(key), i.absences[key%absenceSlotCount]
	i.memtableMutex.Unlock()
	if known.key != key || known.time != time {
		known = absence{key: key, time: time}
	}
	i.runsMutex.RLock()
	sequence, err := i.lastSequence, context.Cause(i.ctx)
	if !isFound && err == nil && known.sequence < sequence {
		var matches []Element
		matches, err = i.appendRunMatchesLocked(nil, known, &query)
		isFound = len(matches) > 0
	}
	i.runsMutex.RUnlock()
	if !isFound && err == nil && known.sequence < sequence {
		i.memtableMutex.Lock()
		i.absences[key%absenceSlotCount] = absence{key, time, sequence}
		i.memtableMutex.Unlock()
	}
	return isFound, err
}

// HasUnfilteredRun reports whether the search for an absent key can read the disk other than after a false positive.
func (i *Index) HasUnfilteredRun() bool {
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	return slices.ContainsFunc(i.runs, func(current *run) bool { return current.filter == nil })
}

// appendRunMatchesLocked appends the elements of known.key in the runs that neither known, their filter nor the summary excludes.
func (i *Index) appendRunMatchesLocked(matches []Element, known absence, query *Query) (_ []Element, err error) {
	var probe bloom.Probe
	probe.SetHash(known.key)
	hasReadSummary, isInSummary := false, false
	for _, current := range i.runs {
		if current.sequence <= known.sequence || current.maxTime < known.time || (current.filter != nil && !current.filter.MayContain(&probe)) {
			continue
		}
		if current.isSummarized && !hasReadSummary {
			i.searchCount.Add(1)
			isInSummary, err = i.summary.mayContain(known.key)
			hasReadSummary = true
		}
		if err == nil && (isInSummary || !current.isSummarized) {
			i.searchCount.Add(1)
			matches, err = current.appendMatches(matches, &current.root, known.key, query, len(matches)+query.Limit)
		}
		if err != nil {
			return nil, err
		}
	}
	return matches, nil
}

// Statistics are the sizes and counters of an Index.
type Statistics struct {
	FilterSizeBytes int
	SearchCount     uint64 // Runs and summaries that look-ups searched on disk.
	StallCount      uint64 // Calls of Add that waited for a flush.
}

// GetStatistics returns the current statistics.
func (i *Index) GetStatistics() Statistics {
	statistics := Statistics{SearchCount: i.searchCount.Load(), StallCount: i.stallCount.Load()}
	i.runsMutex.RLock()
	defer i.runsMutex.RUnlock()
	for _, current := range i.runs {
		statistics.FilterSizeBytes += len(current.filter.GetData())
	}
	return statistics
}
