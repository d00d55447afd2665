package statestore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// importedPageEntryCount is the number of positions whose own entries FillGapsFrom holds in memory.
const importedPageEntryCount = 1 << 16

// FillGapsFrom fills the parts of the gaps in which source has the member's entries, latest entries first. source is a
// trusted, disposable store of the same member and ledger. Nothing else may use either. It can return ErrNeedsReopen.
// It also replaces disputed slots by those of source.
func (s *repairer) FillGapsFrom(ctx context.Context, source *Store) error {
	if err := errors.Join(s.confirmSlotsFrom(source), s.splitGapsForImport(source)); err != nil {
		return err
	}
	if _, isHeld := s.findImportableRange(source); !isHeld {
		return nil
	}
	// The archive comes first, so that every entry of the member history has its proof after a crash.
	if _, err := source.archiveAll(ctx.Err); err != nil {
		return err
	}
	for _, prefix := range []byte{merkleKeyPrefix, certificateKeyPrefix, slotKeyPrefix} {
		if err := s.archive.importKeys(&source.archive, prefix); err != nil {
			return err
		}
	}
	for covered, isHeld := s.findImportableRange(source); isHeld; covered, isHeld = s.findImportableRange(source) {
		entries, err := source.history.ReadEntries(covered.FirstPosition, covered.EndPosition, importedPageEntryCount)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		isDisputed, err := s.importDisputedRanges(source, entries)
		if err != nil {
			return err
		}
		if len(entries) > 0 && !isDisputed { // A false slot must not make the earlier pages invalid.
			covered.FirstSlot = entries[0].Slot
		}
		if err := s.addGapEntries(covered, entries, func(account []byte) (memberhistory.RunningBalance, error) {
			balances := balanceReader{source.memberReader, account, source.GetCoverage().Gaps}
			balance, err := s.readBalanceBefore(account, covered.EndPosition)
			if errors.Is(err, ErrUnknownBalance) || balance.BasePosition != 0 {
				if imported, err := balances.deriveFromEarlierHistory(covered.EndPosition, balances.resolveLine); !errors.Is(err, ErrUnknownBalance) {
					return memberhistory.RunningBalance{Balance: imported}, err
				}
			}
			return balance, err
		}); err != nil {
			return err
		}
	}
	return nil
}

