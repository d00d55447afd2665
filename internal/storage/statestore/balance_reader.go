package statestore

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// ErrUnknownBalance reports a balance that gaps separate from every known one.
var ErrUnknownBalance = errors.New("a gap hides the balance of an account")

// balanceReader derives the past balances of one own account.
type balanceReader struct {
	store   *memberReader
	account []byte
	// gaps must be read before the member history, to which the backfill adds entries before it shortens a gap.
	gaps []Gap
}

// resolveLine returns the absolute balance after line, or ErrUnknownBalance.
func (r balanceReader) resolveLine(line *StatementLine) (uint64, error) {
	balance, err := r.resolveBackward(line.RunningBalance)
	if errors.Is(err, ErrUnknownBalance) {
		return r.resolveForward(line)
	}
	return balance, err
}

// makeAbsolute resolves the relative balances of consecutive lines in place.
func (r balanceReader) makeAbsolute(lines []StatementLine) error {
	var basePosition, baseBalance uint64
	for index := range lines {
		line := &lines[index]
		if line.BasePosition != basePosition {
			balance, err := r.resolveLine(line)
			if err != nil {
				return err
			}
			basePosition, baseBalance = line.BasePosition, balance-line.Balance
		}
		line.RunningBalance = memberhistory.RunningBalance{Balance: baseBalance + line.Balance}
	}
	return nil
}

// resolveBalanceBefore returns the absolute balance before line, or ErrUnknownBalance.
func (r balanceReader) resolveBalanceBefore(line StatementLine) (_ uint64, err error) {
	line.Balance, err = r.resolveLine(&line)
	return line.GetBalanceBefore(), err
}

// deriveFromLaterHistory returns the balance before position from the next posting, the balances that are stored with
// the next gap, or the head. It returns ErrUnknownBalance if a gap without stored balances comes first.
func (r balanceReader) deriveFromLaterHistory(position uint64) (balance memberhistory.RunningBalance, _ error) {
	// The history never lags the account table, so it has every posting that this balance includes.
	account, _, _, err := r.store.ReadAccount(r.store.config.Self, r.account)
	if err != nil {
		return balance, err
	}
	_, next, err := r.store.history.ReadLines(r.account, position, position, 0)
	hidingIndex := slices.IndexFunc(r.gaps, func(gap Gap) bool {
		return gap.EndPosition > position && (next == nil || next.Entry.Position >= gap.FirstPosition)
	})
	switch {
	case err != nil:
		return balance, err
	case hidingIndex >= 0:
		gap := r.gaps[hidingIndex]
		balances, err := r.store.readGapBalances(gap.FirstPosition)
		if err == nil && (balances == nil || gap.FirstPosition < position) {
			err = ErrUnknownBalance
		}
		return memberhistory.RunningBalance{Balance: balances[string(r.account)]}, err
	case next != nil:
		return memberhistory.RunningBalance{Balance: next.GetBalanceBefore(), BasePosition: next.BasePosition}, nil
	}
	return memberhistory.RunningBalance{Balance: account.Balance}, nil
}

func (r balanceReader) resolveBackward(balance memberhistory.RunningBalance) (sum uint64, err error) {
	for sum = balance.Balance; err == nil && balance.BasePosition != 0; sum += balance.Balance {
		balance, err = r.deriveFromLaterHistory(balance.BasePosition)
	}
	return sum, err
}

// deriveFromEarlierHistory returns the balance before position from the opening balance, or from the last earlier
// posting, which it passes to resolve. It returns ErrUnknownBalance if a gap may hide a later posting.
func (r balanceReader) deriveFromEarlierHistory(position uint64, resolve func(*StatementLine) (uint64, error)) (uint64, error) {
	last, err := r.store.history.FindLastLine(r.account, position)
	switch {
	case err != nil:
		return 0, err
	case slices.ContainsFunc(r.gaps, func(gap Gap) bool {
		return gap.FirstPosition < position && (last == nil || last.Entry.Position < gap.EndPosition)
	}):
		return 0, ErrUnknownBalance
	case last != nil:
		return resolve(last)
	case r.store.openingBalances.Load() == nil:
		balances, err := r.store.readOwnOpeningBalances()
		if err != nil {
			r.store.config.Logger.Warn("a balance before a gap needs the opening balances", "error", err)
			return 0, ErrUnknownBalance
		}
		r.store.openingBalances.Store(&balances)
	}
	return (*r.store.openingBalances.Load())[string(r.account)], nil
}

func (r balanceReader) resolveForward(line *StatementLine) (uint64, error) {
	if line.BasePosition == 0 {
		return line.Balance, nil
	}
	first, err := r.findFirstWithSameBase(line)
	if err != nil {
		return 0, err
	}
	balance, err := r.deriveFromEarlierHistory(first.Entry.Position, r.resolveForward)
	return balance - first.GetBalanceBefore() + line.Balance, err
}

// findFirstWithSameBase returns the first posting with the BasePosition of line that no gap separates from line.
// Such postings are consecutive, so a binary search finds it.
func (r balanceReader) findFirstWithSameBase(line *StatementLine) (*StatementLine, error) {
	first, low, high := line, uint64(0), line.Entry.Position+1
	for _, gap := range r.gaps {
		if gap.FirstPosition < high {
			low = gap.EndPosition
		}
	}
	for low < high {
		middle := low + (high-low)/2
		_, next, err := r.store.history.ReadLines(r.account, middle, middle, 0)
		switch {
		case err != nil:
			return nil, err
		case next != nil && next.BasePosition == line.BasePosition:
			first, high = next, middle
		default:
			low = middle + 1
		}
	}
	return first, nil
}

// readOwnOpeningBalances returns the member's rows of the opening balances, by account name.
func (s *memberReader) readOwnOpeningBalances() (map[string]uint64, error) {
	file, err := s.config.OpenBalances()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	balances := map[string]uint64{}
	if err := s.config.Network.ReadOpeningBalances(file, func(row protocol.OpeningBalance) error {
		if row.Member == s.config.Self {
			balances[string(row.Account)] = row.Balance
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return balances, nil
}
