package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestDisputedTimesOfDiskFormat3AreLoaded(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 1, 1), vfs.NewMem()
	require.NoError(t, durablefile.CreateDirectory(fs, testDirectory))
	require.NoError(t, durablefile.ReplaceFrame(fs, testDirectory+"/disputed-times", []byte{1, 5, 9, 100, 0xac, 2}))
	require.Equal(t, []Gap{{FirstPosition: 5, EndPosition: 9, FirstSlot: 100, EndSlot: 300}}, chain.openStore(t, fs).GetDisputedRanges())
}

func TestRefutedSlotsAreCorrected(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersion(t, protocol.Version1, checkRefutedSlotsAreCorrected)
}

func checkRefutedSlotsAreCorrected(t *testing.T) {
	t.Parallel()
	for name, alterSlot := range map[string]func(Gap, protocol.Slot) protocol.Slot{
		"first slot of the gap": func(gap Gap, _ protocol.Slot) protocol.Slot { return gap.FirstSlot },
		"last slot of the gap":  func(gap Gap, _ protocol.Slot) protocol.Slot { return gap.EndSlot - 1 },
		"earlier":               func(gap Gap, slot protocol.Slot) protocol.Slot { return (gap.FirstSlot + slot) / 2 },
		"later":                 func(gap Gap, slot protocol.Slot) protocol.Slot { return (gap.EndSlot + slot) / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGapFixture(t)
			period := f.store.GetCoverage().Gaps[1]
			require.NoError(t, f.store.FillGap(f.readPage(t, f.store, 50), f.store.GetHead().Certificate))
			for gap := f.store.GetCoverage().Gaps[1]; len(f.store.GetCoverage().Gaps) == 2; {
				page := f.readPage(t, f.store, 50)
				for index, entry := range page.Entries {
					page.Entries[index].Slot = alterSlot(gap, entry.Slot)
				}
				require.NoError(t, f.store.FillGapWithDisputedSlots(page, f.store.GetHead().Certificate, gap.EndSlot))
			}
			f.fillGaps(t, f.store)
			_, err := f.store.ReadOpeningBalances(nil, f.store.GetHead(), period.FirstSlot+1)
			require.True(t, IsPruned(err), "opening balances in a disputed range: %v", err)
			expected, err := f.complete.ReadMemberEntries(0, 1<<20)
			require.NoError(t, err)
			countFalseSlots := func() (falseCount int) { // It also fills the cache of records.
				for _, entry := range expected {
					actual, err := f.store.ReadOwnEntry(entry.Position)
					require.NoError(t, err)
					if actual.Slot != entry.Slot {
						falseCount++
					}
				}
				return falseCount
			}
			require.Positive(t, countFalseSlots())
			for len(f.store.GetDisputedRanges()) > 0 {
				disputed := f.store.GetDisputedRanges()[0]
				confirmed := f.readLastEntries(t, disputed).Entries
				_, err := f.store.ConfirmSlots(disputed, confirmed[0].Position, confirmed)
				require.NoError(t, err)
				f.requireBalanceAt(t, "usd", period.FirstSlot)
			}
			require.Zero(t, countFalseSlots())

			f.store = f.chain.openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}))
			f.chain.commitRemainder(t, f.store)
			require.Zero(t, countFalseSlots())
			requireCompleteHistory(t, f.chain, f.complete, f.store)
			for slot := period.FirstSlot; slot <= period.EndSlot; slot++ {
				position, err := f.store.FindFirstPosition(slot)
				require.NoError(t, err)
				for _, entry := range expected {
					if (entry.Slot < slot) != (entry.Position < position) {
						t.Fatalf("slot %d starts at position %d, but position %d has slot %d", slot, position, entry.Position, entry.Slot)
					}
				}
			}
		})
	}
}
