package statestore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntryCountEqualsTheMemberHistory(t *testing.T) {
	t.Parallel()
	t.Run(latestVersionName, func(t *testing.T) {
		t.Parallel()
		f := newGapFixture(t)
		countEntries := func(end uint64) uint64 {
			entries, err := f.store.history.ReadEntries(0, end, math.MaxInt)
			require.NoError(t, err)
			return uint64(len(entries))
		}
		head := f.store.GetHead() // It has its counts from a snapshot.
		require.Less(t, countEntries(head.Checkpoint.LedgerSize), head.Records.GetEntryCount(testSelf))
		f.fillGaps(t, f.store)
		require.Equal(t, countEntries(head.Checkpoint.LedgerSize), head.Records.GetEntryCount(testSelf))
		for _, commit := range f.chain.commits {
			for _, diff := range commit.diffs {
				require.Equal(t, countEntries(diff.Checkpoint.LedgerSize), diff.Records.GetEntryCount(testSelf), "height %d", diff.Height)
			}
		}
	})
}
