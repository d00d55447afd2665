// Package pebbledb opens the small Pebble databases that hold derived indexes.
package pebbledb

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open opens or creates the database in directory. Its format version is pinned, so that a library
// upgrade cannot change stored data.
func Open(fs vfs.FS, directory string, logger *slog.Logger) (*pebble.DB, error) {
	database, err := pebble.Open(directory, &pebble.Options{
		FS:                 fs,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebbleLogger{logger.With("directory", directory)},
		CacheSize:          4 << 20,
		MemTableSize:       2 << 20,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	return database, nil
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf is how Pebble reports a failed write to its log, or corruption. It must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...), "recovery", "free disk space or repair the disk, then start the node again")
	os.Exit(1)
}
