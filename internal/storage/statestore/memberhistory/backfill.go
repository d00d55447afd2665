package memberhistory

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// SkipGap durably extends the history to endPosition with a record of its own, so that no record with entries
// spans the gap.
func (h *History) SkipGap(endPosition uint64) error {
	if err := h.addItems(nil, endPosition); err != nil {
		return err
	}
	return h.Sync()
}

// Backfill durably adds the member's part of entries, which include all that it has in covered. That range ends
// where a gap does. readBalance returns the balance of an account after it. A crash leaves a suffix of it.
//
// After ResetBackfill, the history may have entries in that range. If those differ, it returns ErrNeedsRepair.
func (h *History) Backfill(covered Range, entries []ledger.Entry, readBalance func(account []byte) (RunningBalance, error)) error {
	items, err := h.buildItems(slices.Values(entries), map[string]*RunningBalance{}, readBalance)
	if err != nil {
		return err
	}
	storedItems, isOverlapped, err := h.readOverlap(covered)
	if err != nil {
		return err
	}
	if slices.EqualFunc(items, storedItems, func(left, right item) bool { return bytes.Equal(left.appendTo(nil), right.appendTo(nil)) }) {
		items = nil // The record then only marks the progress.
	} else if isOverlapped {
		return h.supersedeEntries(splitRecords(items, covered))
	}
	for _, next := range slices.Backward(splitRecords(items, covered)) {
		references := h.config.References.listRecordKeys(next)
		h.writeMutex.Lock()
		err := h.appendRecordLocked(next, references, backfillRecordType)
		h.writeMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return h.log.Sync()
}

// readOverlap returns the stored items in covered, and whether the range of a record with entries overlaps it.
func (h *History) readOverlap(covered Range) (items []item, isOverlapped bool, _ error) {
	for stored, err := range h.iterateRecords([]uint64{h.hashPrefix(entryKeyPrefix)}, Page{From: covered.FirstPosition, End: covered.EndPosition}) {
		if err != nil {
			return nil, false, err
		}
		isOverlapped = isOverlapped || stored.FirstPosition < covered.EndPosition
		items = append(items, slices.DeleteFunc(stored.items, func(candidate item) bool { return !covered.hasPosition(candidate.Position) })...)
	}
	return items, isOverlapped, nil
}

// supersedeEntries logs records without indexing them, so that reads see no overlap before RepairLog removes it.
func (h *History) supersedeEntries(records []*record) error {
	if err := requestRepair(h.config); err != nil {
		return err
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	for _, next := range slices.Backward(records) {
		if _, err := h.logRecordLocked(next, backfillRecordType); err != nil {
			return err
		}
	}
	return cmp.Or(h.log.Sync(), ErrNeedsRepair)
}
