package idindex

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Prefetch brings the memtable slots and filter blocks of keys into the processor's cache.
func (i *Index) Prefetch(keys []protocol.OperationKey) {
	hashes := make([]uint64, 0, 2*ledger.PrefetchWindowSize)
	for _, key := range keys {
		target := newEntry(key, ledger.Consumption{})
		hashes = append(hashes, i.hashKey.computeHash(&target))
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err != nil {
		return
	}
	for _, table := range i.memtables {
		i.prefetchSum += table.sumHomeSlots(hashes)
	}
	for _, current := range i.runs {
		if current.filter != nil {
			i.prefetchSum += current.filter.sumBlocks(hashes)
		}
	}
}

func (m *memtable) sumHomeSlots(hashes []uint64) (sum uint32) {
	for _, hash := range hashes {
		sum += m.slots[hash>>32&uint64(len(m.slots)-1)]
	}
	return sum
}

func (f *filter) sumBlocks(hashes []uint64) (sum uint32) {
	for _, hash := range hashes {
		if block := f.getBlock(hash); len(block) > 0 {
			sum += uint32(block[0]) + uint32(block[len(block)-1])
		}
	}
	return sum
}
