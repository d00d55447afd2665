package statestore

import (
	"fmt"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

const (
	// leafGroupSize is the number of leaves below one node of the Merkle file.
	leafGroupSize = 1 << ledger.StoredMerkleLevel
	// maxLeafGroupCount bounds each of the two generations of leafCache. A full one replaces the older.
	maxLeafGroupCount = 2048
	// maxLeafReaderCount bounds the blocks that proofs decode at once. Further proofs wait.
	maxLeafReaderCount = 8
)

// leafCache lets the lowest levels of a proof, and its repeat, share one read of their block.
type leafCache struct {
	readers chan struct{}

	mutex        sync.Mutex
	newer, older map[uint64][]tlog.Hash // By first position.
	missCount    uint64
}

// findLeaves returns nil unless the cache has at least minCount leaves from firstPosition on.
func (c *leafCache) findLeaves(firstPosition, minCount uint64) []tlog.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, leaves := range [][]tlog.Hash{c.newer[firstPosition], c.older[firstPosition]} {
		if uint64(len(leaves)) >= minCount {
			return leaves
		}
	}
	c.missCount++
	return nil
}

func (c *leafCache) addLeaves(firstPosition uint64, leaves []tlog.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newer == nil || len(c.newer) == maxLeafGroupCount {
		c.older, c.newer = c.newer, map[uint64][]tlog.Hash{}
	}
	c.newer[firstPosition] = leaves
}

func (c *leafCache) getMissCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.missCount
}

// readLeaves returns the leaf hashes in [from, end), which is within coverage and within one group.
func (s *ledgerReader) readLeaves(coverage *Coverage, from, end uint64) ([]tlog.Hash, error) {
	firstPosition := max(from-from%leafGroupSize, coverage.FirstPosition)
	leaves := s.leaves.findLeaves(firstPosition, end-firstPosition)
	if leaves == nil {
		s.leaves.readers <- struct{}{}
		defer func() { <-s.leaves.readers }()
		entries, err := s.ReadEntries(firstPosition, int(leafGroupSize-firstPosition%leafGroupSize))
		if err != nil {
			return nil, err
		}
		if firstPosition+uint64(len(entries)) < end {
			return nil, fmt.Errorf("%w: position %d is not committed", ErrOutOfRange, end-1)
		}
		format := s.GetLogFormat()
		for _, entry := range entries {
			leaves = append(leaves, tlog.Hash(entry.ComputeLeafHash(format)))
		}
		s.leaves.addLeaves(firstPosition, leaves)
	}
	return leaves[from-firstPosition : end-firstPosition], nil
}
