package snapshot

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// minHeadAge is the age of the head from which the node looks for a snapshot.
	minHeadAge = 5 * time.Second
	// decisionTimeout is how long a node defers the replay to hear from the signers.
	decisionTimeout = 10 * time.Second
	// A node with a state takes a snapshot after prunedTimeout without progress if no signer claims the
	// history that it needs, and after contestedPrunedTimeout if some do.
	prunedTimeout          = 5 * time.Second
	contestedPrunedTimeout = time.Minute
	// probeCount is the number of signers asked until one has a useful snapshot. It keeps a stall of
	// finality, in which every node's head is old, from causing all-to-all traffic.
	probeCount = 2
	// minReplaySpeed is the ledger time per elapsed time below which a replay of pruned history counts as no progress.
	// Its only source can be Byzantine, and can then at most double the outage.
	minReplaySpeed = 2
)

// joinState is what decides between a replay and a snapshot.
type joinState struct {
	// isJoining is set from a start with an empty state until the node has caught up once.
	isJoining      bool
	undecidedSince time.Time
	headHeight     uint64
	advancedAt     time.Time // When headHeight last changed.
	// outrunAt is when the signers first attested a snapshot above headHeight, or zero.
	outrunAt time.Time
	warnedAt time.Time // When confirmSnapshot last logged that confirmations are missing.
	// slowSince is the advance since which an old head has stayed below minReplaySpeed, or zero. slowHeadTime is its ledger time then.
	slowSince, slowHeadTime time.Time
}

func (j *joinState) recordAdvance(height uint64, headTime time.Time) {
	j.headHeight, j.advancedAt, j.outrunAt = height, time.Now(), time.Time{}
	if j.slowSince.IsZero() || headTime.Sub(j.slowHeadTime) >= minReplaySpeed*time.Since(j.slowSince) {
		j.slowSince, j.slowHeadTime = time.Now(), headTime
	}
}

func (j *joinState) isSlowFor(duration time.Duration) bool {
	return !j.slowSince.IsZero() && time.Since(j.slowSince) >= duration
}

// GetActivity says why the node must not replay history now, or returns "".
func (s *Service) GetActivity() string {
	switch {
	case s.isDownloading.Load():
		return fmt.Sprintf("downloading a snapshot: %d of %d chunks", s.storedChunkCount.Load(), s.chunkCount.Load())
	case s.isUndecided.Load():
		return "asking the signers for a snapshot"
	}
	return ""
}

func (s *Service) isHeadOld() bool {
	return s.GetTime().Sub(s.Network.GetSlotTime(s.State.GetHead().Checkpoint.Slot)) >= minHeadAge
}

// isReplayLong reports whether a joining node prefers snapshot to the history up to it.
func (s *Service) isReplayLong(snapshot Descriptor) bool {
	head := s.State.GetHead()
	return s.join.isJoining && snapshot.Height > head.Height &&
		(snapshot.Checkpoint.LedgerSize-head.Checkpoint.LedgerSize > s.MaxReplayEntryCount || s.MaxReplayEntryCount == 0)
}

func (s *Service) hasUsefulOffer(offers map[protocol.MemberIndex]*Offer) bool {
	isStuck := time.Since(s.join.advancedAt) >= contestedPrunedTimeout
	for _, offer := range offers {
		if len(offer.Snapshots) == 0 {
			if offer.BaseHeight > s.join.headHeight && offer.Epoch > s.Network.GetPeerEpoch().Number { // That epoch may have removed this member.
				return true
			}
			continue
		}
		latest := offer.Snapshots[len(offer.Snapshots)-1]
		if offer.BaseHeight > s.join.headHeight || s.isReplayLong(latest) || (isStuck && latest.Height > s.join.headHeight) {
			return true
		}
	}
	return false
}

