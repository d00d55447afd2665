package statestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

const verifiedPageEntryCount = 8192

// verifyHistory checks the entries and statements that the store serves, once its head is verified.
func (s *verifier) verifyHistory(ctx context.Context) error {
	coverage := s.GetCoverage()
	for _, earlier := range coverage.earlierRanges {
		if err := errors.Join(s.verifyFinalization(earlier.head.Certificate), s.verifyHeldRange(ctx, earlier.Coverage, earlier.head.Checkpoint)); err != nil {
			return err
		}
	}
	if err := s.verifyHeldRange(ctx, coverage, s.GetHead().Checkpoint); err != nil {
		return err
	}
	if err := s.verifyOwnEntries(ctx); err != nil {
		return err
	}
	return s.verifyStatements(ctx)
}

// verifyHeldRange checks that the entries after the base of coverage give the log root of end, and that the member
// history has exactly the member's part of them.
func (s *verifier) verifyHeldRange(ctx context.Context, coverage *Coverage, end protocol.Checkpoint) error {
	log, err := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewRange(0, coverage.FirstPosition, convertToSlices(coverage.frontier))
	for err == nil && log.End() < end.LedgerSize {
		err = errors.Join(ctx.Err(), s.appendVerifiedPage(log))
	}
	if err != nil || end.LedgerSize == 0 {
		return err
	}
	root, err := log.GetRootHash(nil)
	if err == nil && !bytes.Equal(root, end.LogRoot[:]) {
		return fmt.Errorf("the entries up to ledger size %d have the log root %x, expected %s", end.LedgerSize, root, end.LogRoot)
	}
	return err
}

func (s *verifier) appendVerifiedPage(log *compact.Range) error {
	first, format := log.End(), s.GetLogFormat()
	entries, err := s.ReadEntryPrefix(first, verifiedPageEntryCount)
	for _, entry := range entries {
		leaf := entry.ComputeLeafHash(format)
		err = cmp.Or(err, log.Append(leaf[:], nil), s.verifyConsumption(entry))
	}
	if err != nil {
		return err
	}
	expected := slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return !memberhistory.IsParty(s.config.Self, entry.Operation) })
	actual, err := s.history.ReadEntries(first, log.End(), verifiedPageEntryCount+1)
	isEqual := slices.EqualFunc(expected, actual, func(left, right ledger.Entry) bool {
		return left.Slot == right.Slot && left.ComputeLeafHash(format) == right.ComputeLeafHash(format)
	})
	if err == nil && !isEqual {
		return fmt.Errorf("the member history differs from the ledger between the positions %d and %d", first, log.End())
	}
	return err
}

// verifyConsumption checks that the ID index has entry, if that follows the base.
func (s *verifier) verifyConsumption(entry ledger.Entry) error {
	if entry.Position < s.GetCoverage().FirstPosition {
		return nil
	}
	consumptions, err := s.ids.ListInHistory(entry.Operation.GetKey())
	if err == nil && !slices.Contains(consumptions, ledger.Consumption{Position: entry.Position, Slot: entry.Slot}) {
		return fmt.Errorf("the ID index lacks %s at position %d", entry.Operation.ID, entry.Position)
	}
	return err
}

func newVerifierGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	return group, ctx
}

