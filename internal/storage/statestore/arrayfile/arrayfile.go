// Package arrayfile stores an array of fixed-size elements, each with its own checksum, in segment
// files. The caller tracks which are valid.
package arrayfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	checksumSizeBytes   = 4
	segmentElementCount = 1 << 20
)

// File is an open array. One goroutine writes; any may call the other methods.
type File struct {
	fs               vfs.FS
	path             string
	elementSizeBytes int
	initialCount     uint64

	// Only the active segment is open, and only it can have unsynced writes.
	mutex         sync.RWMutex
	active        vfs.File
	activeSegment uint64
}

// Open opens the array at path, and creates it if absent.
func Open(fs vfs.FS, path string, elementSizeBytes int) (*File, error) {
	f := &File{fs: fs, path: path, elementSizeBytes: elementSizeBytes}
	segments, err := f.listSegments()
	if err == nil {
		err = f.activateSegment(slices.Max(append(segments, 0)))
	}
	if err != nil {
		return nil, err
	}
	information, err := f.active.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	f.initialCount = f.activeSegment*segmentElementCount + uint64(information.Size()/f.getSizeBytes(1))
	return f, nil
}

func (f *File) getSegmentPath(segment uint64) string {
	if segment == 0 {
		return f.path
	}
	return fmt.Sprintf("%s.%d", f.path, segment)
}

func (f *File) listSegments() (segments []uint64, _ error) {
	names, err := f.fs.List(f.fs.PathDir(f.path))
	for _, name := range names {
		segment, _ := strconv.ParseUint(name[strings.LastIndexByte(name, '.')+1:], 10, 64) // Segment 0 has no number.
		if name == f.fs.PathBase(f.getSegmentPath(segment)) {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

func (f *File) activateSegment(segment uint64) error {
	if f.active != nil {
		if err := f.active.SyncData(); err != nil {
			return err
		}
	}
	file, err := f.fs.OpenReadWrite(f.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := durablefile.SyncDirectory(f.fs, f.fs.PathDir(f.path)); err != nil {
		return errors.Join(err, file.Close())
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.active != nil {
		err = f.active.Close()
	}
	f.active, f.activeSegment = file, segment
	return err
}

// GetInitialCount returns the index after the last element, valid or not, that the array had when it was opened.
func (f *File) GetInitialCount() uint64 { return f.initialCount }

func (f *File) getSizeBytes(count uint64) int64 {
	return int64(count) * int64(f.elementSizeBytes+checksumSizeBytes)
}

// visitSegments splits encoded, the stored elements from index on, at the segment boundaries.
func (f *File) visitSegments(index uint64, encoded []byte, visit func(segment uint64, part []byte, offset int64) error) error {
	for segment, first := index/segmentElementCount, index%segmentElementCount; len(encoded) > 0; segment, first = segment+1, 0 {
		part := encoded[:min(int64(len(encoded)), f.getSizeBytes(segmentElementCount-first))]
		if err := visit(segment, part, f.getSizeBytes(first)); err != nil {
			return err
		}
		encoded = encoded[len(part):]
	}
	return nil
}

// Write stores the concatenated elements from index on.
func (f *File) Write(index uint64, elements []byte) error {
	encoded, nextIndex := make([]byte, 0, f.getSizeBytes(uint64(len(elements)/f.elementSizeBytes))), index
	for element := range slices.Chunk(elements, f.elementSizeBytes) {
		encoded = binary.LittleEndian.AppendUint32(append(encoded, element...), durablefile.ComputeChecksum(nextIndex, element))
		nextIndex++
	}
	return f.describeError("write", f.visitSegments(index, encoded, func(segment uint64, part []byte, offset int64) error {
		if segment != f.activeSegment {
			if err := f.activateSegment(segment); err != nil {
				return err
			}
		}
		_, err := f.active.WriteAt(part, offset)
		return err
	}))
}

// Read returns count concatenated elements from index on.
func (f *File) Read(index uint64, count int) ([]byte, error) {
	encoded := make([]byte, f.getSizeBytes(uint64(count)))
	if err := f.visitSegments(index, encoded, f.readSegment); err != nil {
		return nil, f.describeError("read", durablefile.ClassifyReadError(err))
	}
	elements := encoded[:0]
	for stored := range slices.Chunk(encoded, f.elementSizeBytes+checksumSizeBytes) {
		element := stored[:f.elementSizeBytes]
		if binary.LittleEndian.Uint32(stored[f.elementSizeBytes:]) != durablefile.ComputeChecksum(index, element) {
			return nil, f.describeError("read", fmt.Errorf("%w: element %d fails its checksum", durablefile.ErrCorrupt, index))
		}
		elements = append(elements, element...)
		index++
	}
	return elements, nil
}

func (f *File) readSegment(segment uint64, part []byte, offset int64) (err error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	file := f.active
	if segment != f.activeSegment {
		if file, err = f.fs.Open(f.getSegmentPath(segment)); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: segment %d does not exist", durablefile.ErrCorrupt, segment)
		} else if err != nil {
			return err
		}
		defer file.Close()
	}
	_, err = file.ReadAt(part, offset)
	return err
}

// DeleteBefore removes the segments that precede both the element before index and the active segment.
func (f *File) DeleteBefore(index uint64) error {
	f.mutex.RLock()
	firstKept := min((max(index, 1)-1)/segmentElementCount, f.activeSegment)
	f.mutex.RUnlock()
	segments, err := f.listSegments()
	for _, segment := range segments {
		if segment < firstKept {
			err = errors.Join(err, f.fs.Remove(f.getSegmentPath(segment)))
		}
	}
	return f.describeError("truncate", err)
}

// Sync makes every earlier write durable.
func (f *File) Sync() error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.describeError("sync", f.active.SyncData())
}

// Close closes the array without syncing it.
func (f *File) Close() error { return f.describeError("close", f.active.Close()) }

func (f *File) describeError(action string, err error) error {
	if err == nil {
		return nil
	}
	return durablefile.NewPathError(action, f.path, err)
}
