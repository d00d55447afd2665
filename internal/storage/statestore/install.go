package statestore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
)

// Snapshot is the verified content of a Capture of another node.
type Snapshot struct {
	// Summary is decoded with a Network that has the epochs of Transitions.
	Summary *ledger.Summary
	// Transitions has one element per epoch before that of Summary.
	Transitions []Transition
	References  []protocol.Reference
	// FirstKeyPosition is where ScanKeys starts. It continues up to the ledger size of Summary.
	FirstKeyPosition uint64
	ScanKeys         func(visit func(ConsumedKeys) error) error
	ScanAccounts     func(visit func(frame []byte) error) error
}

// Install moves the store forward to snapshot and closes it. The history that it held
// stays readable. The last step replaces the savepoint, so after an
// error or a crash the store opens as it was. Nothing else may use the store meanwhile.
func (s *Store) Install(snapshot Snapshot) error {
	head := s.head.Load()
	if snapshot.Summary.Height <= head.Height {
		return s.Close()
	}
	if err := s.writeGapBalances(); err != nil {
		return errors.Join(err, s.Close())
	}
	s.accounts.Release()
	coverage, err := s.prepareInstallation(head, snapshot)
	if err == nil {
		installed := &headState{Head: Head{Summary: snapshot.Summary}, location: head.location, transitions: snapshot.Transitions}
		if installed.Checkpoint.EndsEpoch() {
			installed.Certificate = installed.transitions[len(installed.transitions)-1].Certificate
		}
		err = s.replaceSavepoint(installed, coverage, func(output io.Writer) error {
			if err := snapshot.ScanAccounts(func(frame []byte) error { return durablefile.WriteFrame(output, frame) }); err != nil {
				return err
			}
			return errors.Join(durablefile.WriteFrame(output, nil), durablefile.WriteFrame(output, codec.AppendUint(nil, installed.Height)))
		})
	}
	return errors.Join(err, s.Close())
}

// prepareInstallation writes everything except the savepoint, and returns the coverage after it.
func (s *pruner) prepareInstallation(head *headState, snapshot Snapshot) (coverage *Coverage, err error) {
	if coverage, err = s.archiveAll(func() error { return nil }); err != nil {
		return nil, err
	}
	summary, checkpoint := snapshot.Summary, snapshot.Summary.Checkpoint
	coverage = &Coverage{
		BaseHeight: summary.Height, BaseSlot: checkpoint.Slot, FirstPosition: checkpoint.LedgerSize, Gaps: coverage.Gaps,
		FirstIndexedPosition: snapshot.FirstKeyPosition, FirstIndexedSlot: summary.GetWindowStart(s.config.Network.Timing),
		frontier: summary.Frontier, snapshotHeight: summary.Height, extents: coverage.extents,
	}
	if isRemovedIn(summary.Configuration, s.config.Self) { // The snapshot of a removal has no IDs.
		coverage.FirstIndexedSlot = checkpoint.Slot + 1
	}
	if checkpoint.LedgerSize > head.Checkpoint.LedgerSize {
		coverage.Gaps = appendGap(coverage.Gaps, Gap{head.Checkpoint.LedgerSize, checkpoint.LedgerSize, head.Checkpoint.Slot + 1, checkpoint.Slot + 1})
	}
	var heightEntries []byte
	newCount := min(uint64(len(snapshot.References)), summary.Height-head.Height)
	for _, reference := range snapshot.References[uint64(len(snapshot.References))-newCount:] {
		heightEntries = appendHeightEntry(heightEntries, heightEntry{Reference: reference})
	}
	if err := s.heights.Write(summary.Height-newCount, heightEntries); err != nil {
		return nil, err
	}
	return coverage, errors.Join(s.storeCountMarks(head.Summary, summary), s.heights.Sync(), s.history.Sync(), s.keepCurrentRange(), s.buildIDIndex(coverage, snapshot))
}

// appendGap returns a copy of gaps with added, which it joins with an adjacent one.
func appendGap(gaps []Gap, added Gap) []Gap {
	if last := len(gaps) - 1; last >= 0 && gaps[last].EndPosition == added.FirstPosition {
		added.FirstPosition, added.FirstSlot, gaps = gaps[last].FirstPosition, gaps[last].FirstSlot, gaps[:last]
	}
	return append(slices.Clone(gaps), added)
}

func (s *pruner) buildIDIndex(coverage *Coverage, snapshot Snapshot) error {
	config := s.getIDIndexConfig(coverage, coverage.FirstIndexedSlot)
	config.IsBulkLoad, config.MemtableEntryCount = true, min(4*config.MemtableEntryCount, idindex.MaxMemtableEntryCount)
	index, err := idindex.Open(config)
	if err != nil {
		return err
	}
	if err = snapshot.ScanKeys(func(block ConsumedKeys) error { return index.Add(block.FirstPosition, block.Slot, block.Keys) }); err == nil {
		err = index.Flush()
	}
	if ledgerSize := index.GetLedgerSize(); err == nil && ledgerSize != coverage.FirstPosition {
		err = fmt.Errorf("%w: the snapshot's IDs end at position %d, expected %d", ErrCorrupt, ledgerSize, coverage.FirstPosition)
	}
	return errors.Join(err, index.Close())
}

// getIDIndexName gives each installed snapshot its own index, so that building one leaves the previous intact.
func (c *Coverage) getIDIndexName() string {
	if c.snapshotHeight == 0 {
		return idIndexDirectory
	}
	return fmt.Sprintf("%s.%d", idIndexDirectory, c.snapshotHeight)
}

func (s *pruner) getIDIndexConfig(coverage *Coverage, windowStart protocol.Slot) idindex.Config {
	return idindex.Config{
		FS: s.config.FS, Directory: s.getPath(coverage.getIDIndexName()), MemtableEntryCount: s.limits.memtableEntryCount, MaxFilterSizeBytes: s.config.MaxIDFilterSizeBytes,
		FirstPosition: coverage.FirstIndexedPosition, WindowStart: windowStart,
		NeedsFormat1: func() bool { return s.config.Network.GetCurrentEpoch().IsReadOnly() },
	}
}

// finishInstallation removes the ID indexes that are not in use, and moves the member history past the last gap.
func (s *pruner) finishInstallation() error {
	coverage := s.GetCoverage()
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, idIndexDirectory) && !coverage.usesIDIndex(name) {
			err = errors.Join(err, s.config.FS.RemoveAll(s.getPath(name)))
		}
	}
	for _, gap := range coverage.Gaps {
		if ledgerSize := s.history.GetLedgerSize(); err == nil && gap.FirstPosition <= ledgerSize && ledgerSize < gap.EndPosition {
			err = s.history.SkipGap(gap.EndPosition)
		}
	}
	return err
}
