package keyindex

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// bucketBitCount leading bits of a key select its bucket. Keys are secret hashes, so the buckets fill evenly,
// and they are already in key order.
const bucketBitCount = 16

// memtable holds recent elements in the order of their addition, with one linked list per bucket.
type memtable struct {
	records  []memtableRecord
	elements []memtableElement
	maxTime  uint64
	heads    [1 << bucketBitCount]link
}

// link is an index into memtable.elements plus one, or zero at the end of a list.
type link int32

type memtableRecord struct {
	position uint64
	location recordlog.Location
}

type memtableElement struct {
	key         uint64
	recordIndex int32
	next        link
}

func newMemtable() *memtable { return &memtable{} }

func getBucketIndex(key uint64) uint64 { return key >> (64 - bucketBitCount) }

func (m *memtable) getHead(key uint64) *link { return &m.heads[getBucketIndex(key)] }

func (m *memtable) expandElement(element *memtableElement) Element {
	record := &m.records[element.recordIndex]
	return Element{element.key, record.position, record.location}
}

// addRecord ignores the repeats among keys.
func (m *memtable) addRecord(keys []uint64, position uint64, location recordlog.Location) {
	earlierCount := link(len(m.elements))
	for _, key := range keys {
		head := m.getHead(key)
		current := *head
		for current > earlierCount && m.elements[current-1].key != key {
			current = m.elements[current-1].next
		}
		if current <= earlierCount {
			m.elements = append(m.elements, memtableElement{key, int32(len(m.records)), *head})
			*head = link(len(m.elements))
		}
	}
	m.records = append(m.records, memtableRecord{position, location})
}

// removeAll keeps the memory for the next elements.
func (m *memtable) removeAll() {
	m.records, m.elements, m.maxTime = m.records[:0], m.elements[:0], 0
	clear(m.heads[:])
}

func (m *memtable) hasKey(key uint64) bool {
	current := *m.getHead(key)
	for current != 0 && m.elements[current-1].key != key {
		current = m.elements[current-1].next
	}
	return current != 0
}

// appendMatches appends every element within the keys and positions of query, in any order.
func (m *memtable) appendMatches(matches []Element, query *Query) []Element {
	for _, key := range query.Keys {
		for current := *m.getHead(key); current != 0; current = m.elements[current-1].next {
			element := m.expandElement(&m.elements[current-1])
			if element.Key == key && query.LowPosition <= element.Position && element.Position <= query.HighPosition {
				matches = append(matches, element)
			}
		}
	}
	return matches
}

// sortByBucket is a counting sort. Unlike a walk of the lists, its cache misses overlap.
func (m *memtable) sortByBucket() (sorted []memtableElement, bucketEnds []int32) {
	sorted, bucketEnds = make([]memtableElement, len(m.elements)), make([]int32, len(m.heads))
	for _, element := range m.elements {
		bucketEnds[getBucketIndex(element.key)]++
	}
	var offset int32
	for index, count := range bucketEnds {
		bucketEnds[index], offset = offset, offset+count
	}
	for _, element := range m.elements {
		end := &bucketEnds[getBucketIndex(element.key)]
		sorted[*end] = element
		*end++
	}
	return sorted, bucketEnds
}

func (m *memtable) compareElements(left, right memtableElement) int {
	if left.key != right.key {
		return cmp.Compare(left.key, right.key)
	}
	return cmp.Compare(m.records[left.recordIndex].position, m.records[right.recordIndex].position)
}

func (m *memtable) iterateSorted() iter.Seq[Element] {
	return func(yield func(Element) bool) {
		sorted, bucketEnds := m.sortByBucket()
		var start int32
		for _, end := range bucketEnds {
			slices.SortFunc(sorted[start:end], m.compareElements)
			start = end
		}
		for index := range sorted {
			if !yield(m.expandElement(&sorted[index])) {
				return
			}
		}
	}
}
