package idindex

import "github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"

// DefaultMaxFilterSizeBytes leaves a node with a full duplicate window room for a backlog within 2 GiB
// (journal/decisions/storage/duplicate-index.md).
const DefaultMaxFilterSizeBytes = 768 << 20

// limitFilterMemory shrinks filters until they fit Config.MaxFilterSizeBytes. Look-ups continue meanwhile.
func (i *Index) limitFilterMemory() {
	i.filterMutex.Lock()
	defer i.filterMutex.Unlock()
	for target, previous := i.selectFilterToShrink(); target != nil; target, previous = i.selectFilterToShrink() {
		shrunk, unused := previous.CopyWithoutLastWord(), previous
		i.updateRuns(func() {
			if *target == nil { // The run has left the window.
				unused = shrunk
			} else {
				*target = shrunk
				i.shrinkCount++
			}
		})
		unused.Release()
	}
}

// selectFilterToShrink returns nil if the filters fit. Each word roughly halves a filter's false positives,
// so the filter with the most blocks per false positive frees memory most cheaply. The bounds of a run exclude nearly
// all new dated IDs, so its filter of those loses every word before an equal one of undated IDs loses any.
func (i *Index) selectFilterToShrink() (target **bloom.Filter, selected *bloom.Filter) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	totalSizeBytes, bestScore := 0, 0
	for _, candidate := range i.runs {
		for class, filter := range candidate.filters {
			if len(filter.GetData()) == 0 {
				continue
			}
			totalSizeBytes += len(filter.Data)
			if score := filter.BlockCount << (filter.WordCount + class*bloom.MaxWordCount); score > bestScore {
				target, selected, bestScore = &candidate.filters[class], filter, score
			}
		}
	}
	if totalSizeBytes <= i.config.MaxFilterSizeBytes {
		return nil, nil
	}
	return target, selected
}

// freeFilters frees filters that no run refers to, once limitFilterMemory cannot be reading them.
func (i *Index) freeFilters(filters []*bloom.Filter) {
	for _, released := range filters {
		i.filterMutex.Lock()
		released.Release()
		i.filterMutex.Unlock()
	}
}