// verifyOwnEntries checks the indexes of each entry in the member history, and the proof of each pruned one.
func (s *verifier) verifyOwnEntries(ctx context.Context) error {
	group, groupContext := newVerifierGroup(ctx)
	for from := uint64(0); groupContext.Err() == nil; {
		entries, err := s.ReadMemberEntryPrefix(from, verifiedPageEntryCount)
		for _, entry := range entries {
			if entry.Position < from {
				err = fmt.Errorf("the member history repeats position %d", entry.Position)
			}
			from = entry.Position + 1
		}
		if err != nil || len(entries) == 0 {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return s.verifyOwnPage(entries) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (s *verifier) verifyOwnPage(entries []ledger.Entry) (err error) {
	var certified protocol.Checkpoint
	for _, entry := range entries {
		if entry.Position < s.GetCoverage().FirstPosition {
			certified, err = s.verifyInclusion(entry, certified)
		}
		if err := errors.Join(err, s.verifyIndexes(entry), memberhistory.CheckEnvelope(s.config.Self, entry)); err != nil {
			return fmt.Errorf("the member's entry at position %d: %w", entry.Position, err)
		}
	}
	return nil
}

// verifyInclusion returns the checkpoint that proves a pruned entry. It checks no signature if that equals certified.
func (s *verifier) verifyInclusion(entry ledger.Entry, certified protocol.Checkpoint) (protocol.Checkpoint, error) {
	path, certificate, err := s.archive.proveInclusion(entry.Position)
	if err == nil && certificate.Checkpoint != certified {
		err = s.verifyFinalization(certificate)
	}
	if err != nil {
		return certified, err
	}
	checkpoint, leaf := certificate.Checkpoint, entry.ComputeLeafHash(s.GetLogFormat())
	return checkpoint, merkleproof.VerifyInclusion(rfc6962.DefaultHasher, entry.Position, checkpoint.LedgerSize, leaf[:], convertToSlices(path), checkpoint.LogRoot[:])
}

func convertToSlices(hashes []protocol.Hash) (converted [][]byte) {
	for index := range hashes {
		converted = append(converted, hashes[index][:])
	}
	return converted
}

// verifyIndexes checks that a repeat finds the ID of entry, and that a reserved transfer has no other's decision.
func (s *verifier) verifyIndexes(entry ledger.Entry) error {
	latest, isFound, err := s.FindEntry(entry.Operation.GetKey())
	if err == nil && (!isFound || latest.Position < entry.Position) {
		return fmt.Errorf("the ID index lacks %s", entry.Operation.ID)
	}
	var reservation ReservationState
	if err == nil && entry.Outcome == protocol.OutcomeReserved {
		reservation, err = s.FindDecision(entry.Operation, entry.Position)
	}
	if decision := reservation.Decision; decision != nil {
		link, _ := decision.Operation.DecodeLink()
		if !decision.Operation.Kind.IsDecision() || decision.Outcome != protocol.OutcomeApplied || link.Position != entry.Position {
			return fmt.Errorf("the decision index names position %d, which does not decide it", decision.Position)
		}
	}
	if IsPruned(err) {
		return nil
	}
	return err
}

// verifyStatements checks that the postings of each own account lead from its opening balance to its balance.
func (s *verifier) verifyStatements(ctx context.Context) error {
	openingBalances, err := s.readOwnOpeningBalances()
	if err != nil {
		return err
	}
	group, groupContext := newVerifierGroup(ctx)
	for account := range s.accounts.IterateAccounts() {
		if account.Member == s.config.Self && groupContext.Err() == nil {
			account.Name = bytes.Clone(account.Name)
			group.Go(func() error { return s.verifyStatement(account, openingBalances[string(account.Name)]) })
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (s *verifier) verifyStatement(account ledger.AccountChange, balance uint64) error {
	from, end := uint64(0), s.GetHead().Checkpoint.LedgerSize
	checkBalance := func(actual, position uint64) error {
		hasGap := slices.ContainsFunc(s.GetCoverage().Gaps, func(gap Gap) bool { return gap.FirstPosition < position && from < gap.EndPosition })
		if actual != balance && !hasGap {
			return fmt.Errorf("account %s has %d minor units before position %d, but its entries give %d", account.Name, actual, position, balance)
		}
		return nil
	}
	for cursor := uint64(0); ; {
		lines, _, err := s.history.ReadLines(account.Name, cursor, end, verifiedPageEntryCount)
		if err != nil {
			return err
		}
		if len(lines) == 0 {
			return checkBalance(account.Balance, end)
		}
		cursor = lines[len(lines)-1].Entry.Position + 1
		for _, line := range lines {
			if !slices.ContainsFunc(line.Entry.GetPostings(), func(posting ledger.Posting) bool { return reflect.DeepEqual(posting, line.Posting) }) {
				return fmt.Errorf("account %s has a posting that the entry at position %d lacks", account.Name, line.Entry.Position)
			}
			if line.BasePosition != 0 {
				// Only a backfill stores a relative balance, and MarkPrunedHistoryUnverified has it compare that again.
				if held, _ := s.GetCoverage().selectRange(line.Entry.Position, Head{}); line.Entry.Position >= held.FirstPosition {
					return fmt.Errorf("account %s has a relative balance at position %d, which is not pruned", account.Name, line.Entry.Position)
				}
				balance += line.Balance - line.GetBalanceBefore()
				continue
			}
			if err := checkBalance(line.GetBalanceBefore(), line.Entry.Position); err != nil {
				return err
			}
			balance, from = line.Balance, line.Entry.Position+1
		}
	}
}
