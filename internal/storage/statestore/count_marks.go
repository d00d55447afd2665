package statestore

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// GetCountStart returns the last checkpoint whose entries the state has not counted for the member, or zero.
func (s *finalState) GetCountStart() protocol.Checkpoint {
	if head := s.GetHead(); !head.Configuration.IsVersion4() {
		return head.Checkpoint
	}
	activation, admission := s.GetLastVersion3Checkpoint(), s.findAdmission()
	if admission.Slot > activation.Slot {
		return admission
	}
	return activation
}

func (s *finalState) newCountMark(summary *ledger.Summary) countMark {
	return countMark{summary.Checkpoint.LedgerSize, summary.Records.GetEntryCount(s.config.Self)}
}

// storeCountMarks durably stores the counts at both ends of the gap that installing snapshot leaves, so that
// ListCountedGaps need not read the member's history outside it.
func (s *finalState) storeCountMarks(head, snapshot *ledger.Summary) error {
	marks := []countMark{s.newCountMark(snapshot)}
	if s.GetCoverage().unverifiedIDs.endPosition == 0 { // The state of an unauthenticated backup may be unconfirmed.
		marks = append(marks, s.newCountMark(head))
	}
	return s.archive.writeBatch(pebble.Sync, func(batch *pebbledb.Batch) (err error) {
		for _, mark := range marks {
			err = errors.Join(err, batch.Set(getNumberKey(countKeyPrefix, mark.ledgerSize), codec.AppendUint(nil, mark.entryCount), nil))
		}
		return err
	})
}

// discardUnprovenCounts removes the marks and the staged entries of a store of unknown origin.
func (s *finalState) discardUnprovenCounts() error {
	if _, err := s.config.FS.Stat(s.getPath(archiveDirectory)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return s.archive.writeBatch(pebble.Sync, func(batch *pebbledb.Batch) error {
		return errors.Join(batch.DeleteRange([]byte{countKeyPrefix}, []byte{countKeyPrefix + 1}, nil), batch.DeleteRange([]byte{stagedKeyPrefix}, []byte{stagedKeyPrefix + 1}, nil))
	})
}

// findAdmission returns the last checkpoint before the member's admission, or zero for a member since genesis.
func (s *finalState) findAdmission() (checkpoint protocol.Checkpoint) {
	head, memberCount := s.head.Load(), len(s.config.Network.Configuration.Members)
	for _, transition := range head.transitions {
		if memberCount <= int(s.config.Self) {
			checkpoint, memberCount = transition.Certificate.Checkpoint, len(transition.Configuration.Members)
		}
	}
	if memberCount <= int(s.config.Self) {
		return head.Checkpoint
	}
	return checkpoint
}
