// Package backup copies the data directory of a running node, and restores such a copy.
//
// A backup is the directory as SIGKILL would have left it at one instant. Every store recovers from
// that state, so this package knows nothing about their files. journal/decisions/storage/backup.md has the reasons.
package backup

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileSystem is the operating system's file system, with point-in-time images of a directory. Every
// change under that directory must go through it. No method of vfs.FS truncates a file.
type FileSystem struct {
	vfs.FS
	// barrier is held for reading during each change, but not during an fsync, and for writing while an
	// image starts or ends.
	barrier sync.RWMutex
	image   *Image // Nil unless a backup is in progress.
	// recycledFiles maps the inode of each open file from ReuseForWrite to its *writableFile.
	recycledFiles sync.Map
}

// NewFileSystem wraps inner, which must store its files in the operating system's file system.
func NewFileSystem(inner vfs.FS) *FileSystem { return &FileSystem{FS: inner} }

func (f *FileSystem) applyChange(change func() error) error {
	f.barrier.RLock()
	defer f.barrier.RUnlock()
	return change()
}

func (f *FileSystem) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	f.barrier.RLock()
	defer f.barrier.RUnlock()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &writableFile{File: file, fileSystem: f}, nil
}

// Create implements vfs.FS.
func (f *FileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) {
		f.pinFiles(name)
		return f.FS.Create(name, category)
	})
}

// OpenReadWrite implements vfs.FS.
func (f *FileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS. Pebble overwrites a recycled write-ahead log whole, which is more than
// an image can preserve. So none is recycled during an image, and an image omits the old content of one.
func (f *FileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.barrier.RLock()
	defer f.barrier.RUnlock()
	if f.image != nil {
		f.pinFiles(oldName, newName)
		// Create unlinks the file that the image holds, and leaves an empty one to recycle.
		empty, err := f.FS.Create(oldName, category)
		if err != nil {
			return nil, err
		}
		if err := empty.Close(); err != nil {
			return nil, err
		}
	}
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	recycled := &writableFile{File: file, fileSystem: f, recycledInode: getInode(info)}
	f.recycledFiles.Store(recycled.recycledInode, recycled)
	return recycled, nil
}

// getUsedSize returns the size of a file without the old content of a recycled one. It needs the barrier.
func (f *FileSystem) getUsedSize(info fs.FileInfo) int64 {
	if file, isRecycled := f.recycledFiles.Load(getInode(info)); isRecycled {
		return file.(*writableFile).offset
	}
	return info.Size()
}

// Link implements vfs.FS.
func (f *FileSystem) Link(oldName, newName string) error {
	return f.applyChange(func() error { return f.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (f *FileSystem) Rename(oldName, newName string) error {
	return f.applyUnlinkingChange(func() error { return f.FS.Rename(oldName, newName) }, oldName, newName)
}

// Remove implements vfs.FS.
func (f *FileSystem) Remove(name string) error {
	return f.applyUnlinkingChange(func() error { return f.FS.Remove(name) }, name)
}

// RemoveAll implements vfs.FS.
func (f *FileSystem) RemoveAll(name string) error {
	return f.applyUnlinkingChange(func() error { return f.FS.RemoveAll(name) }, name)
}

// MkdirAll implements vfs.FS.
func (f *FileSystem) MkdirAll(name string, mode os.FileMode) error {
	return f.applyChange(func() error { return f.FS.MkdirAll(name, mode) })
}

// Unwrap implements vfs.FS.
func (f *FileSystem) Unwrap() vfs.FS { return f.FS }

// writableFile saves, for the image in progress, the bytes that a write replaces.
type writableFile struct {
	vfs.File
	fileSystem    *FileSystem
	offset        int64 // Of the next Read or Write.
	recycledInode inode // Zero unless the file is recycled.
}

func (w *writableFile) Close() error {
	w.fileSystem.recycledFiles.CompareAndDelete(w.recycledInode, w)
	return w.File.Close()
}

func (w *writableFile) Read(buffer []byte) (int, error) {
	count, err := w.File.Read(buffer)
	w.offset += int64(count)
	return count, err
}

func (w *writableFile) Write(data []byte) (int, error) {
	w.fileSystem.barrier.RLock()
	defer w.fileSystem.barrier.RUnlock()
	w.preserveRange(w.offset, len(data))
	count, err := w.File.Write(data)
	w.offset += int64(count)
	return count, err
}

func (w *writableFile) WriteAt(data []byte, offset int64) (int, error) {
	w.fileSystem.barrier.RLock()
	defer w.fileSystem.barrier.RUnlock()
	w.preserveRange(offset, len(data))
	return w.File.WriteAt(data, offset)
}

func (w *writableFile) preserveRange(offset int64, sizeBytes int) {
	if image := w.fileSystem.image; image != nil {
		image.preserveRange(w.File, offset, int64(sizeBytes))
	}
}
