package promisecheck

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"github.com/lindqvist-cooperative/ledger/client"
)

// convertEntry computes the leaf hash as docs/api.md specifies it. The outcome byte must agree with
// the status, so that the root also certifies the status.
func convertEntry(source *client.Entry) entry {
	converted := entry{state: convertOperation(&source.Operation), isExpiryMarker: source.Type == "expiry_marker"}
	operationHash, err := hex.DecodeString(source.OperationHash)
	if err == nil && (source.Outcome == 1) == (source.Status == client.StatusFinal) {
		leaf := binary.BigEndian.AppendUint64([]byte{0}, uint64(converted.position))
		converted.leafHash = sha256.Sum256(append(append(leaf, operationHash...), source.Outcome))
	}
	return converted
}

// merkleTree holds, by height, the hashes of the complete subtrees of an RFC 6962 tree.
type merkleTree [][][32]byte

func buildMerkleTree(ledger []entry) merkleTree {
	level := make([][32]byte, len(ledger))
	for index := range ledger {
		level[index] = ledger[index].leafHash
	}
	tree := merkleTree{level}
	for len(level) > 1 {
		parents := make([][32]byte, len(level)/2)
		for index := range parents {
			parents[index] = hashChildren(level[2*index], level[2*index+1])
		}
		tree, level = append(tree, parents), parents
	}
	return tree
}

func hashChildren(left, right [32]byte) [32]byte {
	return sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
}

// computeRoot returns the hexadecimal root of the first size leaves.
func (t merkleTree) computeRoot(size uint64) string {
	root := sha256.Sum256(nil)
	for remaining := size; remaining > 0; remaining &= remaining - 1 {
		height := bits.TrailingZeros64(remaining)
		if subtree := t[height][remaining>>height-1]; remaining == size {
			root = subtree
		} else {
			root = hashChildren(subtree, root)
		}
	}
	return hex.EncodeToString(root[:])
}
