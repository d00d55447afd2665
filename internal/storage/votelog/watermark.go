package votelog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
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

// sectorSizeBytes bounds a watermark.
const sectorSizeBytes = 512

// Watermark is a file outside the data directory that names the vote log with the signer's latest vote, and the location
// of that log's last durable entry. It names a log durably before that log's first vote. The location is written after the
// log and no vote waits for it, so it can only lag.
type Watermark struct {
	// IsVoteRecord selects the records that need the watermark to name their log. Nil selects all.
	IsVoteRecord func(record []byte) bool
	// IsSharedWithEarlierRelease is set while an earlier release can still vote with the log. That release erases the log's ID
	// from the watermark, so FlagCopy leaves the identity pending.
	IsSharedWithEarlierRelease bool

	fs          vfs.FS
	path        string
	genesisHash protocol.Hash
	latest      atomic.Pointer[logPosition]
	isChanged   chan struct{}
	writeMutex  sync.Mutex
}

// logPosition is the value of a watermark. The zero value stands for an absent one.
type logPosition struct {
	genesisHash protocol.Hash
	location    recordlog.Location
	logID       protocol.Hash // Zero in a watermark of release 0.3.0 or 0.4.0.
}

// NewWatermark returns the watermark at path, which needs a call of Run.
func NewWatermark(fs vfs.FS, path string, genesisHash protocol.Hash) *Watermark {
	return &Watermark{fs: fs, path: path, genesisHash: genesisHash, isChanged: make(chan struct{}, 1)}
}

// storedWatermark is what a start finds at the watermark's path.
type storedWatermark struct {
	logPosition
	// isForThisLedger is false for an absent or corrupt file too.
	isForThisLedger bool
	// isUnreliable is set for a corrupt file, and for a copy of this ledger's watermark.
	isUnreliable bool
}

// readStored fails if the file exists and cannot be read, because its content may expose the log. w may be nil.
func (w *Watermark) readStored() (storedWatermark, error) {
	if w == nil {
		return storedWatermark{}, nil
	}
	position, fileID, err := w.decodeFile()
	switch {
	case errors.Is(err, os.ErrNotExist):
		return storedWatermark{}, nil
	case errors.Is(err, durablefile.ErrCorrupt):
		return storedWatermark{isUnreliable: true}, nil
	case err != nil:
		return storedWatermark{}, err
	}
	isForThisLedger := position.genesisHash == w.genesisHash
	return storedWatermark{position, isForThisLedger, isForThisLedger && !durablefile.HasFileID(w.path, fileID)}, nil
}

// decodeFile reads the frames that writeFile writes. An earlier release writes only the first, and can leave the last
// bytes of a longer one or a second frame behind it. The second frame therefore counts only if it repeats the location.
func (w *Watermark) decodeFile() (position logPosition, fileID string, _ error) {
	file, err := w.fs.Open(w.path)
	if err != nil {
		return position, "", err
	}
	defer file.Close()
	position, err = durablefile.DecodeFrame(file, func(reader *codec.Reader) logPosition {
		position := logPosition{genesisHash: protocol.ReadHash(reader), location: recordlog.ReadLocation(reader)}
		fileID = readFileID(reader)
		return position
	})
	var remainder []byte
	if err == nil {
		remainder, err = io.ReadAll(io.LimitReader(file, sectorSizeBytes))
	}
	if err == nil && len(remainder) >= len(position.logID) {
		position.logID, err = durablefile.DecodeFrame(bytes.NewReader(remainder), func(reader *codec.Reader) protocol.Hash {
			if logID := protocol.ReadHash(reader); recordlog.ReadLocation(reader) == position.location {
				return logID
			}
			return protocol.Hash{}
		})
	}
	if err != nil {
		return position, "", durablefile.NewPathError("read", w.path, err)
	}
	return position, fileID, nil
}

func (w *Watermark) advanceTo(logID protocol.Hash, location recordlog.Location) {
	w.latest.Store(&logPosition{w.genesisHash, location, logID})
	select {
	case w.isChanged <- struct{}{}:
	default:
	}
}

// Run writes each advance until ctx ends or a write fails.
func (w *Watermark) Run(ctx context.Context) error {
	for syncTime := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return w.writeLatest(true)
		case <-w.isChanged:
		}
		isDurable := time.Since(syncTime) >= watermarkSyncInterval
		if err := w.writeLatest(isDurable); err != nil {
			return err
		}
		if isDurable {
			syncTime = time.Now()
		}
	}
}

// writeLatest moves a durable write to a new file, so that an earlier copy that overwrites the file has another file's ID.
// On a full volume, it still overwrites the existing file.
func (w *Watermark) writeLatest(isDurable bool) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	if w.latest.Load() == nil {
		return nil // A node that never votes creates no file.
	}
	if isDurable && w.replaceFile() == nil {
		return nil
	}
	return w.writeFile(w.path, isDurable)
}

func (w *Watermark) replaceFile() error {
	temporaryPath := w.path + ".new"
	if err := errors.Join(durablefile.CreateDirectory(w.fs, w.fs.PathDir(w.path)), w.fs.RemoveAll(temporaryPath)); err != nil {
		return err
	}
	if err := w.writeFile(temporaryPath, true); err != nil {
		return err
	}
	return durablefile.Rename(w.fs, temporaryPath, w.path)
}

// writeFile overwrites the frames at path with one write within one sector. The first frame is that of releases 0.3.0 and
// 0.4.0, which ignore a watermark that they cannot decode, and may run again on an older data directory.
func (w *Watermark) writeFile(path string, isDurable bool) error {
	file, err := w.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	latest := w.latest.Load()
	payload := codec.AppendBytes(latest.location.AppendTo(latest.genesisHash.AppendTo(nil)), []byte(durablefile.GetFileID(path)))
	var frames bytes.Buffer
	if err = errors.Join(durablefile.WriteFrame(&frames, payload), durablefile.WriteFrame(&frames, latest.location.AppendTo(latest.logID.AppendTo(nil)))); err == nil {
		_, err = file.WriteAt(frames.Bytes(), 0)
	}
	if err == nil && isDurable {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
