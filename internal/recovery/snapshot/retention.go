package snapshot

import (
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A pruning step stores a certificate, so it covers maxStepDuration or 1 / minStepCount of the retention.
const (
	maxStepDuration = time.Minute
	minStepCount    = 8
)

// GetMinRetention returns the shortest retention period: the past that the DAG itself keeps.
func GetMinRetention(timing protocol.Timing) time.Duration {
	const farSlot = protocol.Slot(1 << 40)
	return time.Duration(farSlot-getRetentionSlot(timing, farSlot)) * time.Duration(timing.SlotMs) * time.Millisecond
}

// getRetentionSlot returns the lowest slot whose blocks the DAG needs to continue from finalSlot.
func getRetentionSlot(timing protocol.Timing, finalSlot protocol.Slot) protocol.Slot {
	return dag.Config{MergeDepthSlots: timing.CountSlots(timing.MergeDepthMs)}.GetRetentionSlot(finalSlot)
}

// GetPruningError returns why the latest attempt to prune failed, or nil.
func (s *Service) GetPruningError() error {
	if err := s.pruningError.Load(); err != nil {
		return *err
	}
	return nil
}

// pruneAttestedHistory is pruneHistory, except that a signer waits until a quorum has attested one of its snapshots.
func (s *Service) pruneAttestedHistory(ctx context.Context) error {
	snapshots, isSigner := s.GetSnapshots(), s.Network.GetCurrentEpoch().IsSigner(s.Self)
	var err error
	if !isSigner || len(snapshots) == 0 || s.attestedHeight >= snapshots[0].Height || s.snapshotError != nil {
		err = s.pruneHistory(ctx)
	} else {
		s.pruningError.Store(nil)
	}
	if state := &s.attestations; isSigner && s.Retention > 0 && !state.isComplete && state.interval == maxAttestationInterval && s.GetPruningError() == nil {
		s.pruningError.Store(new(fmt.Errorf("fewer than a quorum of the signers attest the snapshot at height %d: ask their operators for their status", state.snapshot.Height)))
	}
	return err
}

// pruneHistory prunes at the pace of background work. It stops early for a waiting capture.
func (s *Service) pruneHistory(ctx context.Context) error {
	err := s.PruneWhile(func() bool { return len(s.State.GetCaptures()) == 0 }, newPacer(ctx))
	cause := err
	if cause == nil && s.Retention > 0 && s.snapshotError != nil {
		cause = fmt.Errorf("pruning needs a later snapshot, which failed: %w", s.snapshotError)
	}
	s.pruningError.Store(&cause)
	return err
}

// PruneBeforeCommits is PruneWhile for a store without a commit since Open. It writes the savepoint that pruning needs.
func (s *Service) PruneBeforeCommits(isNeeded func() bool, yield func() error) error {
	if err := s.PruneWhile(isNeeded, yield); err != nil || !isNeeded() {
		return err
	}
	if err := s.State.WriteRequestedSavepoint(); err != nil {
		return err
	}
	return s.PruneWhile(isNeeded, yield)
}

// PruneWhile deletes what is older than both the retention period and the oldest snapshot, from which
// a peer may have to continue. The period must have passed by the ledger time and by the node's clocks.
// It checks isNeeded before each step. It must not overlap with Run.
func (s *Service) PruneWhile(isNeeded func() bool, yield func() error) (err error) {
	snapshots, timing := s.GetSnapshots(), s.Network.Timing
	if s.Retention == 0 || len(snapshots) == 0 {
		return nil
	}
	currentSlot := min(s.State.GetHead().Checkpoint.Slot, s.Network.GetSlotAt(s.GetEarliestTime()))
	snapshotSlot := snapshots[0].Checkpoint.Slot
	lastSlot := min(currentSlot-min(currentSlot, timing.CountSlots(s.Retention.Milliseconds())), snapshotSlot)
	stepSlots := timing.CountSlots(min(maxStepDuration, s.Retention/minStepCount).Milliseconds())
	for hasPruned := true; hasPruned && err == nil && isNeeded(); {
		baseSlot := s.State.GetCoverage().GetOldestBaseSlot()
		// A chain block merges blocks down to one merge depth below its selected parent.
		firstBlockSlot := min(baseSlot-min(baseSlot, timing.CountSlots(timing.MergeDepthMs)), getRetentionSlot(timing, snapshotSlot))
		if hasPruned, err = s.Blocks.Prune(firstBlockSlot, yield); !hasPruned && err == nil && lastSlot >= baseSlot+stepSlots {
			hasPruned, err = s.State.Prune(lastSlot, yield)
		}
	}
	return err
}
