package ledger

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// StoredMerkleLevel is the lowest level of Diff.MerkleNodes. A proof recomputes the levels below
// it from at most 16 entries.
const StoredMerkleLevel = 4

// MerkleNode is the root of the perfect subtree over the entries from Index << Level up to, and
// excluding, (Index + 1) << Level.
type MerkleNode struct {
	Level uint8
	Index uint64
	Hash  protocol.Hash
}

// HashChildren returns the RFC 6962 hash of an interior node.
func HashChildren(left, right protocol.Hash) protocol.Hash {
	var node [1 + 2*len(left)]byte
	node[0] = 1
	copy(node[1:], left[:])
	copy(node[1+len(left):], right[:])
	return sha256.Sum256(node[:])
}

// extendLog appends the entries of diff to the log of its summary, which is still the parent's.
func extendLog(diff *Diff, counter entryCounter) {
	frontier := slices.Clone(diff.Frontier)
	var format protocol.LogFormat
	if !diff.Configuration.IsVersion2() {
		format.UntimedEntryCount = math.MaxUint64
	}
	for entry := range diff.GetEntries() {
		counter.addEntry(entry.Operation)
		node := MerkleNode{Index: entry.Position, Hash: entry.ComputeLeafHash(format)}
		for node.Index%2 == 1 { // A right child completes its parent.
			lastIndex := len(frontier) - 1
			node = MerkleNode{node.Level + 1, node.Index / 2, HashChildren(frontier[lastIndex], node.Hash)}
			frontier = frontier[:lastIndex]
			if node.Level >= StoredMerkleLevel {
				diff.MerkleNodes = append(diff.MerkleNodes, node)
			}
		}
		frontier = append(frontier, node.Hash)
		diff.Checkpoint.LedgerSize++
	}
	diff.Frontier, diff.Checkpoint.LogRoot = frontier, ComputeLogRoot(frontier)
}

// ComputeLogRoot returns the root of the log with the given frontier.
func ComputeLogRoot(frontier []protocol.Hash) protocol.Hash {
	if len(frontier) == 0 {
		return sha256.Sum256(nil)
	}
	root := frontier[len(frontier)-1]
	for _, left := range slices.Backward(frontier[:len(frontier)-1]) {
		root = HashChildren(left, root)
	}
	return root
}
