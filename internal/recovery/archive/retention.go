package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// scrubIntervalDepths is the number of merge depths between two passes over all chunks: a day by default.
const scrubIntervalDepths = 72

// confirmation is the positions that two thirds of their keepers, and at least one honest member, held at the latest poll. It is never stored.
type confirmation struct {
	assignmentHash protocol.Hash
	positions      Ranges
	// substituted has fewer keepers, but as many other copies, including an honest member's. The node need not hold it.
	substituted Ranges
	// polledAt is when that poll began, by the wall clock, which also advances while the host is suspended.
	polledAt time.Time
}

// getConfirmation returns the current confirmation under assigned. An older one does not count, because the keepers may have lost a range since.
func (s *Service) getConfirmation(assigned *assignment) confirmation {
	confirmed := s.confirmation.Load()
	if confirmed == nil || confirmed.assignmentHash != assigned.hash || time.Since(confirmed.polledAt).Abs() > s.mergeDepth+4*s.responseTimeout {
		return confirmation{}
	}
	return *confirmed
}

func (s *Service) getConfirmedRanges(assigned *assignment) Ranges {
	return s.getConfirmation(assigned).positions
}

// selectDeletable returns the part of positions that has a current confirmation, and that the node is not configured or assigned to hold.
func (s *Service) selectDeletable(positions Ranges) Ranges {
	if !s.KeepsOnlyShare {
		return nil
	}
	assigned := s.getAssignment()
	confirmed := s.getConfirmation(assigned)
	positions = confirmed.positions.intersectRanges(positions...).addRanges(confirmed.substituted.intersectRanges(positions...)...)
	// No node can verify the times of protocol version 1, so such entries are never downloaded and never deleted.
	positions = positions.subtractRanges(Range{0, s.State.GetLogFormat().UntimedEntryCount})
	return positions.subtractRanges(assigned.selectShare(s.Network.Timing, s.Self, positions)...)
}

// KeepEntries is statestore.Config.KeepEntries. It moves into chunks whatever the node may not delete, so that pruning never waits for a peer.
func (s *Service) KeepEntries(first, end uint64, yield func() error) error {
	if err := s.scanStateEntries(yield); err != nil {
		return err
	}
	// The state's Merkle nodes decide now whether the chunks replace its entries.
	if err := s.verifyChunks(Range{first, end}); err != nil {
		return err
	}
	if _, err := s.updateTree(); err != nil {
		return err
	}
	for _, part := range newRanges(Range{first, end}).splitRanges(s.Network.Timing.GetSegmentEntryCount()) {
		// The proofs of a chunk need the later entries of its segment.
		segment, confirmed := getSegmentRange(s.Network.Timing, part.First), s.getConfirmedRanges(s.getAssignment())
		if len(s.cores.getHeldRanges().intersectRanges(segment).subtractRanges(s.chunks.getHeldRanges().addRanges(confirmed...)...)) > 0 {
			confirmed = nil
		}
		hasChunks := len(s.getChunkRanges(&s.chunks, &s.cores).intersectRanges(segment)) > 0
		if hasChunks || !slices.Equal(s.selectDeletable(Ranges{part}), Ranges{part}) {
			if err := s.copyEntries(part, confirmed, yield); err != nil {
				return err
			}
		}
	}
	return nil
}

// DeleteSurplus deletes each segment of which the node may delete all that it holds, and the cores that whole entries have replaced.
func (s *Service) DeleteSurplus() (err error) {
	for _, part := range s.cores.getHeldRanges().splitRanges(s.Network.Timing.GetSegmentEntryCount()) {
		err = errors.Join(err, s.cores.removeSegment(getSegmentRange(s.Network.Timing, part.First), func(held Ranges) bool {
			return len(held.subtractRanges(s.chunks.getVerifiedRanges()...).subtractRanges(s.selectDeletable(held)...)) == 0
		}))
	}
	if !s.KeepsOnlyShare {
		return err
	}
	isDeletable := func(held Ranges) bool { return len(held) > 0 && slices.Equal(s.selectDeletable(held), held) }
	for _, part := range s.selectDeletable(s.chunks.getHeldRanges()).splitRanges(s.Network.Timing.GetSegmentEntryCount()) {
		err = errors.Join(err, s.chunks.removeSegment(getSegmentRange(s.Network.Timing, part.First), isDeletable))
	}
	return err
}

// runScrubber reads every chunk in each pass, so that damage is found while other copies exist. It reads one per tickInterval.
func (s *Service) runScrubber(ctx context.Context) {
	for ctx.Err() == nil {
		// The order is random, because a restart begins another pass.
		for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
			parts := s.getChunkRanges(directory).splitRanges(s.Network.Timing.GetSegmentEntryCount())
			for _, index := range rand.Perm(len(parts)) {
				for position := parts[index].First; position < parts[index].End && ctx.Err() == nil; sleepFor(ctx, s.tickInterval) {
					position = s.scrubChunk(directory, position)
				}
			}
		}
		sleepFor(ctx, scrubIntervalDepths*s.mergeDepth)
	}
}

// scrubChunk checks the chunk that has position, and returns a later position at which to continue.
func (s *Service) scrubChunk(directory *chunkDirectory, position uint64) (next uint64) {
	next = s.getChunkEnd(position)
	err := s.useVerifiedChunk(directory, position, func(cached *chunk) error {
		next = cached.End
		stored, err := openChunk(s.FS, cached.path, s.Network.GenesisHash, cached.Range)
		for first := cached.First; err == nil && first < cached.End; {
			entries, readErr := stored.readEntries(first, cached.End)
			first, err = first+uint64(len(entries)), readErr
		}
		return err
	})
	if err != nil && !errors.Is(err, errNotHeld) {
		s.reportReadError(err)
	}
	return next
}

// IsKeeper reports whether the node's member must hold one of the entries in [first, end).
func (s *Service) IsKeeper(first, end uint64) bool {
	return len(s.getAssignment().selectShare(s.Network.Timing, s.Self, newRanges(Range{first, end}))) > 0
}
