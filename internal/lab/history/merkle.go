package history

import (
	"crypto/sha256"
	"encoding/binary"
)

// MerkleTree computes RFC 6962 roots of a growing log from the roots of its perfect subtrees.
type MerkleTree struct {
	size     uint64
	subtrees [][32]byte // Largest first; one per set bit of size.
}

// AppendEntry adds the leaf for the next position.
func (t *MerkleTree) AppendEntry(operationHash [32]byte, outcome Outcome, leafSlot uint64) {
	t.AppendLeafHash(HashLeaf(t.size, operationHash[:], outcome, leafSlot))
}

// HashLeaf computes a leaf hash as docs/reference/api.md specifies it. A leafSlot of 0 is absent.
func HashLeaf(position uint64, operationHash []byte, outcome Outcome, leafSlot uint64) [32]byte {
	leaf := binary.BigEndian.AppendUint64(make([]byte, 1, 50), position)
	leaf = append(append(leaf, operationHash...), byte(outcome))
	if leafSlot != 0 {
		leaf = binary.BigEndian.AppendUint64(leaf, leafSlot)
	}
	return sha256.Sum256(leaf)
}

// AppendLeafHash adds a leaf that the caller has hashed.
func (t *MerkleTree) AppendLeafHash(hash [32]byte) {
	for carry := t.size; carry&1 == 1; carry >>= 1 {
		last := len(t.subtrees) - 1
		hash, t.subtrees = hashChildren(t.subtrees[last], hash), t.subtrees[:last]
	}
	t.subtrees = append(t.subtrees, hash)
	t.size++
}

// ComputeRoot returns the root of all leaves so far.
func (t *MerkleTree) ComputeRoot() [32]byte {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	root := t.subtrees[len(t.subtrees)-1]
	for index := len(t.subtrees) - 2; index >= 0; index-- {
		root = hashChildren(t.subtrees[index], root)
	}
	return root
}

func hashChildren(left, right [32]byte) [32]byte {
	node := [65]byte{1}
	copy(node[1:], left[:])
	copy(node[33:], right[:])
	return sha256.Sum256(node[:])
}
