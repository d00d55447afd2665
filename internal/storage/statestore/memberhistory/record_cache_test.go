package memberhistory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The member's entries fill more than maxCachedRecordCount records, so the second pass follows evictions.
func TestLookUpsByPositionShareDecodedRecords(t *testing.T) {
	entries := generateEntries(rand.New(rand.NewPCG(3, 0)), 8000)
	config := Config{FS: vfs.NewMem(), Directory: "/history", References: newAmountReferences(7)}
	history := openHistory(t, config)
	require.NoError(t, history.Add(slices.Values(entries), testAccounts, uint64(len(entries))))
	require.NoError(t, history.Close())
	history = openHistory(t, config) // With an empty tail.
	var ownCount, otherCount uint64
	for _, expected := range slices.Repeat(entries, 2) {
		actual, isFound, err := history.FindByPosition(expected.Position)
		require.NoError(t, err)
		require.Equal(t, IsParty(0, expected.Operation), isFound, "position %d", expected.Position)
		if !isFound {
			otherCount++
			continue
		}
		ownCount++
		require.Equal(t, AppendEntry(expected, nil), AppendEntry(actual, nil))
	}
	decodedCount := history.GetCacheMissCount() - otherCount
	require.Greater(t, decodedCount, uint64(2*maxCachedRecordCount))
	require.Less(t, decodedCount, ownCount/typicalRecordEntryCount)
	require.NoError(t, history.Close())
}
