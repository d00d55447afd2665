package keyindex

import (
	"iter"
	"slices"
)

// memtable holds recent elements in the order of their addition, with one linked list per key.
type memtable struct {
	elements []Element
	// A link is an index into elements plus one, or zero at the end of a list.
	heads map[uint64]int32
	links []int32
}

func newMemtable() *memtable { return &memtable{heads: map[uint64]int32{}} }

// addElement ignores a repeat of the latest element of a key.
func (m *memtable) addElement(element Element) {
	head := m.heads[element.Key]
	if head != 0 && m.elements[head-1] == element {
		return
	}
	m.elements, m.links = append(m.elements, element), append(m.links, head)
	m.heads[element.Key] = int32(len(m.elements))
}

// appendMatches appends every element within the keys and positions of query, in any order.
func (m *memtable) appendMatches(matches []Element, query *Query) []Element {
	for _, key := range query.Keys {
		for link := m.heads[key]; link != 0; link = m.links[link-1] {
			if element := m.elements[link-1]; query.LowPosition <= element.Position && element.Position <= query.HighPosition {
				matches = append(matches, element)
			}
		}
	}
	return matches
}

func (m *memtable) iterateSorted() iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		sorted := slices.Clone(m.elements)
		slices.SortFunc(sorted, compareElements)
		for _, element := range sorted {
			if !yield(element, nil) {
				return
			}
		}
	}
}
