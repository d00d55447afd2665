package statestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// maxRetainedBufferBytes bounds the encoding buffer that is kept between commits.
const maxRetainedBufferBytes = 4 << 20

// Commit applies diffs, which extend the head and end at the checkpoint of certificate. They are
// durable and visible, atomically, when it returns. Their blocks must already be durable in Blocks.
// Only the last diff may end an epoch, which Commit then adds to the Network.
//
// Invalid arguments change nothing. After a disk error, here or in the background, every Commit fails.
func (s *committer) Commit(diffs []*ledger.Diff, certificate *protocol.Certificate) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	startTime := time.Now()
	record, err := s.buildCommitRecord(diffs, certificate)
	if err != nil {
		return fmt.Errorf("invalid commit: %w", err)
	}
	s.markSnapshotPoints(record, diffs)
	location, err := s.writeCommit(record, diffs, certificate)
	if err == nil {
		head := Head{Summary: diffs[len(diffs)-1].Summary, Certificate: certificate}
		err = s.applyCommit(record, location, head, s.accounts.Apply, func(index int) (iter.Seq[ledger.Entry], error) { return diffs[index].GetEntries(), nil })
	}
	if err != nil {
		s.cancel(err)
		return err
	}
	s.startSavepointIfDue()
	s.metrics.commitSeconds.Observe(time.Since(startTime).Seconds())
	return nil
}

// buildCommitRecord validates a commit and returns its record, without the chain records' locations.
func (s *committer) buildCommitRecord(diffs []*ledger.Diff, certificate *protocol.Certificate) (*commitRecord, error) {
	if len(diffs) == 0 || certificate == nil {
		return nil, errors.New("expected at least one diff and a certificate")
	}
	parent := s.GetHead().Summary
	record := &commitRecord{parent: parent.Checkpoint.Block}
	for index, diff := range diffs {
		if diff.Parent != parent.Checkpoint.Block || diff.Height != parent.Height+1 || diff.FirstPosition != parent.Checkpoint.LedgerSize {
			return nil, fmt.Errorf("block %s at height %d does not extend block %s at height %d", diff.Checkpoint.Block, diff.Height, parent.Checkpoint.Block, parent.Height)
		}
		if diff.Checkpoint.EndsEpoch() && index < len(diffs)-1 {
			return nil, fmt.Errorf("height %d ends an epoch and needs its own certificate", diff.Height)
		}
		change, err := s.buildStateChange(diff, record.changes)
		if err != nil {
			return nil, err
		}
		record.changes, parent = append(record.changes, change), diff.Summary
		record.recordChanges = append(record.recordChanges, diff.RecordChanges...)
	}
	if certificate.Kind != protocol.VoteFinalize || certificate.Checkpoint != parent.Checkpoint {
		return nil, fmt.Errorf("the %s certificate of view %s has checkpoint %+v, expected a finalization of %+v", certificate.Kind, certificate.View, certificate.Checkpoint, parent.Checkpoint)
	}
	if record.summary = parent.AppendTo(nil); parent.Checkpoint.EndsEpoch() {
		record.configuration = parent.Configuration
	}
	return record, nil
}

// buildStateChange returns the change of diff, which follows earlierChanges in its commit.
func (s *committer) buildStateChange(diff *ledger.Diff, earlierChanges []stateChange) (change stateChange, err error) {
	change.Reference = protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}
	change.ledgerSize, change.accounts = diff.Checkpoint.LedgerSize, diff.Accounts
	change.keys = make([]protocol.OperationKey, 0, len(diff.Outcomes))
	selfPaidAccounts := map[string]bool{}
	for entry := range diff.GetEntries() {
		operation := entry.Operation
		change.keys = append(change.keys, operation.GetKey())
		if operation.Member == s.config.Self && operation.Creditor == s.config.Self && entry.Outcome == protocol.OutcomeApplied &&
			bytes.Equal(operation.DebitAccount, operation.CreditAccount) && len(operation.DebitAccount) > 0 {
			selfPaidAccounts[string(operation.DebitAccount)] = true
		}
	}
	if len(selfPaidAccounts) > 0 {
		change.accounts = append(s.findOwnAccounts(selfPaidAccounts, earlierChanges), change.accounts...)
	}
	if change.getFirstPosition() != diff.FirstPosition {
		return change, fmt.Errorf("height %d has %d entries from position %d, but ledger size %d", diff.Height, len(change.keys), diff.FirstPosition, change.ledgerSize)
	}
	change.merkleHashes, err = orderMerkleNodes(diff)
	return change, err
}

