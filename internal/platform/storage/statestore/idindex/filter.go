package idindex

import (
	"encoding/binary"
	"math/bits"
)

const (
	filterBlockSizeBytes = 64 // One cache line.
	filterWordCount      = filterBlockSizeBytes / 8
	// Runs from largeRunEntryCount on are too large to start a merge in the window. They hold nearly all
	// IDs of a full one, and so decide the memory.
	largeRunEntryCount = maxWindowRunEntryCount / (1 + mergeRatio)
	// These give false positive rates of about 0.09% and 0.42%.
	smallRunBitsPerEntry = 16
	largeRunBitsPerEntry = 12
)

// filter is a blocked Bloom filter: a hash sets one bit in each word of one block. Blocks are in
// hash order, so a run writer fills them sequentially.
type filter []byte

// filterProbe is the part of a look-up that is the same for every filter.
type filterProbe struct {
	hash  uint64
	masks [filterWordCount]uint64
}

func getFilterSize(entryCount uint64) int {
	bitsPerEntry := uint64(smallRunBitsPerEntry)
	if entryCount >= largeRunEntryCount {
		bitsPerEntry = largeRunBitsPerEntry
	}
	return int(entryCount*bitsPerEntry/8/filterBlockSizeBytes+1) * filterBlockSizeBytes
}

func (p *filterProbe) setHash(hash uint64) {
	p.hash = hash
	// The high bits select the block. The odd multiplier spreads the low ones over all masks.
	mixed := hash * 0x9e3779b97f4a7c15
	for index := range p.masks {
		p.masks[index] = 1 << (mixed >> 58)
		mixed <<= 6
	}
}

func (f filter) getBlock(hash uint64) *[filterBlockSizeBytes]byte {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterBlockSizeBytes))
	return (*[filterBlockSizeBytes]byte)(f[index*filterBlockSizeBytes:])
}

func (f filter) addProbe(probe *filterProbe) {
	block := f.getBlock(probe.hash)
	for index, mask := range &probe.masks {
		binary.LittleEndian.PutUint64(block[8*index:], binary.LittleEndian.Uint64(block[8*index:])|mask)
	}
}

// mayContain has no branch on the data, so the cache misses of several filters overlap.
func (f filter) mayContain(probe *filterProbe) bool {
	block, masks, order := f.getBlock(probe.hash), &probe.masks, binary.LittleEndian
	return masks[0]&^order.Uint64(block[0:])|masks[1]&^order.Uint64(block[8:])|
		masks[2]&^order.Uint64(block[16:])|masks[3]&^order.Uint64(block[24:])|
		masks[4]&^order.Uint64(block[32:])|masks[5]&^order.Uint64(block[40:])|
		masks[6]&^order.Uint64(block[48:])|masks[7]&^order.Uint64(block[56:]) == 0
}
