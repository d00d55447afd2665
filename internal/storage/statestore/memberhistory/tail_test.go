package memberhistory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

func TestReadsAgreeAcrossTheStartOfTheTail(t *testing.T) {
	const blockEntryCount = 40
	random := rand.New(rand.NewPCG(4, 0))
	entries := generateEntries(random, 3*maxTailBlockCount*blockEntryCount)
	history := openHistory(t, Config{FS: vfs.NewMem(), Directory: "/history"})
	requireRange := func(page Page) {
		actual, err := history.ReadEntries(page.From, page.End, page.Limit)
		require.NoError(t, err)
		requirePage(t, entries, page, func(ledger.Entry) bool { return true }, actual)
	}
	for end := uint64(blockEntryCount); end <= uint64(len(entries)); end += blockEntryCount {
		require.NoError(t, history.Add(slices.Values(entries[end-blockEntryCount:end]), testAccounts, end))
		missCount := history.GetCacheMissCount()
		requireRange(Page{From: end - blockEntryCount, End: end, Limit: blockEntryCount})
		require.Equal(t, missCount, history.GetCacheMissCount(), "the latest block was read from the log")
		for range 10 {
			from := random.Uint64N(end)
			requireRange(Page{From: from, End: from + 1 + random.Uint64N(end-from), Limit: 1 << random.IntN(8)})
			actual, isFound, err := history.FindByPosition(from)
			require.NoError(t, err)
			require.Equal(t, IsParty(0, entries[from].Operation), isFound, "position %d", from)
			if isFound {
				require.Equal(t, AppendEntry(entries[from], nil), AppendEntry(actual, nil))
			}
		}
	}
	require.Len(t, history.tail.blocks, maxTailBlockCount)
	require.NoError(t, history.Close())
}

func TestTailDropsABlockAboveItsSizeLimit(t *testing.T) {
	entry := generateEntries(rand.New(rand.NewPCG(5, 0)), 1)[0]
	entry.Operation.Memo = make([]byte, maxTailSizeBytes)
	var recent tail
	recent.addItems([]item{{Entry: entry}})
	_, isCovered := recent.readEntries(entry.Position, entry.Position+1, 1)
	require.False(t, isCovered)
	require.Zero(t, recent.sizeBytes)
}
