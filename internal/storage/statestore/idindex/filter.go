package idindex

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	filterBlockSizeBytes = 64 // One cache line.
	wordSizeBytes        = 8
	filterWordCount      = filterBlockSizeBytes / wordSizeBytes
	// Runs from largeRunEntryCount on are too large to start a merge in the window. They hold nearly all
	// IDs of a full one, and so decide the memory.
	largeRunEntryCount = maxWindowRunEntryCount / (1 + mergeRatio)
	// These give false positive rates of about 0.09% and 0.42%.
	smallRunBitsPerEntry = 16
	largeRunBitsPerEntry = 12
)

// filter is a blocked Bloom filter: a hash sets one bit in each word of one block. Blocks are in
// hash order, so a run writer fills them sequentially.
type filter struct {
	data       []byte
	blockCount int
	// wordCount is the number of words per block: filterWordCount, unless the filter was shrunk.
	wordCount int
}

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

// newFilter returns an empty filter with whole blocks, as run files store it.
func newFilter(sizeBytes int) *filter {
	return allocateFilter(sizeBytes/filterBlockSizeBytes, filterWordCount)
}

func allocateFilter(blockCount, wordCount int) *filter {
	data := offheap.Allocate[byte](blockCount * wordCount * wordSizeBytes)
	offheap.PreferHugePages(data)
	return &filter{data, blockCount, wordCount}
}

// getData returns nil for a nil filter.
func (f *filter) getData() []byte {
	if f == nil {
		return nil
	}
	return f.data
}

func (f *filter) releaseMemory() { offheap.Free(f.getData()) }

func (f *filter) getBlock(hash uint64) []byte {
	index, _ := bits.Mul64(hash, uint64(f.blockCount))
	blockSizeBytes := f.wordCount * wordSizeBytes
	return f.data[int(index)*blockSizeBytes:][:blockSizeBytes]
}

// addProbe requires whole blocks.
func (f *filter) addProbe(probe *filterProbe) {
	block := (*[filterBlockSizeBytes]byte)(f.getBlock(probe.hash))
	for index, mask := range &probe.masks {
		word := block[wordSizeBytes*index:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}

// mayContain has no branch on the data, so the cache misses of several filters overlap.
func (f *filter) mayContain(probe *filterProbe) bool {
	block, missingBits := f.getBlock(probe.hash), uint64(0)
	for index, mask := range probe.masks[:f.wordCount] {
		missingBits |= mask &^ binary.LittleEndian.Uint64(block[wordSizeBytes*index:])
	}
	return missingBits == 0
}

// copyWithoutLastWord returns a smaller filter that contains every hash of f, and about twice as many others.
func (f *filter) copyWithoutLastWord() *filter {
	shrunk := allocateFilter(f.blockCount, f.wordCount-1)
	offset := 0
	for block := range slices.Chunk(f.data, f.wordCount*wordSizeBytes) {
		offset += copy(shrunk.data[offset:], block[:len(block)-wordSizeBytes])
	}
	return shrunk
}
