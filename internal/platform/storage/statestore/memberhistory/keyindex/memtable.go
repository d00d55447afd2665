package keyindex

import (
	"iter"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/recordlog"
)

// bucketBitCount leading bits of a key select its bucket. Keys are secret hashes, so the buckets fill evenly,
// and they are already in key order.
const bucketBitCount = 14

// memtable holds recent elements in the order of their addition, with one linked list per bucket.
type memtable struct {
	records  []memtableRecord
	elements []memtableElement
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

func (m *memtable) getHead(key uint64) *link { return &m.heads[key>>(64-bucketBitCount)] }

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
	m.records, m.elements = m.records[:0], m.elements[:0]
	clear(m.heads[:])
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

func (m *memtable) iterateSorted() iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		var bucket []Element
		for _, head := range &m.heads {
			bucket = bucket[:0]
			for current := head; current != 0; current = m.elements[current-1].next {
				bucket = append(bucket, m.expandElement(&m.elements[current-1]))
			}
			slices.SortFunc(bucket, compareElements)
			for _, element := range bucket {
				if !yield(element, nil) {
					return
				}
			}
		}
	}
}
