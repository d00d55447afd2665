// Package pebbledb is the only place where a node opens Pebble. It adds what Pebble lacks: a failed
// write is an error instead of a panic or an endless retry, and a damaged manifest is reported
// instead of dropping tables. journal/decisions/storage/disk-errors.md has the details.
package pebbledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/descriptorlimit"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	defaultMemtableSizeBytes = 2 << 20
	blockCacheSizeBytes      = 4 << 20
	maxLevel0TableCount      = 32
	maxOpenFileCount         = 1000
)

// Options configures a DB. The zero value suits a small derived index.
type Options struct {
	MemtableSizeBytes uint64
	// FlushesOnSync is for data that cannot be derived again. Pebble takes damage near the end of its
	// write-ahead log for a torn write, so a synced commit also waits until it is in a table.
	FlushesOnSync bool
}

// DB is an open database. After a failed write or a read of corrupt data, every commit fails.
type DB struct {
	directory string
	options   Options
	database  *pebble.DB
	// failed ends at the first error, which is its cause. halted also ends if Pebble cannot continue.
	failed, halted context.Context
	fail, halt     context.CancelCauseFunc
}

// Open opens or creates the database in directory.
func Open(fs vfs.FS, directory string, logger *slog.Logger, options Options) (*DB, error) {
	d := &DB{directory: directory, options: options}
	d.halted, d.halt = context.WithCancelCause(context.Background())
	d.failed, d.fail = context.WithCancelCause(d.halted)
	if err := durablefile.CreateDirectory(fs, directory); err != nil {
		return nil, d.describeError(err)
	}
	isCreated, err := verifyManifest(fs, directory)
	if err != nil {
		return nil, d.describeError(err)
	}
	pebbleOptions := d.buildOptions(fs, logger)
	// Without its manifest marker, Pebble would start again from the write-ahead log alone.
	pebbleOptions.ErrorIfNotExists = isCreated
	err = d.runUntilHalted(func() (err error) {
		d.database, err = pebble.Open(directory, pebbleOptions)
		// Pebble marks only some of its errors about unreadable or missing files as corruption.
		if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, os.ErrNotExist)) {
			return fmt.Errorf("%w: %w", durablefile.ErrCorrupt, err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return d, nil
}

func (d *DB) buildOptions(fs vfs.FS, logger *slog.Logger) *pebble.Options {
	memtableSizeBytes := cmp.Or(d.options.MemtableSizeBytes, defaultMemtableSizeBytes)
	halt := func(err error) { d.halt(d.describeError(err)) }
	options := &pebble.Options{
		FS: &haltingFS{FS: fs, halt: halt}, Logger: pebbleLogger{logger.With("directory", d.directory)},
		// The version is pinned, so that a library upgrade cannot change stored data.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble charges its memtables to its cache.
		MemTableSize: memtableSizeBytes, CacheSize: int64(2*memtableSizeBytes) + blockCacheSizeBytes,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 64,
		// L0CompactionThreshold counts sublevels, so it never applies to tables with disjoint keys.
		L0CompactionFileThreshold: maxLevel0TableCount, MaxOpenFiles: min(maxOpenFileCount, descriptorlimit.GetLimit().GetDatabaseShare()),
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				// A compaction that read corrupt data blocks nothing, so Close can still release the directory's lock.
				if pebble.IsCorruptionError(err) {
					d.fail(d.describeError(err))
				} else {
					halt(err)
				}
			},
			DataCorruption: func(information pebble.DataCorruptionInfo) {
				d.fail(d.describeError(fmt.Errorf("read %s: %w", information.Path, information.Details)))
			},
		},
	}
	// The default scheduler also wakes ten times per second to notice a higher concurrency limit. Ours is constant.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Most of the bytes are hashes, signatures and encrypted memos.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// runUntilHalted returns the result of write, or abandons it once the database has halted.
func (d *DB) runUntilHalted(write func() error) error {
	if d.halted.Err() == nil {
		result := make(chan error, 1)
		go func() { result <- write() }()
		select {
		case err := <-result:
			return d.describeError(err)
		case <-d.halted.Done():
		}
	}
	return context.Cause(d.halted)
}

func (d *DB) describeError(err error) error {
	if err == nil {
		return nil
	}
	if information := pebble.ExtractDataCorruptionInfo(err); information != nil {
		err = fmt.Errorf("read %s: %w", information.Path, information.Details)
	}
	if pebble.IsCorruptionError(err) && !errors.Is(err, durablefile.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", durablefile.ErrCorrupt, err)
	}
	return durablefile.NewPathError("database", d.directory, err)
}

// Get is pebble.DB.Get.
func (d *DB) Get(key []byte) ([]byte, io.Closer, error) {
	value, closer, err := d.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil, err
	}
	return value, closer, d.describeError(err)
}

// Iterator is a pebble.Iterator whose errors name the damaged file.
type Iterator struct {
	*pebble.Iterator
	owner *DB
}

// NewIter is pebble.DB.NewIter.
func (d *DB) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	iterator, err := d.database.NewIter(options)
	return &Iterator{iterator, d}, d.describeError(err)
}

// Close returns the error that ended the iteration, if any.
func (i *Iterator) Close() error { return i.owner.describeError(i.Iterator.Close()) }

// Close closes the database. A halted one keeps its resources until the process exits.
func (d *DB) Close() error { return d.runUntilHalted(d.database.Close) }

// Batch is a set of writes that Commit applies atomically.
type Batch struct {
	*pebble.Batch
	owner *DB
}

// NewBatch returns an empty batch.
func (d *DB) NewBatch() *Batch { return &Batch{d.database.NewBatch(), d} }

// Commit applies the batch.
func (b *Batch) Commit(options *pebble.WriteOptions) error {
	return b.commitBatch(options, options.GetSync() && b.owner.options.FlushesOnSync)
}

// CommitToLog is a synced Commit that ignores Options.FlushesOnSync, for frequent writes of short-lived data.
func (b *Batch) CommitToLog() error { return b.commitBatch(pebble.Sync, false) }

func (b *Batch) commitBatch(options *pebble.WriteOptions, needsFlush bool) error {
	if err := context.Cause(b.owner.failed); err != nil {
		return err
	}
	return b.owner.runUntilHalted(func() error {
		if err := b.Batch.Commit(options); err != nil || !needsFlush {
			return err
		}
		return b.owner.database.Flush()
	})
}

// Close releases the batch, unless an abandoned commit may still be using it.
func (b *Batch) Close() error {
	select {
	case <-b.owner.halted.Done():
		return nil
	default:
		return b.Batch.Close()
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf reports a violated invariant of Pebble, since no failed write reaches it. It must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
