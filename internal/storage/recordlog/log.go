// Package recordlog is a segmented append-only log of checksummed records.
//
// All methods are safe for concurrent use. Append does not wait for a concurrent Sync, except when
// it starts a segment. Readers wait for neither.
package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Size limits. Together they keep every offset below 2^32.
const (
	DefaultSegmentSizeBytes = 64 << 20
	MaxSegmentSizeBytes     = 1 << 30
	MaxPayloadSizeBytes     = 1 << 30
)

// cachedTailBytes is how much of the active segment stays in the page cache. A node writes megabytes
// per second that it rarely reads again, and reusing those pages is cheaper than faulting in new ones.
const cachedTailBytes = 4 << 20

// maxJoinedPayloadBytes is the size up to which copying a payload behind its header is cheaper than a
// second system call.
const maxJoinedPayloadBytes = 32 << 10

var (
	// ErrCorrupt reports damage to data that was synced.
	ErrCorrupt = durablefile.ErrCorrupt
	// ErrDeleted reports a location in a segment that DeleteBefore removed.
	ErrDeleted = errors.New("record was deleted")
)

// Options configures a Log.
type Options struct {
	// SegmentSizeBytes is the size at which the next append starts a new segment. Zero means
	// DefaultSegmentSizeBytes.
	SegmentSizeBytes int
}

// Log is an open record log.
type Log struct {
	fs               vfs.FS
	directory        string
	segmentSizeBytes uint32
	firstSegment     atomic.Uint32
	end              atomic.Pointer[Location] // Where the next record starts.

	deleteMutex sync.Mutex
	// syncMutex keeps file open during an fsync. It is taken before mutex.
	syncMutex        sync.Mutex
	evictedSizeBytes uint32 // Guarded by syncMutex.

	// fileMutex keeps file open during a Read. It is taken after mutex, to change file or segment.
	fileMutex sync.RWMutex

	mutex           sync.Mutex
	segment         segmentHeader
	file            vfs.File
	syncedSizeBytes uint32
	writeBuffer     []byte
	isDirty         bool  // A record was appended since the last fsync began.
	err             error // The first failed write or fsync, or os.ErrClosed.
}

// Open opens the log in directory, and creates it if absent. It discards a torn tail and reads only
// the last segment. Every record that remains is durable.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	segmentSizeBytes := cmp.Or(options.SegmentSizeBytes, DefaultSegmentSizeBytes)
	if segmentSizeBytes < 0 || segmentSizeBytes > MaxSegmentSizeBytes {
		return nil, fmt.Errorf("segment size %d is outside 1 to %d bytes", segmentSizeBytes, MaxSegmentSizeBytes)
	}
	log := &Log{fs: fs, directory: directory, segmentSizeBytes: uint32(segmentSizeBytes)}
	if err := log.recoverSegments(); err != nil {
		if log.file != nil {
			err = errors.Join(err, log.file.Close())
		}
		return nil, durablefile.NewPathError("open record log", directory, err)
	}
	return log, nil
}

func (l *Log) getSegmentPath(number uint32) string {
	return l.fs.PathJoin(l.directory, getSegmentName(number))
}

func getSegmentName(number uint32) string { return fmt.Sprintf("%010d.log", number) }

