package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FindEntry returns the latest entry with key in all the history that the store holds. A PrunedError
// means that the key has, or may have, an entry that is not held. Only ResolveID gives the state of an ID.
func (s *ledgerReader) FindEntry(key protocol.OperationKey) (ledger.Entry, bool, error) {
	consumption, isFound, err := s.ids.FindInHistory(key)
	coverage := s.GetCoverage()
	isFound = isFound && consumption.Position >= coverage.unverifiedIDs.endPosition
	if firstKnownPosition, _ := coverage.GetFirstKnownID(); err == nil && !isFound && firstKnownPosition > 0 {
		return s.findUnindexedEntry(key)
	}
	if err != nil || !isFound {
		return ledger.Entry{}, false, err
	}
	position := consumption.Position
	entry, err := s.readOwnEntry(s.waitForAppliedHead(), position)
	if err != nil && key.Member == s.config.Self {
		err = s.GetCoverage().limitToGap(err)
	}
	if err == nil && entry.Operation.GetKey() != key {
		err = fmt.Errorf("%w: %s maps ID %s of member %d to position %d, which does not hold it", ErrCorrupt, s.getPath(idIndexDirectory), key.ID, key.Member, position)
	}
	return entry, err == nil, err
}

// findUnindexedEntry is FindEntry for the positions that precede the ID index.
func (s *ledgerReader) findUnindexedEntry(key protocol.OperationKey) (ledger.Entry, bool, error) {
	// The check precedes the search, because the backfill adds entries before it shortens a gap.
	isCovered := s.CheckIDCoverage(key.Member) == nil
	entry, isFound, err := s.history.FindEntry(key, s.GetHead().Checkpoint.LedgerSize)
	if err != nil || isFound || isCovered {
		return entry, isFound, err
	}
	earlierEntry, err := s.findEarlierEntry(key)
	if err != nil {
		return ledger.Entry{}, false, err
	} else if earlierEntry != nil {
		return *earlierEntry, true, nil
	}
	if entry, isFound, err = s.findStagedPaymentByKey(key); err != nil || isFound {
		return entry, isFound, err
	}
	isUnknown, err := s.archive.hasUnknownOutcome(key)
	if isUnknown {
		err = s.GetCoverage().newError()
	}
	return ledger.Entry{}, false, err
}

// ReadOwnEntry returns the entry at position, of which the member is a party, or a PrunedError.
func (s *ledgerReader) ReadOwnEntry(position uint64) (ledger.Entry, error) {
	entry, err := s.readOwnEntry(s.GetHead(), position)
	return entry, s.GetCoverage().limitToGap(err)
}

// readOwnEntry prefers the member history, which spares a retry or an acceptance the decoding of a whole block.
func (s *ledgerReader) readOwnEntry(head Head, position uint64) (ledger.Entry, error) {
	entry, isFound, err := s.history.FindByPosition(position)
	if err != nil || isFound {
		return entry, err
	}
	return s.readEntry(head, position)
}

// readEntry returns the entry at position, which is in the member history if the ledger is pruned there.
func (s *ledgerReader) readEntry(head Head, position uint64) (ledger.Entry, error) {
	entries, err := s.readEntries(head, position, 1)
	if pruned, isPruned := errors.AsType[*PrunedError](err); isPruned {
		if entries, err = s.history.ReadEntries(position, position+1, 1); err == nil && len(entries) == 0 {
			if staged, isFound, err := s.findStagedPayment(position); isFound || err != nil {
				return staged, err
			}
			pruned.EntryPosition, err = &position, pruned
		}
	}
	if err != nil || len(entries) == 0 {
		return ledger.Entry{}, cmp.Or(err, fmt.Errorf("%w: position %d is not below ledger size %d", ErrOutOfRange, position, head.Checkpoint.LedgerSize))
	}
	return entries[0], nil
}

// ReadEntries returns the entries from position from on: limit of them, or all up to the head or a gap. It
// returns a PrunedError if the first is not held.
func (s *ledgerReader) ReadEntries(from uint64, limit int) ([]ledger.Entry, error) {
	return s.readEntries(s.GetHead(), from, limit)
}

// maxPrefixPayloadBytes bounds the memory of a read, apart from one chain block. Any member can give its entries payloads of 256 KiB.
const maxPrefixPayloadBytes = 4 << 20

// ReadEntryPrefix is ReadEntries, except that it may return fewer entries, for which IsPrefixCut then holds.
func (s *ledgerReader) ReadEntryPrefix(from uint64, limit int) ([]ledger.Entry, error) {
	return s.readEntryPrefix(s.GetHead(), from, limit, maxPrefixPayloadBytes)
}

// IsPrefixCut reports whether a read may have ended after entries because of their size.
func IsPrefixCut(entries []ledger.Entry) bool {
	return sumPayloadBytes(entries) >= maxPrefixPayloadBytes
}

