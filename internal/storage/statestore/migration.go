package statestore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/diskformat"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// NewFormat2Migration returns the migration that moves the member history of the store in directory from Pebble to a log.
func NewFormat2Migration(fs vfs.FS, directory string, logger *slog.Logger) diskformat.Migration {
	source, target := fs.PathJoin(directory, format1HistoryDirectory), fs.PathJoin(directory, memberHistoryDirectory)
	return diskformat.Migration{
		Prepare: func() error {
			if _, err := fs.Stat(source); errors.Is(err, os.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			if isKept, err := keepConvertedHistory(fs, directory, logger); isKept || err != nil {
				return err
			}
			logger.Info("converting the member history to disk format 2", "directory", source)
			return durablefile.BuildDirectory(fs, target, func(temporaryDirectory string) error {
				return memberhistory.ConvertFormat1(fs, source, temporaryDirectory, logger)
			})
		},
		CleanUp: func() error { return durablefile.RemoveDirectory(fs, source) },
	}
}

// keepConvertedHistory reports whether the store has a history of format 2 that makes the conversion unnecessary, as
// after release 0.1.0 was started on a converted directory. It renames any other, which may hold backfilled entries.
func keepConvertedHistory(fs vfs.FS, directory string, logger *slog.Logger) (isKept bool, _ error) {
	target := fs.PathJoin(directory, memberHistoryDirectory)
	if _, err := fs.Stat(target); errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	savepoint, err := peekSavepoint(fs, directory)
	if err != nil {
		return false, err
	}
	targetSize, err := memberhistory.ReadLedgerSize(fs, target)
	if err != nil || targetSize >= savepoint.getLedgerSize() {
		return true, err // The replay from the savepoint completes it.
	}
	sourceSize, err := memberhistory.ReadFormat1LedgerSize(fs, fs.PathJoin(directory, format1HistoryDirectory), logger)
	if err != nil || targetSize >= sourceSize {
		return true, err
	}
	newPath := fmt.Sprintf("%s.before-%d", target, targetSize)
	logger.Warn("setting aside an outdated member history", "directory", newPath, "ledger_size", targetSize, "expected_ledger_size", sourceSize)
	return false, durablefile.Rename(fs, target, newPath)
}
