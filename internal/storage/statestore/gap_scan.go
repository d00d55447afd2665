package statestore

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// gapScan sums the member's postings in a gap, so that its balances follow from those before it if a later gap hides
// those after it. It is not stored, and only the goroutine of FillGap uses it.
type gapScan struct {
	remaining Gap
	// netAmounts has the credits minus the debits of each account after remaining, modulo 2^64.
	netAmounts map[string]uint64
}

// GetUnscannedRange returns the part of gap that ScanGapPage has yet to receive, and whether there is one.
func (s *Store) GetUnscannedRange(gap Gap) (Gap, bool) {
	if scan := s.gapScans[gap.FirstPosition]; scan != nil {
		gap = scan.remaining
	}
	return gap, gap.FirstPosition < gap.EndPosition
}

// ScanGapPage verifies page, which must end the unscanned range of gap, as FillGap does, and sums the member's postings
// in it. After the last page, FillGap can derive the balances in gap from those before it.
func (s *Store) ScanGapPage(gap Gap, page ProvenPage, certificate *protocol.Certificate) error {
	remaining, _ := s.GetUnscannedRange(gap)
	if _, err := findEndedGap(page.Entries, []Gap{remaining}); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPage, err)
	}
	// ReadFollowingHashes needs this page's Merkle nodes for the next one. Nothing has confirmed its slots.
	if err := s.archive.useDatabase(func(database *pebbledb.DB) error { return s.archivePage(database, page, certificate, true) }); err != nil {
		return err
	}
	scan := s.gapScans[gap.FirstPosition]
	if scan == nil {
		scan = &gapScan{remaining: gap, netAmounts: map[string]uint64{}}
		s.gapScans[gap.FirstPosition] = scan
	}
	scan.remaining.EndPosition = page.Entries[0].Position
	for _, entry := range page.Entries {
		for _, posting := range entry.GetPostings() {
			switch {
			case posting.Member != s.config.Self:
			case posting.IsDebit:
				scan.netAmounts[string(posting.Account)] -= posting.Amount
			default:
				scan.netAmounts[string(posting.Account)] += posting.Amount
			}
		}
	}
	return nil
}

// deriveBalanceForward returns the balance of an own account at position, which ends a gap, or ErrUnknownBalance. The
// account must have no posting in the part of that gap that was filled after its scan started.
func (s *Store) deriveBalanceForward(name []byte, position uint64) (uint64, error) {
	gaps := s.GetCoverage().Gaps
	index := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.EndPosition == position })
	if index < 0 {
		return 0, ErrUnknownBalance
	}
	scan := s.gapScans[gaps[index].FirstPosition]
	if scan == nil || scan.remaining.FirstPosition < scan.remaining.EndPosition {
		return 0, ErrUnknownBalance
	}
	balance, err := s.findBalanceBefore(name, scan.remaining.FirstPosition, gaps[:index])
	if err != nil {
		return 0, err
	}
	return balance + scan.netAmounts[string(name)], nil
}

// findBalanceBefore returns the balance of an own account at position, from its last earlier posting or its opening
// balance. It returns ErrUnknownBalance if one of earlierGaps, which are all gaps before position, may hide a later posting.
func (s *Store) findBalanceBefore(name []byte, position uint64, earlierGaps []Gap) (uint64, error) {
	last, err := s.history.FindLastLine(name, position)
	switch {
	case err != nil:
		return 0, err
	case len(earlierGaps) > 0 && (last == nil || last.Entry.Position < earlierGaps[len(earlierGaps)-1].EndPosition):
		return 0, ErrUnknownBalance
	case last != nil:
		return last.Balance, nil
	case s.openingBalances.Load() == nil:
		balances, err := s.readOwnOpeningBalances()
		if err != nil {
			s.config.Logger.Warn("a balance before a gap needs the opening balances", "error", err)
			return 0, ErrUnknownBalance
		}
		s.openingBalances.Store(&balances)
	}
	return (*s.openingBalances.Load())[string(name)], nil
}

// readOwnOpeningBalances returns the member's rows of the opening balances, by account name.
func (s *Store) readOwnOpeningBalances() (map[string]uint64, error) {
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
