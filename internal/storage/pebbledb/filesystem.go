package pebbledb

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// haltingFS never returns a failed write to Pebble, which would panic with a mutex held, end the
// process, or retry forever. It reports the error and blocks the writer, so the files stay as a
// crash at that point would leave them.
type haltingFS struct {
	vfs.FS
	halt func(error)
}

func (fs *haltingFS) haltOnError(path string, err error) error {
	if err != nil {
		fs.halt(fmt.Errorf("write %s: %w", path, err))
		select {}
	}
	return nil
}

func (fs *haltingFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	return &haltingFile{file, fs, path}, fs.haltOnError(path, err)
}

func (fs *haltingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if strings.HasPrefix(fs.PathBase(path), manifestPrefix) {
		file = &manifestFile{File: file, fs: fs.FS, path: path}
	}
	return fs.wrapFile(path, file, err)
}

func (fs *haltingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldPath, path, category)
	return fs.wrapFile(path, file, err)
}

func (fs *haltingFS) OpenDir(path string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return fs.wrapFile(path, file, nil)
}

// Remove makes a marker's successor durable first. Pebble syncs the directory only afterwards.
func (fs *haltingFS) Remove(path string) error {
	if strings.HasPrefix(fs.PathBase(path), markerPrefix) {
		if err := durablefile.SyncDirectory(fs, fs.PathDir(path)); err != nil {
			return err
		}
	}
	return fs.FS.Remove(path)
}

func (fs *haltingFS) Unwrap() vfs.FS { return fs.FS }

type haltingFile struct {
	vfs.File
	fs   *haltingFS
	path string
}

func (f *haltingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.haltOnError(f.path, err)
}

func (f *haltingFile) SyncTo(sizeBytes int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(sizeBytes)
	return isFullSync, f.fs.haltOnError(f.path, err)
}

func (f *haltingFile) Sync() error     { return f.fs.haltOnError(f.path, f.File.Sync()) }
func (f *haltingFile) SyncData() error { return f.fs.haltOnError(f.path, f.File.SyncData()) }
func (f *haltingFile) Close() error    { return f.fs.haltOnError(f.path, f.File.Close()) }