func sumPayloadBytes(entries []ledger.Entry) (sizeBytes int) {
	for index := range entries {
		sizeBytes += len(entries[index].Operation.Payload)
	}
	return sizeBytes
}

func (s *ledgerReader) readEntries(head Head, from uint64, limit int) ([]ledger.Entry, error) {
	return s.readEntryPrefix(head, from, limit, math.MaxInt)
}

func (s *ledgerReader) readEntryPrefix(head Head, from uint64, limit, maxPayloadBytes int) ([]ledger.Entry, error) {
	if from >= head.Checkpoint.LedgerSize || limit <= 0 {
		return nil, nil
	}
	return readCovered(s.finalState, func(coverage *Coverage) ([]ledger.Entry, error) {
		coverage, head := coverage.selectRange(from, head)
		end := from + min(uint64(limit), head.Checkpoint.LedgerSize-from)
		if from < coverage.FirstPosition {
			return nil, coverage.newErrorAt(from)
		}
		return s.readEntryRange(coverage.BaseHeight, head, from, end, maxPayloadBytes)
	})
}

func (s *ledgerReader) readEntryRange(baseHeight uint64, head Head, from, end uint64, maxPayloadBytes int) ([]ledger.Entry, error) {
	entries := make([]ledger.Entry, 0, end-from)
	for height, position := baseHeight, from; position < end && maxPayloadBytes > 0; position = from + uint64(len(entries)) {
		var err error
		if height, err = s.searchHeights(height+1, head.Height, func(entry heightEntry) bool { return entry.ledgerSize > position }); err != nil {
			return nil, err
		}
		record, err := s.readHeldChainRecord(height)
		if err != nil {
			return nil, err
		}
		if entries, err = s.appendEntries(entries, &record, position, end); err != nil {
			return nil, err
		}
		maxPayloadBytes -= sumPayloadBytes(entries[position-from:])
	}
	return entries, nil
}

// appendEntries appends the entries of record with a position in [from, end). It reads only the
// blocks that hold one.
func (s *ledgerReader) appendEntries(entries []ledger.Entry, record *ChainRecord, from, end uint64) ([]ledger.Entry, error) {
	nextPosition, slot := record.FirstPosition+uint64(len(record.Timeouts)), record.Checkpoint.Slot
	// takePositions returns the first position of outcomes, and whether any of their entries is in the range.
	takePositions := func(outcomes []protocol.Outcome) (firstPosition uint64, isNeeded bool) {
		firstPosition = nextPosition
		for _, outcome := range outcomes {
			if outcome.HasPosition() {
				nextPosition++
			}
		}
		return firstPosition, max(from, firstPosition) < min(end, nextPosition)
	}
	appendRange := func(candidates iter.Seq[ledger.Entry]) {
		for entry := range candidates {
			if entry.Position >= end {
				return
			} else if entry.Position >= from {
				entries = append(entries, entry)
			}
		}
	}
	appendRange(ledger.IterateEntries(record.Timeouts, nil, nil, nil, record.FirstPosition, slot))
	remainingOutcomes := record.Outcomes
	for index, hash := range record.Blocks {
		outcomes := remainingOutcomes[:record.OperationCounts[index]]
		remainingOutcomes = remainingOutcomes[len(outcomes):]
		if firstPosition, isNeeded := takePositions(outcomes); isNeeded {
			block, err := s.blocks.readBlock(hash)
			if err != nil {
				return nil, err
			}
			appendRange(ledger.IterateEntries(nil, []*protocol.Block{block}, outcomes, nil, firstPosition, slot))
		}
	}
	for _, resumed := range record.resumed {
		if firstPosition, isNeeded := takePositions(resumed.outcomes); isNeeded {
			batch, err := protocol.DecodeFilteredBatch(resumed.encoded)
			if err != nil {
				return nil, fmt.Errorf("%w: the batch at position %d: %w", ErrCorrupt, firstPosition, err)
			}
			appendRange(ledger.IterateEntries(nil, nil, nil, []ledger.ResumedBatch{{Batch: batch, Outcomes: resumed.outcomes}}, firstPosition, slot))
		}
	}
	return entries, nil
}

// findEarlierEntry returns the latest entry with key in the ID indexes of the earlier ranges, or nil.
func (s *ledgerReader) findEarlierEntry(key protocol.OperationKey) (*ledger.Entry, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (*ledger.Entry, error) {
		for _, earlier := range slices.Backward(coverage.earlierRanges) {
			consumption, isFound, err := earlier.ids.FindInHistory(key)
			if err != nil {
				return nil, err
			}
			if isFound {
				entry, err := s.readEntry(s.GetHead(), consumption.Position)
				return &entry, err
			}
		}
		return nil, nil
	})
}
