package statestore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// ErrInvalidPage reports a ProvenPage that fails verification. The store is then unchanged.
var ErrInvalidPage = errors.New("invalid page")

// ProvenPage is consecutive entries of all members, with the Merkle nodes that cover every other position
// of one ledger size. Together they give that ledger's root, so no entry can be altered or omitted.
type ProvenPage struct {
	Entries []ledger.Entry
	// Hashes are the roots of the subtrees before the entries and then of those after them, from left to right.
	Hashes []protocol.Hash
}

// ListSubtrees returns, without hashes, the fewest perfect subtrees that cover the positions [first, end).
func ListSubtrees(first, end uint64) (nodes []ledger.MerkleNode) {
	for first < end {
		level := min(bits.TrailingZeros64(first), bits.Len64(end-first)-1)
		nodes = append(nodes, ledger.MerkleNode{Level: uint8(level), Index: first >> level})
		first += 1 << level
	}
	return nodes
}

// HashSlots returns a digest of the slots of consecutive entries. The Merkle log does not cover slots.
func HashSlots(entries []ledger.Entry) protocol.Hash {
	var encoded []byte
	for index, entry := range entries {
		if index == len(entries)-1 || entries[index+1].Slot != entry.Slot {
			encoded = appendUints(encoded, uint64(entry.Slot), entry.Position+1)
		}
	}
	return sha256.Sum256(encoded)
}

// FillGap verifies page, which must end where a gap does, and durably adds the member's entries in it
// with their balances and proofs. certificate is that of a head of this store, and page is proven in its
// ledger. The caller vouches for the entries' slots. One goroutine may call it.
func (s *repairer) FillGap(page ProvenPage, certificate *protocol.Certificate) error {
	return s.FillGapWithLostEnvelopes(page, certificate, nil)
}

// FillGapWithLostEnvelopes is FillGap, but also takes each own entry without its envelope for which isLost, unless nil, holds.
func (s *repairer) FillGapWithLostEnvelopes(page ProvenPage, certificate *protocol.Certificate, isLost func(ledger.Entry) bool) error {
	return s.fillGap(page, certificate, isLost, func(Gap) (protocol.Slot, bool) { return page.Entries[0].Slot, false })
}

// completeEnvelopes gives the own entries of page the envelopes that are staged. It returns ErrInvalidPage if another is missing and not lost.
func (s *repairer) completeEnvelopes(page ProvenPage, isLost func(ledger.Entry) bool) error {
	for index, entry := range page.Entries {
		missingErr := memberhistory.CheckEnvelope(s.config.Self, entry)
		if missingErr == nil {
			continue
		}
		staged, _, err := s.readLastStagedEntries(entry.Position, entry.Position+1)
		switch {
		case err != nil:
			return err
		case len(staged) > 0:
			page.Entries[index] = staged[0]
		case isLost == nil || !isLost(entry):
			return fmt.Errorf("%w: %w", ErrInvalidPage, missingErr)
		}
	}
	return nil
}

// fillGap takes from boundSlots an upper bound of the page's first slot, and whether its slots are disputed.
func (s *repairer) fillGap(page ProvenPage, certificate *protocol.Certificate, isLost func(ledger.Entry) bool, boundSlots func(Gap) (protocol.Slot, bool)) error {
	gap, err := findEndedGap(page.Entries, s.GetCoverage().Gaps)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPage, err)
	}
	if err := s.completeEnvelopes(page, isLost); err != nil {
		return err
	}
	// The archive comes first, so that every entry of the member history has its proof after a crash.
	if err := s.archive.useDatabase(func(database *pebbledb.DB) error { return s.archivePage(database, page, certificate, false) }); err != nil {
		return err
	}
	first := page.Entries[0].Position
	end := first + uint64(len(page.Entries))
	for _, proposal := range s.GetHead().Governance.Proposals {
		if proposal.Position < first || proposal.Position >= end {
			continue
		}
		if err := s.writeProposalPayload(proposal.Hash, page.Entries[proposal.Position-first].Operation.Payload); err != nil {
			return err
		}
	}
	maxFirstSlot, isDisputed := boundSlots(gap) // A false slot must not make the earlier pages invalid.
	if isDisputed {
		if err := s.addDisputedRange(gap, page.Entries); err != nil {
			return err
		}
	}
	return s.addGapEntries(memberhistory.Range{FirstPosition: first, EndPosition: end, FirstSlot: maxFirstSlot}, page.Entries,
		func(account []byte) (memberhistory.RunningBalance, error) { return s.readBalanceBefore(account, end) })
}

// addGapEntries shortens a gap by covered. entries include all of the member's in it, and their proofs are archived.
// readBalance returns the balance of an account after covered.
func (s *repairer) addGapEntries(covered memberhistory.Range, entries []ledger.Entry, readBalance func(account []byte) (memberhistory.RunningBalance, error)) error {
	if err := s.indexDecisions(slices.Values(entries), pebble.Sync); err != nil {
		return err
	}
	if err := s.history.Backfill(covered, entries, readBalance); err != nil {
		return err
	}
	return s.shortenGaps()
}

