package idindex

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

// MaxMemtableEntryCount is the limit of Config.MemtableEntryCount.
const MaxMemtableEntryCount = entryIndexMask

const entryIndexMask = 1<<orderShift - 1

// memtable holds the entries of consecutive positions, with a linear-probing index at most half full.
type memtable struct {
	firstPosition uint64
	entries       []entry
	// A slot is zero if empty. Otherwise its bits in entryIndexMask are an index into entries plus
	// one, and the others are bits of the entry's hash.
	slots []uint32
	// hiddenIndexes maps the index of an entry to that of the previous one with its key.
	hiddenIndexes map[uint32]uint32
}

func newMemtable(firstPosition uint64, capacity int) *memtable {
	return &memtable{firstPosition, offheap.Allocate[entry](capacity)[:0], offheap.Allocate[uint32](1 << bits.Len(uint(2*capacity-1))), map[uint32]uint32{}}
}

func (m *memtable) getEndPosition() uint64 { return m.firstPosition + uint64(len(m.entries)) }

// findSlot returns the slot of target's key, or the empty slot that it would take.
func (m *memtable) findSlot(hash uint64, target *entry) *uint32 {
	for index := hash >> 32; ; index++ {
		slot := &m.slots[index&uint64(len(m.slots)-1)]
		if *slot == 0 || ((*slot^uint32(hash))&^entryIndexMask == 0 && m.entries[*slot&entryIndexMask-1].hasSameKey(target)) {
			return slot
		}
	}
}

func (m *memtable) findEntry(hash uint64, target *entry) *entry {
	if slot := *m.findSlot(hash, target); slot != 0 {
		return &m.entries[slot&entryIndexMask-1]
	}
	return nil
}

// addEntry appends added, which hides an earlier entry with the same key.
func (m *memtable) addEntry(hash uint64, added *entry) {
	m.entries = append(m.entries, *added)
	slot := m.findSlot(hash, added)
	if *slot != 0 {
		m.hiddenIndexes[uint32(len(m.entries)-1)] = *slot&entryIndexMask - 1
	}
	*slot = uint32(hash)&^entryIndexMask | uint32(len(m.entries))
}

// appendConsumptions appends every consumption of target's key.
func (m *memtable) appendConsumptions(consumptions []ledger.Consumption, hash uint64, target *entry) []ledger.Consumption {
	slot := *m.findSlot(hash, target)
	for index, isFound := slot&entryIndexMask-1, slot != 0; isFound; index, isFound = m.hiddenIndexes[index] {
		consumptions = append(consumptions, m.entries[index].getConsumption())
	}
	return consumptions
}

// iterateInRunOrder yields each entry with its hash.
func (m *memtable) iterateInRunOrder(key hashKey) iter.Seq2[uint64, *entry] {
	return func(yield func(uint64, *entry) bool) {
		order := offheap.Allocate[uint64](len(m.entries))
		defer offheap.Free(order)
		for index := range m.entries {
			order[index] = key.computeHash(&m.entries[index])&^entryIndexMask | uint64(index)
		}
		slices.Sort(order)
		// Copying a group first lets its cache misses overlap.
		var group [64]entry
		for values := range slices.Chunk(order, len(group)) {
			for index, value := range values {
				group[index] = m.entries[value&entryIndexMask]
			}
			for index := range values {
				if !yield(key.computeHash(&group[index]), &group[index]) {
					return
				}
			}
		}
	}
}

func (m *memtable) releaseMemory() {
	offheap.Free(m.entries)
	offheap.Free(m.slots)
}
