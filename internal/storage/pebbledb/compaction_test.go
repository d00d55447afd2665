package pebbledb

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Without the scheduler's timer, only the end of one compaction starts a waiting one. A lost wakeup would stop all writes.
func TestCompactionsKeepUpWithoutAPeriodicGrant(t *testing.T) {
	options := (&DB{}).buildOptions(vfs.NewMem(), slog.New(slog.DiscardHandler))
	database, err := pebble.Open("/database", options)
	require.NoError(t, err)
	defer database.Close()
	for flushIndex := range 5 * options.L0StopWritesThreshold {
		for prefix := range byte(16) {
			require.NoError(t, database.Set([]byte{prefix, byte(flushIndex)}, make([]byte, 100), pebble.NoSync))
		}
		require.NoError(t, database.Flush())
	}
	require.Eventually(t, func() bool {
		return int(database.Metrics().Levels[0].Sublevels) < options.L0CompactionThreshold
	}, time.Minute, time.Millisecond)
}
