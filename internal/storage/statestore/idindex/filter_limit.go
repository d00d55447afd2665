package idindex

// DefaultMaxFilterSizeBytes leaves a node with a full duplicate window room for a backlog within 2 GiB
// (journal/duplicate-index.md).
const DefaultMaxFilterSizeBytes = 768 << 20

// limitFilterMemory shrinks filters until they fit Config.MaxFilterSizeBytes. Look-ups continue meanwhile.
func (i *Index) limitFilterMemory() {
	i.filterMutex.Lock()
	defer i.filterMutex.Unlock()
	for target, previous := i.selectFilterToShrink(); target != nil; target, previous = i.selectFilterToShrink() {
		shrunk, unused := previous.copyWithoutLastWord(), previous
		i.mutex.Lock()
		if target.filter == nil { // The run has left the window.
			unused = shrunk
		} else {
			target.filter = shrunk
			i.shrinkCount++
		}
		i.mutex.Unlock()
		unused.releaseMemory()
	}
}

// selectFilterToShrink returns nil if the filters fit. Each word roughly halves a filter's false positives,
// so the filter with the most blocks per false positive frees memory most cheaply.
func (i *Index) selectFilterToShrink() (target *run, _ *filter) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	totalSizeBytes, bestScore := 0, 0
	for _, candidate := range i.runs {
		if candidate.filter == nil || candidate.filter.wordCount == 0 {
			continue
		}
		totalSizeBytes += len(candidate.filter.data)
		if score := candidate.filter.blockCount << candidate.filter.wordCount; score > bestScore {
			target, bestScore = candidate, score
		}
	}
	if totalSizeBytes <= i.config.MaxFilterSizeBytes {
		return nil, nil
	}
	return target, target.filter
}

// freeFilters frees filters that no run refers to, once limitFilterMemory cannot be reading them.
func (i *Index) freeFilters(filters []*filter) {
	for _, released := range filters {
		i.filterMutex.Lock()
		released.releaseMemory()
		i.filterMutex.Unlock()
	}
}
