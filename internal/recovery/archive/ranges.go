package archive

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Range is the positions from First up to, and excluding, End.
type Range struct{ First, End uint64 }

// Ranges is an immutable set of positions. Its elements ascend, are not empty and do not touch.
type Ranges []Range

// newRanges returns the union of elements, which it reorders.
func newRanges(elements ...Range) (result Ranges) {
	slices.SortFunc(elements, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, element := range elements {
		switch last := len(result) - 1; {
		case element.First >= element.End:
		case last >= 0 && element.First <= result[last].End:
			result[last].End = max(result[last].End, element.End)
		default:
			result = append(result, element)
		}
	}
	return result
}

func (r Ranges) addRanges(other ...Range) Ranges { return newRanges(slices.Concat(r, other)...) }

// searchRange returns the index of the first element that ends after position.
func (r Ranges) searchRange(position uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].End > position })
}

// findRange returns the element that has position.
func (r Ranges) findRange(position uint64) (_ Range, isFound bool) {
	if index := r.searchRange(position); index < len(r) && r[index].First <= position {
		return r[index], true
	}
	return Range{}, false
}

// HasPosition reports whether position is in the set.
func (r Ranges) HasPosition(position uint64) bool {
	_, isFound := r.findRange(position)
	return isFound
}

func (r Ranges) intersectRanges(other ...Range) (result Ranges) {
	for _, bounds := range other {
		for index := r.searchRange(bounds.First); index < len(r) && r[index].First < bounds.End && bounds.First < bounds.End; index++ {
			result = append(result, Range{max(r[index].First, bounds.First), min(r[index].End, bounds.End)})
		}
	}
	return result
}

// subtractRanges requires that other ascends.
func (r Ranges) subtractRanges(other ...Range) Ranges {
	var complement []Range
	var first uint64
	for _, removed := range other {
		if removed.First < removed.End {
			complement, first = append(complement, Range{first, removed.First}), removed.End
		}
	}
	return r.intersectRanges(append(complement, Range{first, math.MaxUint64})...)
}

// CountPositions returns the size of the set.
func (r Ranges) CountPositions() (count uint64) {
	for _, element := range r {
		count += element.End - element.First
	}
	return count
}

// splitRanges cuts the elements at each multiple of size.
func (r Ranges) splitRanges(size uint64) (parts []Range) {
	for _, element := range r {
		for first := element.First; first < element.End; first = parts[len(parts)-1].End {
			parts = append(parts, Range{first, min(element.End, first-first%size+size)})
		}
	}
	return parts
}

// appendTo encodes the distance of each bound from the previous one.
func (r Ranges) appendTo(buffer []byte) []byte {
	var previous uint64
	return codec.AppendList(buffer, r, func(element Range, buffer []byte) []byte {
		buffer, previous = codec.AppendUint(buffer, element.First-previous), element.End
		return codec.AppendUint(buffer, element.End-element.First)
	})
}

func readRanges(reader *codec.Reader, maxCount int) Ranges {
	var position uint64
	readBound := func() uint64 {
		position += reader.ReadBounded("distance between range bounds", protocol.MaxPosition-position)
		return position
	}
	return newRanges(codec.ReadList(reader, "range count", maxCount, func(*codec.Reader) Range { return Range{readBound(), readBound()} })...)
}
