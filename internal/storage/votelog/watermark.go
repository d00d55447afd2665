package votelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// watermarkSyncInterval bounds the votes that a watermark lacks after a power loss.
const watermarkSyncInterval = time.Second

// Watermark is a file outside the data directory with the location of a vote log's last durable entry. A log that
// ends before it is an old copy. It is written after the log and no vote waits for it, so it can only lag.
type Watermark struct {
	fs          vfs.FS
	path        string
	genesisHash protocol.Hash
	latest      atomic.Pointer[recordlog.Location]
	isChanged   chan struct{}
}

// NewWatermark returns the watermark at path, which needs a call of Run.
func NewWatermark(fs vfs.FS, path string, genesisHash protocol.Hash) *Watermark {
	return &Watermark{fs: fs, path: path, genesisHash: genesisHash, isChanged: make(chan struct{}, 1)}
}

// readContent returns the stored location, and the result of durablefile.GetFileID when that was written.
func (w *Watermark) readContent() (location recordlog.Location, fileID string, err error) {
	location, err = durablefile.DecodeFile(w.fs, w.path, func(reader *codec.Reader) recordlog.Location {
		if protocol.ReadHash(reader) != w.genesisHash {
			reader.Fail("it belongs to another ledger")
		}
		stored := recordlog.ReadLocation(reader)
		fileID = readFileID(reader)
		return stored
	})
	return location, fileID, err
}

// checkLogEnd returns ErrCorrupt if the log's last entry, at last, precedes the watermark. An unreadable one proves nothing.
func (w *Watermark) checkLogEnd(last recordlog.Location) error {
	expected, _, err := w.readContent()
	if err == nil && last.Compare(expected) < 0 {
		return fmt.Errorf("%w: the vote log is an old copy: it ends at %+v, but %s shows that it had reached %+v", recordlog.ErrCorrupt, last, w.path, expected)
	}
	return nil
}

// Remove lets the next log start at any location.
func (w *Watermark) Remove() error {
	if _, err := w.fs.Stat(w.path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(w.fs.Remove(w.path), durablefile.SyncDirectory(w.fs, w.fs.PathDir(w.path)))
}

func (w *Watermark) advanceTo(location recordlog.Location) {
	w.latest.Store(&location)
	select {
	case w.isChanged <- struct{}{}:
	default:
	}
}

// Run writes each advance until ctx ends or a write fails.
func (w *Watermark) Run(ctx context.Context) (err error) {
	select {
	case <-ctx.Done():
	case <-w.isChanged:
	}
	if w.latest.Load() == nil {
		return nil // A node that never votes creates no file.
	}
	if err := durablefile.CreateDirectory(w.fs, w.fs.PathDir(w.path)); err != nil {
		return err
	}
	file, err := w.fs.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	fileID := durablefile.GetFileID(w.path)
	defer func() { err = errors.Join(err, w.writeLatest(file, fileID), file.SyncData(), file.Close()) }()
	for syncTime := (time.Time{}); err == nil; {
		if err = w.writeLatest(file, fileID); err == nil && time.Since(syncTime) >= watermarkSyncInterval {
			err, syncTime = file.SyncData(), time.Now()
		}
		select {
		case <-ctx.Done():
			return err
		case <-w.isChanged:
		}
	}
	return err
}

// writeLatest overwrites the frame with one write within one sector.
func (w *Watermark) writeLatest(file vfs.File, fileID string) error {
	var frame bytes.Buffer
	if err := durablefile.WriteFrame(&frame, codec.AppendBytes(w.latest.Load().AppendTo(w.genesisHash.AppendTo(nil)), []byte(fileID))); err != nil {
		return err
	}
	_, err := file.WriteAt(frame.Bytes(), 0)
	return err
}
