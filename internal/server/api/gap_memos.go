package api

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// An error after the first write of a streamed response can only break its connection. So while the member's history has a gap,
// a response with memos is preceded by a pass that opens them.

// checkLedgerMemos returns the error of the first of the member's memos in [from, end) that a gap hides.
func (s *queryService) checkLedgerMemos(ctx context.Context, from, end uint64) error {
	gaps := s.Store.GetCoverage().Gaps
	for position := from; position < end && len(gaps) > 0; {
		var entries []ledger.Entry
		err := s.historyWorkers.RunStep(ctx, func() (err error) {
			entries, err = s.Store.ReadEntryPrefix(position, int(min(end-position, readChunkSize)))
			return err
		})
		if statestore.IsPruned(err) && s.Archive != nil {
			entries, err = s.fetchArchivedEntries(ctx, position, end)
		}
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if position++; !memberhistory.IsParty(s.Self, entry.Operation) {
				continue
			}
			if entry.Operation.LacksEnvelope() {
				last := gaps[len(gaps)-1]
				return s.markAwaitingBackfill(s.describePruned(&statestore.PrunedError{FirstPosition: last.EndPosition, FirstSlot: last.EndSlot}))
			} else if _, _, err := s.openEntryMemo(entry.Operation, entry.Outcome); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkStatementMemos returns the error of the first line of query whose original's memo a gap hides.
func (s *queryService) checkStatementMemos(ctx context.Context, account accountRequest, query statementQuery) (err error) {
	for page := (statestore.StatementPage{HasMore: !query.omitMemos && s.Store.CountGaps() > 0}); page.HasMore && err == nil; {
		err = s.historyWorkers.RunStep(ctx, func() (err error) {
			query.Cursor, query.Limit = page.NextCursor, statementStepEntryCount
			page, err = s.readStatementPage(account, query)
			for index := 0; index < len(page.Lines) && err == nil; index++ {
				if operation := page.Lines[index].Entry.Operation; operation.Kind.IsLinked() {
					_, _, err = s.openOriginalMemo(operation)
				}
			}
			return err
		})
	}
	return err
}