// confirmSlotsFrom shortens each disputed range as far as source has its slots and does not dispute them.
func (s *repairer) confirmSlotsFrom(source *Store) error {
	for _, disputed := range s.GetDisputedRanges() {
		for covered, isHeld := findCoveredGapEnd(source, disputed); isHeld; covered, isHeld = findCoveredGapEnd(source, disputed) {
			entries, err := source.history.ReadEntries(covered.FirstPosition, covered.EndPosition, importedPageEntryCount)
			if err == nil {
				disputed, err = s.ConfirmSlots(disputed, covered.FirstPosition, slices.DeleteFunc(entries, source.isDisputed))
			}
			if errors.Is(err, ErrInvalidConfirmation) {
				break
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// splitGapsForImport divides each gap in which a range that source holds ends, because a gap shrinks only from its end.
// It stores the result first: shortenGaps would take an undivided gap with a filled start for closed.
func (s *repairer) splitGapsForImport(source *Store) error {
	head, gaps := source.GetHead().Checkpoint, slices.Clone(s.GetCoverage().Gaps)
	for _, missing := range append(slices.Clone(source.GetCoverage().Gaps), Gap{FirstPosition: head.LedgerSize, FirstSlot: head.Slot + 1}) {
		index := slices.IndexFunc(gaps, func(gap Gap) bool {
			return gap.FirstPosition < missing.FirstPosition && missing.FirstPosition < gap.EndPosition
		})
		if index < 0 {
			continue
		}
		lower, upper := gaps[index], gaps[index]
		lower.EndPosition, lower.EndSlot = missing.FirstPosition, missing.FirstSlot
		upper.FirstPosition, upper.FirstSlot = missing.FirstPosition, missing.FirstSlot
		if _, isHeld := findCoveredGapEnd(source, lower); isHeld {
			gaps = slices.Replace(gaps, index, index+1, lower, upper)
		}
	}
	if len(gaps) == len(s.GetCoverage().Gaps) {
		return nil
	}
	s.background.Wait() // A savepoint in progress has the undivided gaps.
	s.updateCoverage(func(next *Coverage) { next.Gaps = gaps })
	return s.writeSavepoint(s.head.Load())
}

// importDisputedRanges durably marks the disputed ranges of source that hold one of entries, and reports whether any does.
func (s *repairer) importDisputedRanges(source *Store, entries []ledger.Entry) (isDisputed bool, _ error) {
	for _, disputed := range source.GetDisputedRanges() {
		if !slices.ContainsFunc(entries, func(entry ledger.Entry) bool {
			return disputed.FirstPosition <= entry.Position && entry.Position < disputed.EndPosition
		}) {
			continue
		}
		if err := s.addDisputedRange(disputed, entries); err != nil {
			return false, err
		}
		isDisputed = true
	}
	return isDisputed, nil
}

// findImportableRange returns the latest end of a gap that source covers.
func (s *repairer) findImportableRange(source *Store) (covered memberhistory.Range, isHeld bool) {
	for _, gap := range slices.Backward(s.GetCoverage().Gaps) {
		if covered, isHeld = findCoveredGapEnd(source, gap); isHeld {
			return covered, true
		}
	}
	return covered, false
}

// findCoveredGapEnd returns the end of gap, with an upper bound of its first slot, if source covers it.
func findCoveredGapEnd(source *Store, gap Gap) (covered memberhistory.Range, isHeld bool) {
	end := gap.EndPosition
	covered = memberhistory.Range{FirstPosition: end - min(end-gap.FirstPosition, importedPageEntryCount), EndPosition: end, FirstSlot: gap.EndSlot - 1}
	for _, missing := range source.GetCoverage().Gaps {
		if missing.FirstPosition < end {
			covered.FirstPosition = max(covered.FirstPosition, missing.EndPosition)
		}
	}
	return covered, covered.FirstPosition < end && end <= source.GetHead().Checkpoint.LedgerSize
}

// importKeys durably copies the keys of source with prefix. They are facts of one ledger, so equal keys have equal
// values, except that a slot which a gap divides has a later position.
func (a *archive) importKeys(source *archive, prefix byte) error {
	return source.useDatabase(func(sourceDatabase *pebbledb.DB) error {
		iterator, err := sourceDatabase.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid() && err == nil; {
			err = a.useDatabase(func(database *pebbledb.DB) error { return a.importBatch(database, iterator) })
		}
		return errors.Join(err, iterator.Close())
	})
}

func (a *archive) importBatch(database *pebbledb.DB, iterator *pebbledb.Iterator) (err error) {
	batch := database.NewBatch()
	defer batch.Close()
	for ; iterator.Valid() && batch.Len() < maxStepBatchBytes && err == nil; iterator.Next() {
		key, value := bytes.Clone(iterator.Key()), iterator.Value()
		storedPosition, isStored := uint64(0), false
		if key[0] == slotKeyPrefix {
			// Outside the gaps, a disputed slot of the source must not enter the index.
			position := readPosition(codec.NewReader(value))
			if !slices.ContainsFunc(a.store.GetCoverage().Gaps, func(gap Gap) bool { return gap.FirstPosition <= position && position < gap.EndPosition }) {
				continue
			}
			storedPosition, isStored, err = readFirstValue(a, key, nil, readPosition)
		}
		if !isStored || readPosition(codec.NewReader(value)) < storedPosition {
			err = errors.Join(err, batch.Set(key, value, nil))
		}
	}
	if err != nil {
		return err
	}
	return a.commitBatch(batch)
}
