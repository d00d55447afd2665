package archive

import (
	"context"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// ProveConsistency is statestore.Store.ProveConsistency for any two sizes of the ledger: it asks the keepers for the Merkle nodes that the node lacks.
func (s *Service) ProveConsistency(ctx context.Context, oldSize, newSize uint64) ([]protocol.Hash, error) {
	proof, stateErr := s.State.ProveConsistency(oldSize, newSize)
	if !statestore.IsPruned(stateErr) {
		return proof, stateErr
	}
	// The proofs of the two last entries in the state's base have every node that the state lacks.
	baseSize := s.State.GetCoverage().FirstPosition
	baseRoot, err := s.readLogRoot(baseSize)
	if err != nil {
		return nil, err
	}
	nodes := map[ledger.MerkleNode]protocol.Hash{} // The keys have no hash.
	for _, size := range slices.DeleteFunc([]uint64{oldSize, newSize}, func(size uint64) bool { return size > baseSize }) {
		proven, err := s.fetchProvenEntry(ctx, size-1, baseSize, baseRoot)
		if isMissing(err) {
			return nil, stateErr
		} else if err != nil {
			return nil, err
		}
		var log logBuilder
		addNode := func(node ledger.MerkleNode) {
			nodes[ledger.MerkleNode{Level: node.Level, Index: node.Index}] = node.Hash
		}
		before := statestore.ListSubtrees(0, size-1)
		hashes := slices.Insert(proven.Hashes, len(before), proven.Entries[0].ComputeLeafHash(s.State.GetLogFormat()))
		for index, node := range slices.Concat(before, []ledger.MerkleNode{{Index: size - 1}}, statestore.ListSubtrees(size, baseSize)) {
			node.Hash = hashes[index]
			addNode(node)
			log.appendNode(node, addNode)
		}
	}
	hashes, err := tlog.ProveTree(int64(newSize), int64(oldSize), tlog.HashReaderFunc(func(storedIndexes []int64) (hashes []tlog.Hash, err error) {
		for _, storedIndex := range storedIndexes {
			level, index := tlog.SplitStoredHashIndex(storedIndex)
			hash, isFound := nodes[ledger.MerkleNode{Level: uint8(level), Index: uint64(index)}]
			if !isFound {
				if hash, err = s.readTrustedHash(level, uint64(index)); err != nil {
					return nil, err
				}
			}
			hashes = append(hashes, tlog.Hash(hash))
		}
		return hashes, nil
	}))
	for _, hash := range hashes {
		proof = append(proof, protocol.Hash(hash))
	}
	return proof, err
}

// fetchProvenEntry returns the entry at position with its proof in root, that of ledgerSize, from this node or else from a peer.
func (s *Service) fetchProvenEntry(ctx context.Context, position, ledgerSize uint64, root protocol.Hash) (statestore.ProvenPage, error) {
	request := pageRequest{Range: Range{position, position + 1}, ledgerSize: ledgerSize, isCore: true}
	own, err := s.buildPage(request)
	if err == nil && verifyPage(own.ProvenPage, s.State.GetLogFormat(), position, ledgerSize, root) == nil {
		return own.ProvenPage, nil
	} else if err != nil && !isMissing(err) {
		return statestore.ProvenPage{}, err
	}
	received, isFound := s.fetchFromHolders(ctx, request, root)
	switch {
	case isFound:
		return received.ProvenPage, nil
	case s.isClaimedByHonestKeeper(position):
		return statestore.ProvenPage{}, ErrKeepersUnavailable
	}
	return statestore.ProvenPage{}, statestore.ErrOutOfRange
}