// findEndedGap returns the gap of which entries are the last.
func findEndedGap(entries []ledger.Entry, gaps []Gap) (Gap, error) {
	gapIndex := slices.IndexFunc(gaps, func(gap Gap) bool { return len(entries) > 0 && gap.EndPosition-1 == entries[len(entries)-1].Position })
	if gapIndex < 0 {
		return Gap{}, fmt.Errorf("its %d entries end none of the gaps %+v", len(entries), gaps)
	}
	gap := gaps[gapIndex]
	minSlot := gap.FirstSlot
	for index, entry := range entries {
		isInGap := gap.FirstPosition <= entry.Position && entry.Position < gap.EndPosition && minSlot <= entry.Slot && entry.Slot < gap.EndSlot
		if !isInGap || gap.EndPosition-entry.Position != uint64(len(entries)-index) {
			return gap, fmt.Errorf("entry %d of %d has position %d and slot %d, expected ordered entries that end the gap %+v", index, len(entries), entry.Position, entry.Slot, gap)
		}
		minSlot = entry.Slot
	}
	return gap, nil
}

// archivePage rebuilds the root of certificate from page, and archives the audit paths of the own entries.
func (s *repairer) archivePage(database *pebbledb.DB, page ProvenPage, certificate *protocol.Certificate, omitsSlots bool) error {
	first, checkpoint := page.Entries[0].Position, certificate.Checkpoint
	before, after := ListSubtrees(0, first), ListSubtrees(first+uint64(len(page.Entries)), checkpoint.LedgerSize)
	if len(page.Hashes) != len(before)+len(after) {
		return fmt.Errorf("%w: it has %d hashes, expected %d", ErrInvalidPage, len(page.Hashes), len(before)+len(after))
	}
	writer := newArchiveWriter(database.NewBatch(), s.config.Self, s.GetLogFormat(), &Coverage{FirstPosition: first, frontier: page.Hashes[:len(before)]})
	defer writer.batch.Close()
	writer.omitsSlots = omitsSlots
	writer.addEntries(page.Entries)
	for index, node := range after {
		node.Hash = page.Hashes[len(before)+index]
		writer.appendSubtree(subtree{MerkleNode: node})
	}
	if err := writer.checkRoot(checkpoint); err != nil {
		return err
	}
	return s.commitArchiveStep(writer, certificate)
}

// checkRoot returns ErrInvalidPage unless the log of w is that of checkpoint.
func (w *archiveWriter) checkRoot(checkpoint protocol.Checkpoint) error {
	if root := ledger.ComputeLogRoot(w.listFrontierHashes()); root != checkpoint.LogRoot {
		return fmt.Errorf("%w: it gives the log root %s at ledger size %d, expected %s", ErrInvalidPage, root, checkpoint.LedgerSize, checkpoint.LogRoot)
	}
	return nil
}

// readBalanceBefore returns the balance of an own account before position, which ends a gap. If a later gap hides that
// balance, the result is relative. In a read-only epoch it is ErrUnknownBalance, because release 0.3.0 must read the history.
func (s *repairer) readBalanceBefore(name []byte, position uint64) (memberhistory.RunningBalance, error) {
	balance, err := balanceReader{s.memberReader, name, s.GetCoverage().Gaps}.deriveFromLaterHistory(position)
	if errors.Is(err, ErrUnknownBalance) && !s.GetHead().Configuration.IsReadOnly() {
		return memberhistory.RunningBalance{BasePosition: position}, nil
	}
	return balance, err
}

// shortenGaps removes from the gaps what precedes the member's admission and what the member history has
// gained. The stored gaps may thus be outdated, and the backfill needs no other record of its progress.
func (s *repairer) shortenGaps() error {
	admission := s.findAdmission()
	var gaps []Gap
	filledRanges := s.GetCoverage().filledRanges
	for _, gap := range s.GetCoverage().Gaps {
		filled, err := s.history.FindLowestBackfill(gap.FirstPosition, gap.EndPosition)
		if err != nil {
			return err
		}
		if filled != nil {
			filledRanges = addFilledRange(filledRanges, filled.FirstPosition, gap.EndPosition)
			gap.EndPosition, gap.EndSlot = filled.FirstPosition, filled.FirstSlot+1
		}
		if admission.LedgerSize > gap.FirstPosition {
			gap.FirstPosition, gap.FirstSlot = admission.LedgerSize, admission.Slot+1
		}
		if gap.FirstPosition < gap.EndPosition {
			gaps = append(gaps, gap)
		}
	}
	s.updateCoverage(func(next *Coverage) { next.Gaps, next.filledRanges = gaps, filledRanges })
	return nil
}
