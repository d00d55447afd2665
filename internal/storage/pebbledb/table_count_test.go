package pebbledb

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSyncedCommitsOfDisjointKeysDoNotAccumulateTables(t *testing.T) {
	database, err := Open(vfs.NewMem(), "database", slog.New(slog.DiscardHandler), Options{FlushesOnSync: true})
	require.NoError(t, err)
	defer database.Close()
	for number := range uint64(300) {
		batch := database.NewBatch()
		require.NoError(t, batch.Set(binary.BigEndian.AppendUint64(nil, number), nil, nil))
		require.NoError(t, batch.Commit(pebble.Sync))
		require.NoError(t, batch.Close())
	}
	require.Eventually(t, func() bool { return database.database.Metrics().Levels[0].TablesCount < 64 }, 10*time.Second, 10*time.Millisecond)
	t.Log(database.database.Metrics().Total().TablesCount)
}
