package statestore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// ErrNeedsReopen reports that FillGap has replaced stored entries, which takes effect at the next Open.
var ErrNeedsReopen = memberhistory.ErrNeedsRepair

// repairHistory calls memberhistory.RepairLog. The savepoint's gaps may be outdated, but include every current one.
func (s *repairer) repairHistory(config memberhistory.Config) error {
	savepoint, err := peekSavepoint(s.config.FS, s.config.Directory)
	if err != nil {
		return err
	}
	var gaps []memberhistory.Range
	for _, gap := range savepoint.coverage.Gaps {
		gaps = append(gaps, memberhistory.Range{FirstPosition: gap.FirstPosition, EndPosition: gap.EndPosition})
	}
	return memberhistory.RepairLog(config, gaps, savepoint.coverage.snapshotHeight)
}

// checkOldestChainBlock returns ErrCorrupt if the chain log or the block log lacks the start of the history that the
// coverage states. The logs themselves cannot tell a lost first segment from a pruned one.
func (s *repairer) checkOldestChainBlock() error {
	oldest, head := s.GetCoverage(), s.GetHead()
	if len(oldest.earlierRanges) > 0 {
		oldest, head = oldest.earlierRanges[0].Coverage, oldest.earlierRanges[0].head
	}
	if head.Height == oldest.BaseHeight {
		return nil
	}
	entry, err := s.readHeightEntry(oldest.BaseHeight + 1)
	if err != nil {
		return err
	}
	if err := s.log.CheckSegmentIsHeld(entry.location.Segment); err != nil {
		return err
	}
	record, err := s.readChainRecordAt(entry.location)
	if err != nil {
		return err
	}
	for _, hash := range record.Blocks {
		if _, err := s.config.Blocks.ReadBlock(hash); err != nil {
			return fmt.Errorf("height %d is not pruned: %w", oldest.BaseHeight+1, err)
		}
	}
	return nil
}

// MarkPrunedHistoryUnverified makes a gap of each range of which the store holds only the member's entries.
// VerifyContent proves those entries, but not that none is missing. They stay, and the backfill compares them with
// the ledger. Look-ups no longer use the ID index for those ranges. The caller must then close the store.
func (s *repairer) MarkPrunedHistoryUnverified() error {
	coverage := s.GetCoverage()
	var gaps []Gap
	next := Gap{FirstSlot: 1}
	for _, held := range append(slices.Clone(coverage.earlierRanges), earlierRange{Coverage: coverage, head: s.GetHead()}) {
		if next.EndPosition, next.EndSlot = held.FirstPosition, held.BaseSlot+1; next.FirstPosition < next.EndPosition {
			gaps = append(gaps, next)
		}
		next = Gap{FirstPosition: held.head.Checkpoint.LedgerSize, FirstSlot: held.head.Checkpoint.Slot + 1}
	}
	if len(gaps) == 0 {
		return nil
	}
	s.background.Wait() // Only one savepoint can be written at a time.
	s.updateCoverage(func(next *Coverage) { next.Gaps, next.filledRanges = gaps, nil })
	return errors.Join(s.removeGapBalances(nil), s.markPrunedIDsUnverified(), s.writeSavepoint(s.head.Load()), s.history.ResetBackfill())
}
