package statestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// An entry of the member in a gap is staged once it is proven. No listing has it until the count shows that none is
// missing. A look-up finds it, if it is an applied or accepted transfer of the member, because no other entry can change that outcome.

// MemberPage is entries of one member in ascending order, with the Merkle nodes that cover every other position of one
// ledger size. It proves that the entries exist, but not that the member has no others.
type MemberPage struct {
	Entries []ledger.Entry
	// Hashes are the roots of the subtrees around and between the entries, from left to right.
	Hashes []protocol.Hash
}

// ListProofNodes returns, without hashes, the nodes of MemberPage.Hashes. Every position is below ledgerSize.
func ListProofNodes(entries []ledger.Entry, ledgerSize uint64) (nodes []ledger.MerkleNode) {
	var first uint64
	for _, entry := range entries {
		nodes, first = append(nodes, ListSubtrees(first, entry.Position)...), entry.Position+1
	}
	return append(nodes, ListSubtrees(first, ledgerSize)...)
}

// StageEntries verifies page, whose entries must be in the part of a gap that bounds names, and stores them with their proofs.
// It returns how many were new. The caller has authenticated certificate. Only the goroutine of FillGap may call it.
func (s *repairer) StageEntries(page MemberPage, bounds Gap, certificate *protocol.Certificate) (addedCount int64, _ error) {
	if err := s.checkOwnEntries(page.Entries, bounds); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidPage, err)
	}
	nodes := ListProofNodes(page.Entries, certificate.Checkpoint.LedgerSize)
	if len(page.Hashes) != len(nodes) {
		return 0, fmt.Errorf("%w: it has %d hashes, expected %d", ErrInvalidPage, len(page.Hashes), len(nodes))
	}
	previousCount, err := s.CountStagedEntries(bounds.FirstPosition, bounds.EndPosition)
	if err != nil {
		return 0, err
	}
	// A power loss takes the entries together with their proofs, and costs only their download.
	if err := s.archive.writeBatch(pebble.NoSync, func(batch *pebbledb.Batch) error {
		writer, remaining := newArchiveWriter(batch, s.config.Self, s.GetLogFormat(), &Coverage{}), page.Entries
		writer.omitsSlots = true // A later page can have an earlier entry of the same slot.
		for index, node := range nodes {
			precedingCount := countEntriesBefore(remaining, node.Index<<node.Level)
			writer.addEntries(remaining[:precedingCount])
			node.Hash, remaining = page.Hashes[index], remaining[precedingCount:]
			writer.appendSubtree(subtree{MerkleNode: node})
		}
		writer.addEntries(remaining)
		for _, entry := range page.Entries {
			writer.setValue(getNumberKey(stagedKeyPrefix, entry.Position), memberhistory.AppendEntry(entry, nil))
			if s.mayBeOwnPayment(entry) {
				writer.setValue(getStagedPaymentKey(entry.Operation.GetKey()), codec.AppendUint(nil, entry.Position))
			}
		}
		if err := writer.checkRoot(certificate.Checkpoint); err != nil {
			return err
		}
		return writer.addCertificate(certificate)
	}); err != nil {
		return 0, err
	}
	if err := s.indexDecisions(slices.Values(page.Entries), pebble.NoSync); err != nil {
		return 0, err
	}
	count, err := s.CountStagedEntries(bounds.FirstPosition, bounds.EndPosition)
	return int64(count - previousCount), err
}

func (s *finalState) mayBeOwnPayment(entry ledger.Entry) bool {
	return entry.Operation.Member == s.config.Self && entry.Operation.Kind == protocol.KindTransfer &&
		(entry.Outcome == protocol.OutcomeApplied || entry.Outcome == protocol.OutcomeReserved)
}

func getStagedPaymentKey(key protocol.OperationKey) []byte {
	return append([]byte{stagedPaymentKeyPrefix}, key.ID[:]...)
}

// findStagedPayment returns the staged entry at position, if it is an applied or accepted transfer of the member, or such an acceptance.
func (s *ledgerReader) findStagedPayment(position uint64) (entry ledger.Entry, isFound bool, err error) {
	if len(s.GetCoverage().Gaps) == 0 {
		return entry, false, nil
	}
	err = s.archive.scanNumberKeys(stagedKeyPrefix, position, position+1, func(_, value []byte) (err error) {
		entry, err = codec.Decode(bytes.Clone(value), memberhistory.ReadEntry)
		isAcceptance := err == nil && entry.Operation.Kind == protocol.KindAcceptance && entry.Outcome == protocol.OutcomeApplied
		isFound = isAcceptance || (err == nil && s.mayBeOwnPayment(entry))
		return err
	})
	if !isFound || entry.Outcome != protocol.OutcomeReserved {
		return entry, isFound, err
	}
	// After a release, the gap may have a later use of the ID.
	reservation, err := s.FindDecision(entry.Operation, position)
	if IsPruned(err) {
		return entry, false, nil
	}
	return entry, reservation.Decision != nil && reservation.Decision.Operation.Kind == protocol.KindAcceptance, err
}

