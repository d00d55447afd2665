package promisecheck

import (
	"encoding/hex"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
)

// convertEntry computes the leaf hash as docs/reference/api.md specifies it. The outcome byte must agree with
// the status, so that the root also certifies the status.
func convertEntry(source *client.Entry) entry {
	converted := entry{state: convertOperation(&source.Operation), isExpiryMarker: source.Type == kindExpiryMarker}
	converted.isFromLedgerPage = true
	if source.Type == kindFence || source.Type == kindGovernance {
		converted.encoding = string(source.Encoded)
	}
	operationHash, err := hex.DecodeString(source.OperationHash)
	if err == nil && (source.Outcome == 1) == (source.Status == client.StatusFinal) {
		converted.leafHash = history.HashLeaf(uint64(converted.position), operationHash, history.Outcome(source.Outcome), source.LeafSlot)
	}
	return converted
}

// computeLogRoots returns the hexadecimal log root at each of sizes that ledger reaches.
func computeLogRoots(ledger []entry, sizes ...uint64) map[uint64]string {
	var tree history.MerkleTree
	roots, leafCount := map[uint64]string{}, uint64(0)
	for _, size := range slices.Sorted(slices.Values(sizes)) {
		if size > uint64(len(ledger)) {
			break
		}
		for ; leafCount < size; leafCount++ {
			tree.AppendLeafHash(ledger[leafCount].leafHash)
		}
		root := tree.ComputeRoot()
		roots[size] = hex.EncodeToString(root[:])
	}
	return roots
}
