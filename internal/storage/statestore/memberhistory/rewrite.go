package memberhistory

import (
	"errors"
	"math"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// rewrittenLogDirectory is a complete log that replaces logDirectory when the history is next opened.
const rewrittenLogDirectory = "log.new"

// openLog opens the log, from which no segment is ever deleted.
func openLog(config Config) (*recordlog.Log, error) {
	if err := finishRewrite(config); err != nil {
		return nil, err
	}
	log, err := recordlog.Open(config.FS, config.FS.PathJoin(config.Directory, logDirectory), recordlog.Options{})
	if err != nil {
		return nil, err
	}
	if err := log.CheckSegmentIsHeld(recordlog.FirstSegmentNumber); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// prepareRewrite durably writes the log that fill produces. It takes effect when the history is next opened.
func (h *History) prepareRewrite(fill func(target *History) error) error {
	fs := h.config.FS
	return durablefile.BuildDirectory(fs, fs.PathJoin(h.config.Directory, rewrittenLogDirectory), func(temporaryDirectory string) error {
		log, err := recordlog.Open(fs, temporaryDirectory, recordlog.Options{})
		if err != nil {
			return err
		}
		target := &History{config: h.config, log: log}
		return errors.Join(fill(target), target.Sync(), log.Close())
	})
}

// finishRewrite replaces the log by a prepared one, if there is one, and removes what was derived from it.
func finishRewrite(config Config) error {
	fs := config.FS
	source, target := fs.PathJoin(config.Directory, rewrittenLogDirectory), fs.PathJoin(config.Directory, logDirectory)
	if _, err := fs.Stat(source); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(requestRepair(config), durablefile.RemoveDirectory(fs, fs.PathJoin(config.Directory, IndexDirectory))); err != nil {
		return err
	}
	if err := durablefile.RemoveDirectory(fs, target); err != nil {
		return err
	}
	return durablefile.Rename(fs, source, target)
}

// ResetBackfill keeps every entry, but makes FindLowestBackfill find nothing after the next Open. The caller
// must add nothing before it closes the history.
func (h *History) ResetBackfill() error {
	return h.prepareRewrite(func(target *History) error {
		for stored, err := range h.iterateRecords([]uint64{h.hashPrefix(entryKeyPrefix)}, Page{End: math.MaxUint64}) {
			if err == nil {
				err = target.addItems(stored.items, stored.EndPosition)
			}
			if err != nil {
				return err
			}
		}
		return target.addItems(nil, h.GetLedgerSize())
	})
}
