package statestore

import (
	"errors"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/diskformat"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/memberhistory"
)

// NewFormat2Migration returns the migration that moves the member history of the store in directory from Pebble to a log.
func NewFormat2Migration(fs vfs.FS, directory string, logger *slog.Logger) diskformat.Migration {
	source, target := fs.PathJoin(directory, format1HistoryDirectory), fs.PathJoin(directory, memberHistoryDirectory)
	return diskformat.Migration{
		Prepare: func() error {
			_, err := fs.Stat(source)
			if errors.Is(err, os.ErrNotExist) {
				return nil
			}
			if err == nil {
				err = durablefile.RemoveDirectory(fs, target) // The result of an interrupted attempt.
			}
			if err != nil {
				return err
			}
			logger.Info("converting the member history to disk format 2", "directory", source)
			return memberhistory.ConvertFormat1(fs, source, target, logger)
		},
		CleanUp: func() error { return durablefile.RemoveDirectory(fs, source) },
	}
}
