package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// A checkpoint's state hash reveals a wrong value when execution first writes it. Comparing manifests reveals one
// that nothing has used yet, as after a memory error or a restore from a false snapshot.
const (
	// comparisonInterval leaves the signers time to write the same snapshot.
	comparisonInterval = 15 * time.Second
	// comparisonProbeCount signers are asked, and all of them only if one disagrees.
	comparisonProbeCount = 8
)

// ErrStateDiverged reports that a majority of the signers has another state than this node at the same final block.
var ErrStateDiverged = errors.New("the state differs from that of the signers")

type comparisonState struct {
	confirmedHeight uint64
	attemptedAt     time.Time
}

func (s *Service) compareIfDue(ctx context.Context) error {
	// The head of a removed member is always old, and the signers attest to it only the snapshot of its removal.
	isAtRemoval := s.IsStateUnconfirmed() && s.isMemberRemovedIn(s.Network.GetCurrentEpoch())
	if (s.isHeadOld() && !isAtRemoval) || (time.Since(s.comparison.attemptedAt) < comparisonInterval && !s.IsStateUnconfirmed()) {
		return nil
	}
	if snapshots := s.GetSnapshots(); isAtRemoval && (len(snapshots) == 0 || snapshots[len(snapshots)-1].Height < s.State.GetHead().Height) {
		s.State.CaptureOwnRemoval()
	}
	s.comparison.attemptedAt = time.Now()
	return s.compareLatestSnapshot(ctx)
}

// compareLatestSnapshot returns an ErrStateDiverged if most signers attest another state at the latest snapshot.
// A third would not do: with Byzantine signers echoing it, one damaged signer could then stop every node.
func (s *Service) compareLatestSnapshot(ctx context.Context) error {
	snapshots := s.GetSnapshots()
	if len(snapshots) == 0 {
		return nil
	}
	own := snapshots[len(snapshots)-1]
	isDue := own.Height > s.comparison.confirmedHeight && own.Checkpoint.IsVersion2()
	if !isDue && !s.IsStateUnconfirmed() {
		return nil
	}
	s.epochs.addStoredTransitions(s.State, s.Network)
	offered := s.epochs.countOffers(s.collectOffers(ctx, comparisonProbeCount), own.Height)
	if len(offered.selectConflict(own).attesters) > 0 || s.IsStateUnconfirmed() {
		offered = s.epochs.countOffers(s.collectOffers(ctx, math.MaxInt), own.Height)
	}
	conflict := offered.selectConflict(own)
	if 2*len(conflict.attesters) > len(s.epochs.network.GetCurrentEpoch().Signers) {
		return s.describeConflict(ctx, own, conflict)
	}
	if len(offered.attestations[own]) > len(conflict.attesters) {
		s.comparison.confirmedHeight = own.Height
		s.metrics.confirmedHeight.Set(float64(own.Height))
	}
	return s.confirmState(offered.attestations[own], offered.threshold)
}

// selectConflict returns t with the most attested snapshot that has the height of own and differs from it.
func (t tally) selectConflict(own Descriptor) tally {
	t.snapshot, t.attesters = Descriptor{}, nil
	for descriptor, signers := range t.attestations {
		if descriptor.Height == own.Height && descriptor != own && len(signers) > len(t.attesters) {
			t.snapshot, t.attesters = descriptor, signers
		}
	}
	return t
}

// describeConflict fetches the attested manifest to tell a wrong state from wrong snapshot files.
func (s *Service) describeConflict(ctx context.Context, own Descriptor, conflict tally) error {
	expected, expectedErr := s.newDownload(conflict).fetchManifest(ctx, conflict.snapshot)
	actual, actualErr := s.Directory.readManifest(own)
	if err := errors.Join(expectedErr, actualErr); err != nil {
		return fmt.Errorf("compare the snapshot at height %d: %w", own.Height, err)
	}
	detail := fmt.Sprintf("the manifest at height %d is %s, but %d signers attest %s", own.Height, own.Manifest, len(conflict.attesters), conflict.snapshot.Manifest)
	if bytes.Equal(actual.summary, expected.summary) && slices.Equal(actual.accounts, expected.accounts) && slices.Equal(actual.keyedState, expected.keyedState) {
		s.comparison.confirmedHeight = own.Height
		return errors.Join(fmt.Errorf("%s, which has the same state but other IDs or block records", detail), s.confirmState(conflict.attesters, conflict.threshold))
	}
	return fmt.Errorf("%w: %s; keep the data directory for analysis, and restore a backup or start with an empty state", ErrStateDiverged, detail)
}
