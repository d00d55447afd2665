package statestore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

func TestPartyRangesHaveEveryEntryOfTheMemberAndSkipOtherCommits(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		ledgerSize := f.complete.GetHead().Checkpoint.LedgerSize
		entries, err := f.complete.ReadEntries(0, int(ledgerSize))
		require.NoError(t, err)
		skippedCount := 0
		for _, store := range []*Store{f.complete, f.store} {
			for first := uint64(0); first < ledgerSize; first += 37 {
				member, end := protocol.MemberIndex(first%testMemberCount), min(ledgerSize, first+400)
				ranges, err := store.ListPartyRanges(member, first, end)
				require.NoError(t, err)
				for _, entry := range entries[first:end] {
					if !slices.ContainsFunc(ranges, func(r memberhistory.Range) bool {
						return r.FirstPosition <= entry.Position && entry.Position < r.EndPosition
					}) {
						skippedCount++
						require.False(t, memberhistory.IsParty(member, entry.Operation), "position %d", entry.Position)
					}
				}
			}
		}
		require.Positive(t, skippedCount)
	})
}
