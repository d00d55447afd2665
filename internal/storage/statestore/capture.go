package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

func (s *committer) isSnapshotPoint(parent, current heightEntry) bool {
	return ledger.IsSnapshotPoint(s.config.Network.Timing, parent.Slot, current.Slot, parent.ledgerSize, current.ledgerSize)
}

// CapturePurpose says why a Capture was taken. At least one field is set.
type CapturePurpose struct{ IsSnapshotPoint, IsRemoval bool }

// Capture is the state at a snapshot point or at the removal of a member, while commits continue. It must be released.
type Capture struct {
	*ledger.Summary
	CapturePurpose
	store *committer
}

// GetCaptures returns the captures of a store with Config.CapturesSnapshots. A snapshot point that is
// committed while a capture is unreleased has none.
func (s *committer) GetCaptures() <-chan *Capture { return s.captures }

// markSnapshotPoints tells applyCommit after which changes of record to capture the state.
func (s *committer) markSnapshotPoints(record *commitRecord, diffs []*ledger.Diff) {
	head := s.GetHead().Checkpoint
	parent := heightEntry{Reference: protocol.Reference{Slot: head.Slot}, ledgerSize: head.LedgerSize}
	for index := range record.changes {
		change := &record.changes[index]
		change.capturePurpose = CapturePurpose{s.isSnapshotPoint(parent, change.heightEntry), removesMember(s.GetHead().Configuration, diffs[index].Configuration)}
		if s.config.CapturesSnapshots && change.capturePurpose != (CapturePurpose{}) {
			change.capturedSummary = diffs[index].Summary
		}
		parent = change.heightEntry
	}
}

// startCapture captures the account table, which is at summary, unless another capture is unreleased.
func (s *committer) startCapture(summary *ledger.Summary, purpose CapturePurpose) {
	if summary != nil && s.isCapturing.CompareAndSwap(false, true) {
		s.accounts.StartCapture()
		s.captures <- &Capture{summary, purpose, s}
	}
}

// Release ends the capture.
func (c *Capture) Release() {
	c.store.accounts.StopCapture()
	c.store.isCapturing.Store(false)
}

// IterateAccounts yields the accounts once, in frames of at most maxSizeBytes that are equal on all nodes.
func (c *Capture) IterateAccounts(maxSizeBytes int) iter.Seq[[]byte] {
	return c.store.accounts.IterateCapture(maxSizeBytes)
}

// ReadReferences returns the latest chain blocks, up to the captured one, that cover the maximum lifetime.
func (c *Capture) ReadReferences() ([]protocol.Reference, error) {
	return c.store.readLatestReferences(c.Height)
}

// GetWindowStart returns the first slot of the duplicate window.
func (c *Capture) GetWindowStart() protocol.Slot {
	return c.Summary.GetWindowStart(c.store.config.Network.Timing)
}

// FindPointBeforeWindow returns the height of the last snapshot point before the duplicate window, or 0.
func (c *Capture) FindPointBeforeWindow() (uint64, error) {
	s, coverage, windowStart := c.store, c.store.GetCoverage(), c.GetWindowStart()
	endHeight, err := s.searchHeights(coverage.BaseHeight+1, c.Height, func(entry heightEntry) bool { return entry.Slot >= windowStart })
	if err != nil {
		return 0, err
	}
	for height := endHeight - 1; height > coverage.BaseHeight+1; height-- {
		parent, parentErr := s.readHeightEntry(height - 1)
		current, err := s.readHeightEntry(height)
		if err = errors.Join(err, parentErr); err != nil || s.isSnapshotPoint(parent, current) {
			return height, err
		}
	}
	if coverage.BaseHeight > 0 {
		return 0, coverage.newError()
	}
	return 0, nil
}

// ConsumedKeys are the operation keys that one chain block consumed, at consecutive positions.
type ConsumedKeys struct {
	Slot          protocol.Slot
	FirstPosition uint64
	Keys          []protocol.OperationKey
}

var errScanComplete = errors.New("the scan is complete")

// ScanKeys visits each chain block after afterHeight, which is 0 or a snapshot point, up to the captured one.
func (c *Capture) ScanKeys(afterHeight uint64, visit func(block ConsumedKeys, isSnapshotPoint bool) error) error {
	s := c.store
	if coverage := s.GetCoverage(); afterHeight < coverage.BaseHeight {
		return coverage.newError()
	}
	first, err := s.readHeightEntry(afterHeight + 1)
	if err != nil {
		return err
	}
	parent, err := s.readHeightEntry(afterHeight)
	if err != nil {
		return err
	}
	// An installed base has no stored ledger size.
	firstRecord, err := s.readChainRecordAt(first.location)
	if parent.ledgerSize = firstRecord.FirstPosition; err != nil {
		return err
	}
	err = s.log.Scan(first.location, func(location recordlog.Location, payload []byte) error {
		if isChainRecord(payload) {
			return nil
		}
		record, err := codec.Decode(payload, readCommitRecord)
		if err != nil {
			return s.describeInvalidRecord(location, err)
		}
		for _, change := range record.changes {
			if change.Slot < first.Slot {
				continue
			}
			if err := visit(ConsumedKeys{change.Slot, change.getFirstPosition(), change.keys}, s.isSnapshotPoint(parent, change.heightEntry)); err != nil {
				return err
			}
			if parent = change.heightEntry; change.Slot == c.Checkpoint.Slot {
				return errScanComplete
			}
		}
		return nil
	})
	if errors.Is(err, errScanComplete) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w: %s ends before height %d", ErrCorrupt, s.getPath(chainLogDirectory), c.Height))
}