// Append adds a record, which is readable at once and durable after Sync. It does not retain payload.
func (l *Log) Append(payload []byte) (Location, error) {
	if len(payload) > MaxPayloadSizeBytes {
		return Location{}, fmt.Errorf("payload size %d exceeds the maximum %d", len(payload), MaxPayloadSizeBytes)
	}
	if l.isSegmentFull() {
		l.rotateSegment()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDirty = true
	return l.writeRecordLocked(uint32(len(payload)), payload)
}

func (l *Log) isSegmentFull() bool {
	return l.end.Load().Offset >= max(l.segmentSizeBytes, segmentHeaderSizeBytes+1)
}

func (l *Log) writeRecordLocked(sizeField uint32, payload []byte) (Location, error) {
	if l.err != nil {
		return Location{}, l.err
	}
	location := *l.end.Load()
	location.Size = uint32(len(payload))
	header := newRecordHeader(l.segment, location.Offset, sizeField, l.syncedSizeBytes, payload)
	l.writeBuffer = append(l.writeBuffer[:0], header[:]...)
	if len(payload) <= maxJoinedPayloadBytes {
		l.writeBuffer, payload = append(l.writeBuffer, payload...), nil
	}
	_, err := l.file.WriteAt(l.writeBuffer, int64(location.Offset))
	if err == nil && len(payload) > 0 {
		_, err = l.file.WriteAt(payload, int64(location.Offset)+recordHeaderSizeBytes)
	}
	if err != nil {
		return Location{}, l.recordFailureLocked(err)
	}
	l.end.Store(&Location{Segment: location.Segment, Offset: location.getEndOffset()})
	return location, nil
}

// recordFailureLocked makes err permanent: after a failed write or fsync the content of the file is
// unknown, and a second fsync may succeed without writing anything.
func (l *Log) recordFailureLocked(err error) error {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("write %s: %w", l.getSegmentPath(l.segment.number), err)
	}
	return l.err
}

// rotateSegment seals the full segment and starts the next. It leaves a failure in l.err.
func (l *Log) rotateSegment() {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil && l.isSegmentFull() && l.recordFailureLocked(l.file.SyncData()) == nil {
		_ = l.recordFailureLocked(l.startSegment(l.segment.number+1, l.end.Load().Offset))
	}
}

// startSegment creates a segment and makes it the active one. The first previousSizeBytes of the
// previous segment must be durable.
func (l *Log) startSegment(number, previousSizeBytes uint32) error {
	header := segmentHeader{number: number, salt: rand.Uint32(), previousSizeBytes: previousSizeBytes}
	if err := durablefile.Replace(l.fs, l.getSegmentPath(number), func(file vfs.File) error {
		_, err := file.Write(header.encodeHeader())
		return err
	}); err != nil {
		return err
	}
	return l.activateSegment(header, segmentHeaderSizeBytes)
}

func (l *Log) activateSegment(header segmentHeader, sizeBytes uint32) error {
	file, err := l.fs.OpenReadWrite(l.getSegmentPath(header.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	previousFile := l.file
	l.fileMutex.Lock()
	l.segment, l.file, l.syncedSizeBytes, l.evictedSizeBytes = header, file, sizeBytes, 0
	l.fileMutex.Unlock()
	l.end.Store(&Location{Segment: header.number, Offset: sizeBytes})
	if previousFile != nil {
		return previousFile.Close()
	}
	return nil
}

// Sync makes every earlier append durable. After one failure every later Append and Sync fails.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || !l.isDirty {
		return l.err
	}
	l.isDirty = false
	sizeBytes := l.end.Load().Offset
	l.mutex.Unlock()
	err := l.file.SyncData()
	if err == nil && sizeBytes >= l.evictedSizeBytes+2*cachedTailBytes {
		l.evictedSizeBytes = sizeBytes - cachedTailBytes
		evictPages(l.file, int64(l.evictedSizeBytes))
	}
	l.mutex.Lock()
	if err != nil {
		return l.recordFailureLocked(err)
	}
	// The marker lets Open tell damage to the last synced record from a torn write.
	l.syncedSizeBytes = sizeBytes
	_, err = l.writeRecordLocked(syncMarkerSize, nil)
	return err
}

// DeleteBefore removes the segments that precede the segment of location.
func (l *Log) DeleteBefore(location Location) error {
	l.deleteMutex.Lock()
	defer l.deleteMutex.Unlock()
	for number := l.firstSegment.Load(); number < min(location.Segment, l.end.Load().Segment); number++ {
		l.firstSegment.Store(number + 1)
		if err := l.fs.Remove(l.getSegmentPath(number)); err != nil {
			return err
		}
		// One fsync per removal keeps the remaining segments contiguous after a crash.
		if err := durablefile.SyncDirectory(l.fs, l.directory); err != nil {
			return err
		}
	}
	return nil
}

// Close syncs and closes the log.
func (l *Log) Close() error {
	err := l.Sync()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
		l.file, l.err = nil, fmt.Errorf("record log %s: %w", l.directory, os.ErrClosed)
	}
	return err
}
