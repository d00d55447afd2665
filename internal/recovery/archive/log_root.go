package archive

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FetchLogRoot returns the root that the node's ledger had at ledgerSize, which precedes the state's base. It asks every peer to prove
// the entry before that size, and repeats that once, since connections may be opening.
func (s *Service) FetchLogRoot(ctx context.Context, ledgerSize uint64) (_ protocol.Hash, isFound bool, _ error) {
	const roundCount, roundInterval = 2, time.Second
	request := pageRequest{Range: Range{ledgerSize - 1, ledgerSize}, ledgerSize: s.State.GetCoverage().FirstPosition, isCore: true}
	baseRoot, err := s.readLogRoot(request.ledgerSize)
	if err != nil {
		return protocol.Hash{}, false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range roundCount {
		peers := s.listPeers()
		results := make(chan page, len(peers))
		for _, peer := range peers {
			go func() {
				received, isValid := s.fetchPage(ctx, peer, request, baseRoot)
				if !isValid {
					received = page{}
				}
				results <- received
			}()
		}
		for range peers {
			if received := <-results; len(received.Entries) > 0 {
				log := logBuilder{slices.Clone(received.Hashes[:bits.OnesCount64(request.First)])}
				log.appendNode(ledger.MerkleNode{Index: request.First, Hash: received.Entries[0].ComputeLeafHash(s.State.GetLogFormat())}, nil)
				return ledger.ComputeLogRoot(log.frontier), true, nil
			}
		}
		sleepFor(ctx, roundInterval)
	}
	return protocol.Hash{}, false, ctx.Err()
}