// findOwnAccounts returns the values of the member's named accounts after earlierChanges. A diff may
// omit an account that only paid itself, but the member history needs its balance. Placed first in
// the change, these values yield to the diff's own.
func (s *committer) findOwnAccounts(names map[string]bool, earlierChanges []stateChange) []ledger.AccountChange {
	latest := map[string]ledger.AccountChange{}
	for name := range names {
		if account, isFound := s.accounts.Get(s.config.Self, []byte(name)); isFound {
			latest[name] = ledger.AccountChange{Member: s.config.Self, Name: []byte(name), Account: account}
		}
	}
	for _, change := range earlierChanges {
		for _, account := range change.accounts {
			if account.Member == s.config.Self && names[string(account.Name)] {
				latest[string(account.Name)] = account
			}
		}
	}
	return slices.Collect(maps.Values(latest))
}

// writeCommit makes a commit durable and returns the location of its commit record.
func (s *committer) writeCommit(record *commitRecord, diffs []*ledger.Diff, certificate *protocol.Certificate) (location recordlog.Location, err error) {
	buffer := s.recordBuffer
	for index, diff := range diffs {
		if err := s.recoverProposals(diff); err != nil {
			return location, err
		}
		chainRecord := newChainRecord(diff)
		if index == len(diffs)-1 {
			chainRecord.Certificate = certificate
		}
		buffer = chainRecord.appendTo(buffer[:0])
		if record.changes[index].location, err = s.log.Append(buffer); err != nil {
			return location, err
		}
	}
	if buffer = record.appendTo(buffer[:0]); cap(buffer) <= maxRetainedBufferBytes {
		s.recordBuffer = buffer
	}
	if location, err = s.log.Append(buffer); err != nil {
		return location, err
	}
	return location, s.log.Sync()
}

// entrySource returns the entries of the state change with the given index in its commit.
type entrySource func(changeIndex int) (iter.Seq[ledger.Entry], error)

// applyCommit updates the derived state with a durable commit and publishes head.
func (s *committer) applyCommit(record *commitRecord, location recordlog.Location, head Head, applyAccounts func([]ledger.AccountChange), getEntries entrySource) error {
	previous := s.head.Load()
	if err := s.updateHistoryFiles(record, previous.Height, getEntries); err != nil {
		return err
	}
	next := &headState{Head: head, location: location, transitions: previous.transitions, references: previous.references, superseded: make(chan struct{})}
	if record.configuration != nil {
		s.config.Network.AddEpoch(head.Configuration)
		next.transitions = slices.Clip(append(next.transitions, Transition{head.Certificate, head.Configuration}))
	}
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	for index := range record.changes {
		change := &record.changes[index]
		if err := s.ids.Add(change.getFirstPosition(), change.Slot, change.keys); err != nil {
			return err
		}
	}
	for index := range record.changes {
		applyAccounts(record.changes[index].accounts)
		s.startCapture(record.changes[index].capturedSummary, record.changes[index].capturePurpose)
		// Readers of earlier states never look beyond their own length, so the array is shared.
		next.references = append(next.references, record.changes[index].Reference)
	}
	next.references = s.dropOldReferences(next.references)
	s.publishHead(next)
	close(previous.superseded)
	s.bytesSinceLastSavepoint += int(location.Size) + commitReplayCostBytes
	return nil
}

func (s *committer) publishHead(head *headState) {
	s.head.Store(head)
	s.ids.SetWindowStart(head.GetWindowStart(s.config.Network.Timing))
}

// updateHistoryFiles extends the height file, the Merkle file and the member history. Readers do
// not look beyond the head, and writing a commit again has no effect.
func (s *committer) updateHistoryFiles(record *commitRecord, parentHeight uint64, getEntries entrySource) error {
	var heightEntries, merkleHashes []byte
	mayHaveDecisions := ledger.ClosesReservation(record.recordChanges)
	for index := range record.changes {
		change := &record.changes[index]
		heightEntries = appendHeightEntry(heightEntries, change.heightEntry)
		for _, hash := range change.merkleHashes {
			merkleHashes = hash.AppendTo(merkleHashes)
		}
		isInHistory := change.ledgerSize <= s.history.GetLedgerSize()
		if isInHistory && !mayHaveDecisions {
			continue
		}
		entries, err := getEntries(index)
		if err == nil && mayHaveDecisions {
			err = s.indexDecisions(entries, pebble.NoSync)
		}
		if err == nil && !isInHistory {
			err = s.history.Add(entries, change.accounts, change.ledgerSize)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(
		s.heights.Write(parentHeight, heightEntries),
		s.merkleNodes.Write(countStoredMerkleNodes(record.changes[0].getFirstPosition()), merkleHashes),
	)
}
