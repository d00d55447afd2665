package statestore

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FindEntry returns the latest entry with key in all the history that the store holds.
func (s *Store) FindEntry(key protocol.OperationKey) (ledger.Entry, bool, error) {
	consumption, isFound, err := s.ids.FindInHistory(key)
	if err != nil || !isFound {
		return ledger.Entry{}, false, err
	}
	entries, err := s.readEntries(s.waitForAppliedHead(), consumption.Position, 1)
	if err != nil {
		return ledger.Entry{}, false, err
	}
	if len(entries) == 0 || entries[0].Operation.GetKey() != key {
		return ledger.Entry{}, false, fmt.Errorf("%w: %s maps ID %s of member %d to position %d, which does not hold it",
			ErrCorrupt, s.getPath(idIndexDirectory), key.ID, key.Member, consumption.Position)
	}
	return entries[0], true, nil
}

// ReadEntries returns the entries from position from on: limit of them, or all up to the head.
func (s *Store) ReadEntries(from uint64, limit int) ([]ledger.Entry, error) {
	return s.readEntries(s.GetHead(), from, limit)
}

func (s *Store) readEntries(head Head, from uint64, limit int) ([]ledger.Entry, error) {
	if from >= head.Checkpoint.LedgerSize || limit <= 0 {
		return nil, nil
	}
	end := from + min(uint64(limit), head.Checkpoint.LedgerSize-from)
	entries := make([]ledger.Entry, 0, end-from)
	for height, position := uint64(0), from; position < end; position = from + uint64(len(entries)) {
		var err error
		if height, err = s.searchHeights(height+1, head.Height, func(entry heightEntry) bool { return entry.ledgerSize > position }); err != nil {
			return nil, err
		}
		record, err := s.ReadChainRecord(height)
		if err != nil {
			return nil, err
		}
		if entries, err = s.appendEntries(entries, &record, position, end); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// appendEntries appends the entries of record with a position in [from, end). It reads only the
// blocks that hold one.
func (s *Store) appendEntries(entries []ledger.Entry, record *ChainRecord, from, end uint64) ([]ledger.Entry, error) {
	nextPosition, remainingOutcomes := record.FirstPosition, record.Outcomes
	for index, hash := range record.Blocks {
		firstPosition, outcomes := nextPosition, remainingOutcomes[:record.OperationCounts[index]]
		remainingOutcomes = remainingOutcomes[len(outcomes):]
		for _, outcome := range outcomes {
			if outcome.HasPosition() {
				nextPosition++
			}
		}
		if max(from, firstPosition) >= min(end, nextPosition) {
			continue
		}
		block, err := s.blocks.readBlock(hash)
		if err != nil {
			return nil, err
		}
		for entry := range ledger.IterateEntries([]*protocol.Block{block}, outcomes, firstPosition, record.Checkpoint.Slot) {
			if entry.Position >= end {
				return entries, nil
			}
			if entry.Position >= from {
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}
