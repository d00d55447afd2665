package node

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// newReferences returns the API's references, with a secret that keeps the data directory from confirming a guess.
func (n *node) newReferences(network *protocol.Network) (memberhistory.References, error) {
	references, err := api.NewReferenceFactory(n.member, n.Keys.Memo)(network)
	references.Secret = deriveReferenceSecret(n.Keys.Memo)
	return references, err
}

// deriveReferenceSecret depends on the set of memoKeys, as References.Version does, and not on their order.
func deriveReferenceSecret(memoKeys [][32]byte) [16]byte {
	hasher := sha256.New()
	hasher.Write([]byte("lindqvist/reference-index"))
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(memoKeys), func(left, right [32]byte) int { return bytes.Compare(left[:], right[:]) })) {
		hasher.Write(key[:])
	}
	return [16]byte(hasher.Sum(nil))
}
