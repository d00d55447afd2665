package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// DefaultStatementEntryCount is the size of a statement page whose query has no limit.
const DefaultStatementEntryCount = 1000

// StatementQuery selects a page of the applied entries of one account of the node's own member.
type StatementQuery struct {
	Account []byte
	// FromSlot is inclusive and ToSlot is exclusive. A zero ToSlot means no upper bound.
	FromSlot, ToSlot protocol.Slot
	// Cursor is the lowest position to return: zero, or the NextCursor of the previous page.
	Cursor uint64
	// Limit is the maximum number of entries. Zero means DefaultStatementEntryCount.
	Limit int
	// AcceptsDisputedTimes selects StatementPage.HasDisputedTimes instead of a PrunedError.
	AcceptsDisputedTimes bool
}

// StatementLine is one posting with its entry and the balance after it. An entry that debits and
// credits the same account has two lines, which are always on one page.
type StatementLine = memberhistory.Line

// StatementPage is consecutive lines of a statement. OpeningBalance plus the credits minus the
// debits of Lines is ClosingBalance, which is the OpeningBalance of the next page.
type StatementPage struct {
	Currency                       protocol.CurrencyCode
	OpeningBalance, ClosingBalance uint64
	Lines                          []StatementLine
	HasMore                        bool
	HasDisputedTimes               bool   // The period overlaps one of GetDisputedRanges.
	NextCursor                     uint64 // Set if HasMore.
	Head                           Head   // The page covers the ledger up to this head.
}

// ReadMemberEntries returns up to limit entries, from position from on, in which Self is the member
// or the creditor. It covers every commit that was visible when it was called, except for the gaps
// that FindCoveredEnd reports.
func (s *memberReader) ReadMemberEntries(from uint64, limit int) ([]ledger.Entry, error) {
	return s.history.ReadEntries(from, s.GetHead().Checkpoint.LedgerSize, limit)
}

// ReadMemberEntryPrefix is ReadMemberEntries, except that it may return fewer entries, for which IsPrefixCut then holds.
func (s *memberReader) ReadMemberEntryPrefix(from uint64, limit int) ([]ledger.Entry, error) {
	return s.history.ReadEntryPrefix(from, s.GetHead().Checkpoint.LedgerSize, limit, maxPrefixPayloadBytes)
}

// ReadMemberEntriesIn is ReadMemberEntryPrefix for the positions in [first, end), which are committed.
func (s *memberReader) ReadMemberEntriesIn(first, end uint64, limit int) ([]ledger.Entry, error) {
	return s.history.ReadEntryPrefix(first, end, limit, maxPrefixPayloadBytes)
}

// FindLastMemberEntry returns the latest entry of the member history before position end.
func (s *memberReader) FindLastMemberEntry(end uint64) (_ ledger.Entry, isFound bool, _ error) {
	entries, err := s.history.ReadPage(memberhistory.Page{End: end, IsDescending: true, Limit: 1})
	if len(entries) == 0 {
		return ledger.Entry{}, false, err
	}
	return entries[0], true, nil
}

// ReadStatement returns one page of a statement, ErrUnknownAccount, or a PrunedError if the range has a gap.
func (s *memberReader) ReadStatement(query StatementQuery) (StatementPage, error) {
	account, isFound, head, err := s.ReadAccount(s.config.Self, query.Account)
	if err != nil {
		return StatementPage{}, err
	} else if !isFound {
		return StatementPage{}, fmt.Errorf("%w %q", ErrUnknownAccount, query.Account)
	}
	gaps := s.GetCoverage().Gaps
	nextGap, err := findGapAfter(gaps, query)
	if err != nil {
		return StatementPage{}, err
	}
	disputed := s.findDisputedRange(query) // The backfill marks a range before it shortens the gap.
	if disputed != nil && !query.AcceptsDisputedTimes {
		return StatementPage{}, disputed.newError()
	}
	end := head.Checkpoint.LedgerSize
	from, err := s.findFirstPosition(head, query.FromSlot)
	if err == nil && query.ToSlot != 0 {
		end, err = s.findFirstPosition(head, query.ToSlot)
	}
	if err != nil {
		return StatementPage{}, err
	}
	if nextGap != nil {
		end = min(end, nextGap.FirstPosition) // The backfill may be adding entries in the gap.
	}
	if query.Limit <= 0 {
		query.Limit = DefaultStatementEntryCount
	}
	lines, next, err := s.history.ReadLines(query.Account, min(max(from, query.Cursor), end), end, query.Limit)
	if err != nil {
		return StatementPage{}, err
	}
	page := StatementPage{Currency: account.Currency, Lines: lines, HasDisputedTimes: disputed != nil, Head: head}
	balances := balanceReader{s, query.Account, gaps}
	switch {
	case len(lines) > 0:
		err = balances.makeAbsolute(lines)
		page.OpeningBalance = lines[0].GetBalanceBefore()
	case nextGap != nil && (next == nil || next.Entry.Position >= nextGap.FirstPosition):
		// The balance may have changed in the gap, so it follows only from earlier postings.
		page.OpeningBalance, err = balances.deriveFromEarlierHistory(end, balances.resolveLine)
	case next != nil:
		page.OpeningBalance, err = balances.resolveBalanceBefore(*next)
	default: // Nothing changed the balance from the start of the page up to the head.
		page.OpeningBalance = account.Balance
	}
	if errors.Is(err, ErrUnknownBalance) {
		return StatementPage{}, cmp.Or(nextGap, &gaps[len(gaps)-1]).newError()
	} else if err != nil {
		return StatementPage{}, err
	}
	if page.ClosingBalance = page.OpeningBalance; len(lines) > 0 {
		page.ClosingBalance = lines[len(lines)-1].Balance
	}
	if next != nil && next.Entry.Position < end {
		page.HasMore, page.NextCursor = true, next.Entry.Position
	}
	return page, nil
}

// findGapAfter returns the first gap after the range of query, or nil. If gaps overlap the range, it
// returns the PrunedError of the last.
func findGapAfter(gaps []Gap, query StatementQuery) (next *Gap, _ error) {
	for _, gap := range slices.Backward(gaps) {
		if query.ToSlot != 0 && query.ToSlot <= gap.FirstSlot {
			next = &gap
		} else if query.FromSlot < gap.EndSlot && query.Cursor < gap.EndPosition {
			return nil, gap.newError()
		}
	}
	return next, nil
}
