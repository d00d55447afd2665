package statestore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A replay commits at the first certificate beyond one of these, which bounds its memory.
const (
	maxReplayedBodyBytes   = 32 << 20
	maxReplayedHeightCount = 1024
)

// VerifyContent checks a store of unknown origin, whose epochs the caller has verified. reference has a trusted
// earlier state, and is moved to the same head. Nothing else may use either. See journal/decisions/storage/backup-verification.md.
func (s *verifier) VerifyContent(ctx context.Context, reference *Store) error {
	if err := s.replayInto(ctx, reference); err != nil {
		return err
	}
	if err := errors.Join(s.compareState(reference), s.discardUnprovenCounts()); err != nil {
		return err
	}
	return s.verifyHistory(ctx)
}

// replayInto executes the chain blocks after the head of reference, and commits them there.
func (s *verifier) replayInto(ctx context.Context, reference *Store) error {
	parent, headHeight, bodyBytes := reference.GetHead().Summary, s.GetHead().Height, 0
	executor := ledger.NewExecutor(reference.config.Network, reference, parent)
	for parent.Height < headHeight && ctx.Err() == nil {
		record, err := s.ReadChainRecord(parent.Height + 1)
		if err != nil {
			return err
		}
		parent, err = s.executeRecord(executor, parent, &record)
		if err != nil {
			return err
		}
		bodyBytes += record.BodySizeBytes
		isFull := bodyBytes >= maxReplayedBodyBytes || parent.Height-reference.GetHead().Height >= maxReplayedHeightCount
		isCommitDue := parent.Height == headHeight || parent.Checkpoint.EndsEpoch() || (isFull && record.Certificate != nil)
		if !isCommitDue {
			continue
		}
		if err := s.verifyFinalization(record.Certificate); err != nil {
			return fmt.Errorf("height %d: %w", parent.Height, err)
		}
		if err := reference.Commit(executor.Finalize(parent.Checkpoint.Block), record.Certificate); err != nil {
			return err
		}
		executor.MarkCommitted(parent.Height)
		bodyBytes = 0
	}
	return ctx.Err()
}

func (s *verifier) executeRecord(executor *ledger.Executor, parent *ledger.Summary, record *ChainRecord) (_ *ledger.Summary, err error) {
	blocks := make([]*protocol.Block, len(record.Blocks))
	for index, hash := range record.Blocks {
		blocks[index], err = s.config.Blocks.ReadBlock(hash)
		if err != nil {
			return nil, err
		}
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("height %d has no block", parent.Height+1)
	}
	diff, err := executor.Execute(parent.Checkpoint.Block, blocks)
	if err != nil {
		return nil, err
	}
	if diff.Checkpoint != record.Checkpoint || diff.Height != parent.Height+1 {
		return nil, fmt.Errorf("height %d has the checkpoint %+v, but its blocks give %+v", parent.Height+1, record.Checkpoint, diff.Checkpoint)
	}
	return diff.Summary, nil
}

func (s *verifier) verifyFinalization(certificate *protocol.Certificate) error {
	if certificate == nil || certificate.Kind != protocol.VoteFinalize {
		return errors.New("the finalize certificate is missing")
	}
	return s.config.Network.Verify(certificate)
}

func (s *verifier) compareState(reference *Store) error {
	head := reference.GetHead()
	if !bytes.Equal(hashSummary(s.GetHead().Summary), hashSummary(head.Summary)) {
		return fmt.Errorf("the totals, proposals or keyed state at height %d differ from those that the blocks give", head.Height)
	}
	if expected, isFound := s.findFirstDifferingAccount(reference); isFound {
		actual, _ := s.GetAccount(expected.Member, expected.Name)
		return fmt.Errorf("account %s/%s has %d minor units of %s, but the blocks give %d of %s",
			head.Configuration.GetMemberName(expected.Member), expected.Name, actual.Balance, actual.Currency, expected.Balance, expected.Currency)
	}
	if actual, expected := s.accounts.GetCount(), reference.accounts.GetCount(); actual != expected {
		return fmt.Errorf("there are %d accounts, but the blocks give %d", actual, expected)
	}
	return nil
}

// findFirstDifferingAccount returns the first account of reference, by member and name, that differs in s. The
// table's own order is random.
func (s *verifier) findFirstDifferingAccount(reference *Store) (first ledger.AccountChange, isFound bool) {
	for expected := range reference.accounts.IterateAccounts() {
		if actual, _ := s.GetAccount(expected.Member, expected.Name); actual == expected.Account {
			continue
		}
		if !isFound || cmp.Or(cmp.Compare(expected.Member, first.Member), bytes.Compare(expected.Name, first.Name)) < 0 {
			first, isFound = expected, true
			first.Name = bytes.Clone(expected.Name)
		}
	}
	return first, isFound
}

func hashSummary(summary *ledger.Summary) []byte {
	hasher := sha256.New()
	hasher.Write(summary.AppendTo(nil))
	for frame := range summary.Records.IterateFrames(maxRetainedBufferBytes) {
		hasher.Write(frame)
	}
	return hasher.Sum(nil)
}
