package snapshot

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// chunkTimeout covers a full request queue at the server and a new connection.
	chunkTimeout = 15 * time.Second
	// minRequestCount is the number of requests in flight, unless more peers are needed to include an honest one.
	minRequestCount = 12
	// unmeasuredRoundTripTime ranks a peer without a connection last.
	unmeasuredRoundTripTime = time.Hour
)

// download fetches the chunks of one snapshot. A peer that sends a false chunk, lacks a chunk or times out gets no
// further request.
type download struct {
	*Service
	peers      []protocol.MemberIndex
	isExcluded [protocol.MaxMemberCount]atomic.Bool
}

// downloadSnapshot stores the snapshot of attested with its attestations, and then the file that makes the next start install it.
func (s *Service) downloadSnapshot(ctx context.Context, attested tally) error {
	if err := s.downloadChunks(ctx, attested); err != nil {
		return err
	}
	if err := s.Directory.addAttestations(attested); err != nil {
		return err
	}
	descriptor := attested.snapshot
	return s.Directory.writeRecord(installFileName, statestore.AppendTransitions(descriptor.appendTo(nil), s.epochs.transitions[:descriptor.Epoch]))
}

// replaceLostSnapshots downloads a snapshot of a height that this node has passed. A pruned node
// needs one to take the next, since it cannot read the duplicate window's IDs from its chain log.
func (s *Service) replaceLostSnapshots(ctx context.Context) error {
	offers := s.collectLatestOffers(ctx)
	baseHeight := s.State.GetCoverage().BaseHeight
	attested, isLatest := s.confirmSnapshot(ctx, offers, s.epochs.countOffers(offers, baseHeight), baseHeight)
	if len(attested.attesters) == 0 || attested.snapshot.Height > s.State.GetHead().Height || !isLatest {
		return errors.New("the stored snapshots are lost, and the current signers attest none at or below this node's height")
	}
	if err := s.downloadChunks(ctx, attested); err != nil {
		return err
	}
	s.snapshots.Store(&[]Descriptor{attested.snapshot})
	s.Logger.Info("replaced the lost snapshots", "height", attested.snapshot.Height)
	return s.Directory.keepSnapshots(s.GetSnapshots())
}

// downloadChunks stores the manifest and the chunks of attested that are not stored yet.
func (s *Service) downloadChunks(ctx context.Context, attested tally) error {
	d := s.newDownload(attested)
	content, err := d.fetchManifest(ctx, attested.snapshot)
	if err != nil {
		return err
	}
	return d.fetchChunks(ctx, content.listChunks())
}

func (s *Service) newDownload(attested tally) *download {
	getRoundTripTime := func(peer protocol.MemberIndex) time.Duration {
		roundTripTime, _ := s.Peers.GetRoundTripTime(peer)
		return cmp.Or(roundTripTime, unmeasuredRoundTripTime)
	}
	peers := slices.SortedFunc(slices.Values(attested.attesters), func(left, right protocol.MemberIndex) int {
		return cmp.Compare(getRoundTripTime(left), getRoundTripTime(right))
	})
	return &download{Service: s, peers: peers[:min(len(peers), max(attested.threshold, minRequestCount))]}
}

func (d *download) fetchManifest(ctx context.Context, descriptor Descriptor) (*manifest, error) {
	if err := d.fetchChunks(ctx, []protocol.Hash{descriptor.Manifest}); err != nil {
		return nil, err
	}
	return d.Directory.readManifest(descriptor)
}

func (d *download) fetchChunks(ctx context.Context, hashes []protocol.Hash) error {
	queue := make(chan protocol.Hash, len(hashes))
	for _, hash := range hashes {
		queue <- hash
	}
	d.chunkCount.Store(int64(len(hashes)))
	d.storedChunkCount.Store(0)
	workerContext, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()
	var workers errgroup.Group
	for index := range min(max(minRequestCount, len(d.peers)), len(d.peers)*maxPeerRequestCount) {
		workers.Go(func() error {
			defer func() {
				if d.storedChunkCount.Load() == int64(len(hashes)) {
					stopWorkers()
				}
			}()
			return d.runWorker(workerContext, d.peers[index%len(d.peers)], queue)
		})
	}
	err := workers.Wait()
	if missingCount := int64(len(hashes)) - d.storedChunkCount.Load(); missingCount > 0 {
		return cmp.Or(err, fmt.Errorf("none of %d peers supplied the remaining %d of %d chunks", len(d.peers), missingCount, len(hashes)))
	}
	return nil
}

// runWorker fetches from peer until it is excluded or every chunk is stored. An error is a local one.
func (d *download) runWorker(ctx context.Context, peer protocol.MemberIndex, queue chan protocol.Hash) error {
	for !d.isExcluded[peer].Load() && d.storedChunkCount.Load() < d.chunkCount.Load() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case hash := <-queue:
			isStored, err := d.fetchChunk(ctx, peer, hash)
			if !isStored || err != nil {
				queue <- hash
				d.isExcluded[peer].Store(true)
				return err
			}
			d.storedChunkCount.Add(1)
		}
	}
	return nil
}

func (s *Service) fetchChunk(ctx context.Context, peer protocol.MemberIndex, hash protocol.Hash) (isStored bool, _ error) {
	if s.Directory.hasChunk(hash) {
		return true, nil
	}
	response, _ := s.fetchResponse(ctx, responseKey{peer, hash}, &ChunkRequest{Hash: hash}, chunkTimeout).(*ChunkResponse)
	if response == nil || len(response.Data) == 0 {
		return false, nil
	}
	if sha256.Sum256(response.Data) != hash {
		s.reportFalseResponse(peer, errors.New("the content of chunk "+hash.String()+" has another hash"))
		return false, nil
	}
	return true, s.Directory.writeChunk(ctx, hash, response.Data)
}
