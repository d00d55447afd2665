package pebbledb

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Only the operating system's file system has the process-wide table of locks.
func TestDatabaseCanBeRebuiltAfterACompactionFoundCorruption(t *testing.T) {
	t.Parallel()
	directory, logger := filepath.Join(t.TempDir(), "index"), slog.New(slog.DiscardHandler)
	var writeCount atomic.Int64
	writeTable := func(database *DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		return errors.Join(batch.Set([]byte("key"), make([]byte, 1000+writeCount.Add(1)), nil), batch.Commit(nil))
	}
	database, err := Open(vfs.Default, directory, logger, Options{FlushesOnSync: true})
	require.NoError(t, err)
	require.NoError(t, errors.Join(writeTable(database), database.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[500] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	database, err = Open(vfs.Default, directory, logger, Options{FlushesOnSync: true})
	require.NoError(t, err)
	for err == nil && writeCount.Load() < 60 {
		err = writeTable(database)
	}
	<-database.failed.Done()
	require.ErrorIs(t, context.Cause(database.failed), durablefile.ErrCorrupt)
	require.NoError(t, errors.Join(database.Close(), durablefile.RemoveDirectory(vfs.Default, directory)))
	database, err = Open(vfs.Default, directory, logger, Options{})
	require.NoError(t, err)
	require.NoError(t, database.Close())
}
