package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// scrubChunkCount is the number of chunks per maintenanceInterval: 90 minutes for a day of IDs at 8,000/s.
	scrubChunkCount = 2
	// maxRepairPeerCount bounds the time of one repair. A failed one is repeated in the next pass.
	maxRepairPeerCount = 3
)

// scrubState is a pass over the key chunks. Each snapshot inherits those without reading them.
type scrubState struct {
	snapshot     Descriptor
	remaining    []keyChunk // The chunks of snapshot that the pass has not reached.
	nextPosition uint64
}

// scrubKeyChunks verifies the next key chunks of the latest snapshot, and replaces a damaged one. After
// a pass, the next snapshot starts another.
func (s *Service) scrubKeyChunks(ctx context.Context) error {
	scrub, snapshots := &s.scrub, s.GetSnapshots()
	if len(snapshots) == 0 {
		return nil
	}
	if latest := snapshots[len(snapshots)-1]; latest != scrub.snapshot {
		if len(scrub.remaining) == 0 {
			scrub.nextPosition = 0
		}
		scrub.snapshot, scrub.remaining = latest, nil
		content, err := s.Directory.readManifest(latest)
		if err != nil {
			return err
		}
		scrub.remaining = slices.DeleteFunc(content.keys, func(chunk keyChunk) bool { return chunk.firstPosition < scrub.nextPosition })
	}
	for range min(scrubChunkCount, len(scrub.remaining)) {
		chunk := scrub.remaining[0]
		scrub.remaining, scrub.nextPosition = scrub.remaining[1:], chunk.firstPosition+1
		if _, err := s.Directory.readChunk(chunk.hash); err != nil {
			if repairErr := s.repairChunk(ctx, chunk.hash); repairErr != nil {
				return errors.Join(err, repairErr)
			}
			s.Logger.Warn("replaced a damaged snapshot chunk from a peer", "error", err)
		}
	}
	return nil
}

// repairChunk fetches a chunk from random signers, the connected ones first. Its hash authenticates it.
func (s *Service) repairChunk(ctx context.Context, hash protocol.Hash) error {
	var connected, others []protocol.MemberIndex
	signers := s.Network.GetPeerEpoch().Signers
	for _, index := range rand.Perm(len(signers)) {
		switch _, isLive := s.Peers.GetRoundTripTime(signers[index]); {
		case signers[index] == s.Self:
		case isLive:
			connected = append(connected, signers[index])
		default:
			others = append(others, signers[index])
		}
	}
	peers := append(connected, others...)
	peers = peers[:min(len(peers), maxRepairPeerCount)]
	for _, peer := range peers {
		if isStored, err := s.fetchChunk(ctx, peer, hash); isStored || err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("none of %d peers supplied chunk %s", len(peers), hash))
}