// findStagedPaymentByKey is findStagedPayment for the entry with key.
func (s *ledgerReader) findStagedPaymentByKey(key protocol.OperationKey) (entry ledger.Entry, isFound bool, err error) {
	if key.Member != s.config.Self {
		return entry, false, nil
	}
	position, isFound, err := readFirstValue(&s.archive, getStagedPaymentKey(key), nil, readPosition)
	if !isFound || err != nil {
		return entry, false, err
	}
	entry, isFound, err = s.findStagedPayment(position)
	return entry, isFound && entry.Operation.GetKey() == key, err
}

func countEntriesBefore(entries []ledger.Entry, position uint64) (count int) {
	for count < len(entries) && entries[count].Position < position {
		count++
	}
	return count
}

func (s *repairer) checkOwnEntries(entries []ledger.Entry, bounds Gap) error {
	for _, entry := range entries {
		if entry.Position < bounds.FirstPosition || entry.Position >= bounds.EndPosition {
			return fmt.Errorf("an entry has position %d, expected one from %d to %d", entry.Position, bounds.FirstPosition, bounds.EndPosition-1)
		}
		if !memberhistory.IsParty(s.config.Self, entry.Operation) {
			return fmt.Errorf("member %d is no party to the entry at position %d", s.config.Self, entry.Position)
		}
		if err := memberhistory.CheckEnvelope(s.config.Self, entry); err != nil {
			return err
		}
		bounds.FirstPosition = entry.Position + 1
	}
	return nil
}

// CountStagedEntries returns the number of staged entries in [first, end).
func (s *repairer) CountStagedEntries(first, end uint64) (count uint64, _ error) {
	err := s.archive.scanNumberKeys(stagedKeyPrefix, first, end, func(_, _ []byte) error {
		count++
		return nil
	})
	return count, err
}

// AdoptStagedEntries durably closes the gaps of group with their staged entries, latest first. It does nothing unless those
// are complete. It can return ErrNeedsReopen. Only the goroutine of FillGap may call it.
func (s *repairer) AdoptStagedEntries(ctx context.Context, group CountedGaps) error {
	if group.MissingCount != 0 {
		return nil
	}
	for _, gap := range slices.Backward(group.Gaps) {
		for end := gap.EndPosition; end > gap.FirstPosition; {
			entries, isFirstPage, err := s.readLastStagedEntries(gap.FirstPosition, end)
			if err != nil || ctx.Err() != nil {
				return err
			}
			// The log root covers the slots, and the gap's first slot is an upper bound of those before it.
			covered := memberhistory.Range{FirstPosition: gap.FirstPosition, EndPosition: end, FirstSlot: gap.FirstSlot - 1}
			if !isFirstPage {
				covered.FirstPosition, covered.FirstSlot = entries[0].Position, entries[0].Slot
			}
			if err := s.adoptPage(covered, entries); err != nil {
				return err
			}
			end = covered.FirstPosition
		}
	}
	return nil
}

func (s *repairer) adoptPage(covered memberhistory.Range, entries []ledger.Entry) error {
	// This makes the proofs durable too, so that every entry of the member history has one after a crash.
	if err := s.archive.writeBatch(pebble.Sync, func(batch *pebbledb.Batch) (err error) {
		for _, entry := range slices.Backward(entries) {
			err = errors.Join(err, batch.Set(getNumberKey(slotKeyPrefix, uint64(entry.Slot)), codec.AppendUint(nil, entry.Position), nil))
		}
		return err
	}); err != nil {
		return err
	}
	if err := s.addGapEntries(covered, entries, func(account []byte) (memberhistory.RunningBalance, error) {
		return s.readBalanceBefore(account, covered.EndPosition)
	}); err != nil {
		return err
	}
	return s.DiscardStagedEntries(covered.FirstPosition, covered.EndPosition)
}

// readLastStagedEntries returns the last page of the staged entries in [first, end), and whether it has all of them.
func (s *repairer) readLastStagedEntries(first, end uint64) (entries []ledger.Entry, isFirstPage bool, _ error) {
	err := s.archive.useIterator(getNumberKey(stagedKeyPrefix, first), getNumberKey(stagedKeyPrefix, end), func(iterator *pebbledb.Iterator) error {
		sizeBytes := 0
		for iterator.Last(); iterator.Valid() && sizeBytes <= s.limits.adoptedPageSizeBytes; iterator.Prev() {
			entry, err := codec.Decode(bytes.Clone(iterator.Value()), memberhistory.ReadEntry)
			if err != nil {
				return fmt.Errorf("%w: a staged entry in %s: %w", ErrCorrupt, s.getPath(archiveDirectory), err)
			}
			entries, sizeBytes = append(entries, entry), sizeBytes+len(iterator.Value())
		}
		isFirstPage = !iterator.Valid()
		return nil
	})
	slices.Reverse(entries)
	return entries, isFirstPage, err
}

// DiscardStagedEntries frees the staged entries in [first, end).
func (s *repairer) DiscardStagedEntries(first, end uint64) error {
	return s.archive.writeBatch(pebble.NoSync, func(batch *pebbledb.Batch) error {
		err := batch.DeleteRange(getNumberKey(stagedKeyPrefix, first), getNumberKey(stagedKeyPrefix, end), nil)
		if len(s.GetCoverage().Gaps) == 0 {
			err = errors.Join(err, batch.DeleteRange([]byte{stagedPaymentKeyPrefix}, []byte{stagedPaymentKeyPrefix + 1}, nil))
		}
		return err
	})
}
