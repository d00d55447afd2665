package dag

import "slices"

// blueEntry is one blue block with its current blue anticone size.
type blueEntry struct {
	block        *Block
	index        uint64 // Copy of block.index, which keeps the scan within one array.
	anticoneSize int
	isOnChain    bool
}

// colorer applies the k-cluster conditions to one mergeset at a time and reuses its buffers.
//
// The blues of a block form a sequence in coloring order that extends its selected parent's sequence. A distance
// from the end of that sequence therefore identifies a blue, and anticone sizes need no map.
type colorer struct {
	added []blueEntry // Blues of the mergeset, oldest first.
	// inherited is the selected parent and then its blues, newest first, loaded one chain block at a time.
	// The last entry is always a chain block.
	inherited      []blueEntry
	inheritedSizes []uint16 // Sizes before this mergeset, aligned with inherited and at least as long.
	anticone       []*blueEntry
}

// colorMergeset sets the blue flags, blue score and anticone sizes of a block whose mergeset is sorted.
func (colorer *colorer) colorMergeset(block *Block, k int) {
	parent := block.SelectedParent
	colorer.added = colorer.added[:0]
	colorer.inherited = append(colorer.inherited[:0], blueEntry{block: parent, index: parent.index, isOnChain: true})
	colorer.inheritedSizes = append(colorer.inheritedSizes[:0], 0)
	for index, candidate := range block.mergeset {
		if !colorer.findBlueAnticone(candidate, k) {
			continue
		}
		for _, blue := range colorer.anticone {
			blue.anticoneSize++
		}
		colorer.added = append(colorer.added, blueEntry{block: candidate, index: candidate.index, anticoneSize: len(colorer.anticone)})
		block.mergesetFlags[index] |= memberIsBlue
	}
	block.BlueScore = parent.BlueScore + 1 + uint64(len(colorer.added))

	changedCount := len(colorer.inherited)
	for changedCount > 1 && colorer.inherited[changedCount-1].anticoneSize == int(colorer.inheritedSizes[changedCount-1]) {
		changedCount--
	}
	block.anticoneSizes = make([]uint16, 0, len(colorer.added)+changedCount)
	for _, blue := range slices.Backward(colorer.added) {
		block.anticoneSizes = append(block.anticoneSizes, uint16(blue.anticoneSize))
	}
	for _, blue := range colorer.inherited[:changedCount] {
		block.anticoneSizes = append(block.anticoneSizes, uint16(blue.anticoneSize))
	}
}

// findBlueAnticone collects the blues in candidate's anticone and reports whether candidate is blue. No blue is
// in candidate's future, because the mergeset order is topological.
func (colorer *colorer) findBlueAnticone(candidate *Block, k int) bool {
	// Loading may move inherited, so it precedes taking pointers. Each chain block outside candidate's past is a
	// blue in its anticone, which bounds the depth by k.
	for last := colorer.inherited[len(colorer.inherited)-1].block; !candidate.HasInPast(last); last = last.SelectedParent {
		if colorer.inherited[0].block.Height-last.Height >= uint64(k) {
			return false
		}
		colorer.loadBlues(last)
	}
	colorer.anticone = colorer.anticone[:0]
	return colorer.scanBlues(colorer.added, candidate, k) && colorer.scanBlues(colorer.inherited, candidate, k)
}

// scanBlues appends the blues outside candidate's past to anticone, and returns false if that makes candidate red.
func (colorer *colorer) scanBlues(blues []blueEntry, candidate *Block, k int) bool {
	past := &candidate.past
	for index := range blues {
		blue := &blues[index]
		// This is past.hasIndex, which the compiler does not inline, in the innermost loop of Insert.
		if past.hasTailIndex(blue.index) || (blue.index < past.tailStart && past.hasTrieIndex(blue.index)) {
			if blue.isOnChain {
				break // All earlier blues are in this chain block's past.
			}
			continue
		}
		isEquivocation := blue.block.Slot == candidate.Slot && blue.block.Producer == candidate.Producer
		if len(colorer.anticone) >= k || blue.anticoneSize >= k || isEquivocation {
			return false
		}
		colorer.anticone = append(colorer.anticone, blue)
	}
	return true
}

// loadBlues appends the blues that chainBlock, the last inherited entry, added to its chain.
func (colorer *colorer) loadBlues(chainBlock *Block) {
	// Sizes from higher chain blocks supersede those of chainBlock.
	if supersededCount := len(colorer.inheritedSizes) - len(colorer.inherited); supersededCount < len(chainBlock.anticoneSizes) {
		colorer.inheritedSizes = append(colorer.inheritedSizes, chainBlock.anticoneSizes[supersededCount:]...)
	}
	for index, member := range slices.Backward(chainBlock.mergeset) {
		if chainBlock.IsBlueInMergeset(index) {
			colorer.appendInherited(member, false)
		}
	}
	colorer.appendInherited(chainBlock.SelectedParent, true)
}

func (colorer *colorer) appendInherited(block *Block, isOnChain bool) {
	size := int(colorer.inheritedSizes[len(colorer.inherited)])
	colorer.inherited = append(colorer.inherited, blueEntry{block, block.index, size, isOnChain})
}
