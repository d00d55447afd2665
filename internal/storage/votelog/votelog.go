// Package votelog stores a signer's vote records, which the finality package defines.
package votelog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

const (
	segmentSizeBytes = 4 << 20
	corruptSuffix    = ".corrupt"
)

// Contents is what a log held when it was opened.
type Contents struct {
	Records [][]byte
	// IsIntact is false if the log was missing or corrupt. The signer must then recover before it votes.
	IsIntact bool
	// Corruption describes the damage, if there was any. The damaged files are kept beside the log.
	Corruption error
}

// Log is an open vote log. Each write is one atomic entry, and its contents are the records from the
// last replacing entry on. It is not safe for concurrent use.
type Log struct {
	fs          vfs.FS
	directory   string
	log         *recordlog.Log
	watermark   *Watermark
	last        recordlog.Location // The last written entry.
	isDirty     bool
	replacement recordlog.Location // The last replacing entry, until the older ones are deleted.
	identity    logIdentity
	// ownsWatermark is set while each Sync advances the watermark. isUnconfirmed is a result of readIdentity and compareWithWatermark.
	ownsWatermark, isUnconfirmed bool
	// mayPrecedeFirstVote is set for a log of release 0.4.0 or earlier without a vote and a watermark, which equals its copies.
	mayPrecedeFirstVote bool
}

// Open opens the log in directory, or an empty one in place of a missing or corrupt log.
func Open(fs vfs.FS, directory string) (*Log, Contents, error) {
	return OpenWithWatermark(fs, directory, nil)
}

// OpenWithWatermark is Open, but also takes a log for corrupt that precedes watermark or that another log has superseded.
// From the log's first vote on, each Sync advances watermark, which may be nil.
func OpenWithWatermark(fs vfs.FS, directory string, watermark *Watermark) (*Log, Contents, error) {
	log, contents, err := openExisting(fs, directory, watermark)
	if !errors.Is(err, recordlog.ErrCorrupt) {
		return log, contents, err
	}
	corruption := err
	if err := fs.RemoveAll(directory + corruptSuffix); err != nil {
		return nil, Contents{}, err
	}
	if err := fs.Rename(directory, directory+corruptSuffix); err != nil {
		return nil, Contents{}, err
	}
	if err := durablefile.SyncDirectory(fs, fs.PathDir(directory)); err != nil {
		return nil, Contents{}, err
	}
	log, _, err = openExisting(fs, directory, watermark)
	return log, Contents{Corruption: corruption}, err
}

func openExisting(fs vfs.FS, directory string, watermark *Watermark) (*Log, Contents, error) {
	log, err := recordlog.Open(fs, directory, recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	if err != nil {
		return nil, Contents{}, err
	}
	contents, last, err := scanContents(log, directory)
	opened := &Log{fs: fs, directory: directory, log: log, watermark: watermark, last: last}
	if err == nil {
		err = opened.readIdentity()
	}
	if err == nil && contents.IsIntact && watermark != nil {
		err = opened.compareWithWatermark(contents)
	}
	if err != nil {
		return nil, Contents{}, errors.Join(err, log.Close())
	}
	return opened, contents, nil
}

func scanContents(log *recordlog.Log, directory string) (contents Contents, last recordlog.Location, err error) {
	err = log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		last = location
		reader := codec.NewReader(payload)
		if reader.ReadBool("replacement flag") {
			contents = Contents{IsIntact: true}
		}
		for contents.IsIntact && reader.HasMore() {
			contents.Records = append(contents.Records, reader.ReadBytes("record size", math.MaxInt32))
		}
		if err := reader.GetError(); err != nil {
			return fmt.Errorf("%w in %s: %w", recordlog.ErrCorrupt, directory, err)
		}
		return nil
	})
	return contents, last, err
}

// ReadContents returns what the log holds after a Sync.
func (l *Log) ReadContents() (Contents, error) {
	contents, _, err := scanContents(l.log, l.directory)
	return contents, err
}

// Write appends records, or replaces the log's contents with them. They are durable after Sync.
func (l *Log) Write(records [][]byte, isReplacement bool) error {
	if len(records) == 0 && !isReplacement {
		return nil
	}
	if l.watermark != nil && !l.ownsWatermark && l.containsVote(records) {
		if err := l.claimWatermark(); err != nil {
			return err
		}
	}
	return l.appendEntry(records, isReplacement)
}

func (l *Log) appendEntry(records [][]byte, isReplacement bool) error {
	payload := codec.AppendBool(nil, isReplacement)
	for _, record := range records {
		payload = codec.AppendBytes(payload, record)
	}
	location, err := l.log.Append(payload)
	if l.isDirty, l.last = true, location; isReplacement {
		l.replacement = location
	}
	return err
}

// Sync makes every earlier write durable.
func (l *Log) Sync() error {
	if !l.isDirty {
		return nil
	}
	if err := l.log.Sync(); err != nil {
		return err
	}
	if l.ownsWatermark {
		l.watermark.advanceTo(l.identity.id, l.last)
	}
	replacement := l.replacement
	if l.isDirty, l.replacement = false, (recordlog.Location{}); replacement == l.replacement {
		return nil
	}
	return l.log.DeleteBefore(replacement)
}

// Close syncs and closes the log.
func (l *Log) Close() error { return l.log.Close() }