// joinIfBehind downloads a snapshot if the node needs one, and then returns ErrRestart.
func (s *Service) joinIfBehind(ctx context.Context) error {
	join := &s.join
	if head := s.State.GetHead(); head.Height != join.headHeight {
		join.recordAdvance(head.Height, s.Network.GetSlotTime(head.Checkpoint.Slot))
		s.unattestedWarning.Store(nil)
	}
	if time.Since(join.undecidedSince) > decisionTimeout {
		s.isUndecided.Store(false)
	}
	if !s.isHeadOld() {
		join.slowSince = time.Time{}
		if s.isUndecided.Store(false); !join.isJoining || join.headHeight == 0 {
			return nil
		}
		join.isJoining = false
		return s.Directory.removeFile(joiningFileName)
	}
	if !join.isJoining && time.Since(join.advancedAt) < prunedTimeout && !join.isSlowFor(contestedPrunedTimeout) {
		return nil
	}
	otherOffers := offersBySigner{}
	if !s.isUndecided.Load() {
		if offers := s.collectOffers(ctx, probeCount); !s.hasUsefulOffer(offers) {
			if len(offers) > 0 && time.Since(join.advancedAt) < prunedTimeout {
				return nil
			}
			otherOffers = s.requestOffers(ctx, sampleMembers(s.listLiveNonSigners(s.Network.GetPeerEpoch()), probeCount))
			if len(offers) == 0 { // The signers may have been replaced and stopped, and their successors cannot serve the blocks of that time.
				s.followEpochs(ctx, otherOffers)
				return s.conflicts.err
			}
			maps.DeleteFunc(otherOffers, func(_ protocol.MemberIndex, offer *Offer) bool { return !offer.isAheadOf(join.headHeight) })
			if len(otherOffers) == 0 {
				return nil
			}
			s.followEpochs(ctx, otherOffers)
		}
	}
	offers := s.collectLatestOffers(ctx)
	if s.conflicts.err != nil {
		return s.conflicts.err
	}
	removal, isRemoved := s.findOwnRemoval()
	if s.epochs.network.GetCurrentEpoch().Number < s.Network.GetPeerEpoch().Number && !isRemoved {
		return nil // Earlier signers may since have lost their keys.
	}
	attested := s.epochs.countOffers(offers, join.headHeight)
	if accepted, isAccepted := s.selectAcceptedSnapshot(attested); isAccepted {
		return s.joinFrom(ctx, accepted)
	}
	isStored := false
	if len(attested.attesters) == 0 && !isRemoved {
		maps.Copy(otherOffers, offers)
		attested, isStored = s.selectStoredSnapshot(ctx, attested, otherOffers)
	}
	s.updateUnattestedWarning(attested)
	if len(attested.attesters) == 0 {
		join.outrunAt = time.Time{}
	} else if join.outrunAt.IsZero() {
		join.outrunAt = time.Now()
	}
	if len(attested.attesters) > 0 && (isStored || s.isReplayLong(attested.snapshot) || s.isHistoryUnavailable(attested)) {
		if isRemoved && attested.snapshot.Checkpoint == removal { // No later epoch concerns this node.
			return s.joinUnlessReplayable(ctx, attested)
		}
		confirmed, isConfirmed := s.confirmSnapshot(ctx, offers, attested, join.headHeight)
		if !isConfirmed {
			return nil
		}
		return s.joinUnlessReplayable(ctx, confirmed)
	}
	if attested.validCount >= attested.threshold && !s.hasUsefulOffer(offers) {
		s.isUndecided.Store(false)
	}
	return nil
}

// isHistoryUnavailable does not rely on the signers' claims alone: one that was a subscriber has only filtered blocks of that time.
func (s *Service) isHistoryUnavailable(attested tally) bool {
	if attested.prunedCount >= attested.threshold && s.join.isSlowFor(contestedPrunedTimeout) {
		return true
	}
	timeout := contestedPrunedTimeout
	if attested.prunedCount == attested.validCount {
		timeout = prunedTimeout
	}
	isPruned := attested.prunedCount >= attested.threshold && time.Since(s.join.advancedAt) >= timeout
	return s.State.GetHead().Height == s.join.headHeight && (isPruned || time.Since(s.join.outrunAt) >= contestedPrunedTimeout)
}

func (s *Service) joinFrom(ctx context.Context, attested tally) error {
	s.Logger.Info("downloading a snapshot", "height", attested.snapshot.Height, "ledger_size", attested.snapshot.Checkpoint.LedgerSize, "attester_count", len(attested.attesters))
	s.isDownloading.Store(true)
	if err := s.downloadSnapshot(ctx, attested); err != nil {
		// A replay before the next attempt could take a snapshot, which would remove the downloaded chunks.
		s.join.undecidedSince = time.Now()
		s.isUndecided.Store(true)
		s.isDownloading.Store(false)
		return fmt.Errorf("download the snapshot at height %d: %w", attested.snapshot.Height, err)
	}
	return ErrRestart
}
