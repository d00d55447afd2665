// Package arrayfile stores an array of fixed-size elements, each with its own checksum. The caller
// tracks how many are valid.
package arrayfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const checksumSizeBytes = 4

// File is an open array. It is safe for concurrent use on different elements.
type File struct {
	path             string
	file             vfs.File
	elementSizeBytes int
	initialCount     uint64
}

// Open opens the array at path, and creates it if absent.
func Open(fs vfs.FS, path string, elementSizeBytes int) (*File, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	information, err := file.Stat()
	if err = errors.Join(err, durablefile.SyncDirectory(fs, fs.PathDir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{path, file, elementSizeBytes, uint64(information.Size()) / uint64(elementSizeBytes+checksumSizeBytes)}, nil
}

// GetInitialCount returns the number of elements, valid or not, that the file had when it was opened.
func (f *File) GetInitialCount() uint64 { return f.initialCount }

func (f *File) getOffset(index uint64) int64 {
	return int64(index) * int64(f.elementSizeBytes+checksumSizeBytes)
}

// Write stores the concatenated elements from index on.
func (f *File) Write(index uint64, elements []byte) error {
	if len(elements) == 0 {
		return nil
	}
	offset := f.getOffset(index)
	encoded := make([]byte, 0, f.getOffset(uint64(len(elements)/f.elementSizeBytes)))
	for element := range slices.Chunk(elements, f.elementSizeBytes) {
		encoded = binary.LittleEndian.AppendUint32(append(encoded, element...), durablefile.ComputeChecksum(index, element))
		index++
	}
	_, err := f.file.WriteAt(encoded, offset)
	return f.describeError("write", err)
}

// Read returns count concatenated elements from index on.
func (f *File) Read(index uint64, count int) ([]byte, error) {
	if count == 0 {
		return nil, nil
	}
	encoded := make([]byte, f.getOffset(uint64(count)))
	if _, err := f.file.ReadAt(encoded, f.getOffset(index)); err != nil {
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

// Sync makes every earlier write durable.
func (f *File) Sync() error { return f.describeError("sync", f.file.SyncData()) }

// Close closes the file without syncing it.
func (f *File) Close() error { return f.describeError("close", f.file.Close()) }

func (f *File) describeError(action string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", action, f.path, err)
}
