// Package bloom is a blocked Bloom filter of 64-bit hashes, outside the Go heap.
package bloom

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	// WordSizeBytes is the part of a block in which a hash sets one bit.
	WordSizeBytes = 8
	// MaxWordCount makes a block one cache line.
	MaxWordCount = 8
)

// Filter sets one bit in each word of one block for a hash. Blocks are in hash order, so sorted hashes
// fill them sequentially. Each word roughly halves the false positives, and a filter without words contains every hash.
type Filter struct {
	Data                  []byte
	BlockCount, WordCount int
}

// Probe is the part of a look-up that is the same for every filter.
type Probe struct {
	Hash  uint64
	masks [MaxWordCount]uint64
}

// SetHash prepares p for hash.
func (p *Probe) SetHash(hash uint64) {
	p.Hash = hash
	// The high bits select the block. The odd multiplier spreads the low ones over all masks.
	mixed := hash * 0x9e3779b97f4a7c15
	for index := range p.masks {
		p.masks[index] = 1 << (mixed >> 58)
		mixed <<= 6
	}
}

// CountBlocks returns the size of a filter with MaxWordCount words. 12 and 16 bits per hash give false positive rates of about 0.42% and 0.09%.
func CountBlocks(hashCount, bitsPerHash uint64) int {
	return int(hashCount*bitsPerHash/8/(MaxWordCount*WordSizeBytes) + 1)
}

// New returns an empty filter, which must be released.
func New(blockCount, wordCount int) *Filter {
	data := offheap.Allocate[byte](blockCount * wordCount * WordSizeBytes)
	offheap.PreferHugePages(data)
	return &Filter{data, blockCount, wordCount}
}

// GetData returns nil for a nil filter.
func (f *Filter) GetData() []byte {
	if f == nil {
		return nil
	}
	return f.Data
}

// Release frees the memory of f, which may be nil.
func (f *Filter) Release() { offheap.Free(f.GetData()) }

// GetBlock returns the block of hash.
func (f *Filter) GetBlock(hash uint64) []byte {
	index, _ := bits.Mul64(hash, uint64(f.BlockCount))
	blockSizeBytes := f.WordCount * WordSizeBytes
	return f.Data[int(index)*blockSizeBytes:][:blockSizeBytes]
}

// AddHash adds hash.
func (f *Filter) AddHash(hash uint64) {
	var probe Probe
	probe.SetHash(hash)
	block := f.GetBlock(hash)
	for index, mask := range probe.masks[:f.WordCount] {
		word := block[WordSizeBytes*index:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}

// MayContain has no branch on the data, so the cache misses of several filters overlap.
func (f *Filter) MayContain(probe *Probe) bool {
	block, missingBits := f.GetBlock(probe.Hash), uint64(0)
	for index, mask := range probe.masks[:f.WordCount] {
		missingBits |= mask &^ binary.LittleEndian.Uint64(block[WordSizeBytes*index:])
	}
	return missingBits == 0
}

// CopyWithoutLastWord returns a smaller filter that contains every hash of f, and about twice as many others.
func (f *Filter) CopyWithoutLastWord() *Filter {
	shrunk := New(f.BlockCount, f.WordCount-1)
	offset := 0
	for block := range slices.Chunk(f.Data, f.WordCount*WordSizeBytes) {
		offset += copy(shrunk.Data[offset:], block[:len(block)-WordSizeBytes])
	}
	return shrunk
}
