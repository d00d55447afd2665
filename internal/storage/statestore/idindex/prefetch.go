package idindex

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Prefetch brings what the look-ups of keys read in memory into the processor's cache.
func (i *Index) Prefetch(keys []protocol.OperationKey) {
	var probeArray [ledger.PrefetchWindowSize]probe
	var hashArray, screenedPositions [ledger.PrefetchWindowSize]uint64
	keys = keys[:min(len(keys), ledger.PrefetchWindowSize)]
	probes, hashes := probeArray[:len(keys)], hashArray[:len(keys)]
	for index, key := range keys {
		i.initializeKeyProbe(&probes[index], key)
		hashes[index] = probes[index].Hash
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err != nil {
		return
	}
	for _, table := range i.memtables {
		i.prefetchSum += table.sumHomeSlots(hashes)
	}
	for index := range probes {
		screenedPositions[index] = i.getScreenedPositionLocked(&probes[index], ScopeWindow)
	}
	for index := range probes {
		for runIndex := len(i.runs) - 1; runIndex >= 0 && i.runs[runIndex].Positions.End > screenedPositions[index]; runIndex-- {
			current := i.runs[runIndex]
			if !current.hasFilters() || !i.needsProbe(current, &probes[index], ScopeWindow) {
				continue
			}
			if block := current.selectFilter(probes[index].bound).GetBlock(hashes[index]); len(block) > 0 {
				i.prefetchSum += uint32(block[0]) + uint32(block[len(block)-1])
			}
		}
	}
}

func (m *memtable) sumHomeSlots(hashes []uint64) (sum uint32) {
	for _, hash := range hashes {
		sum += m.slots[hash>>32&uint64(len(m.slots)-1)]
	}
	return sum
}
