// Package durablefile creates directories and files so that they survive a power loss.
package durablefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that Replace has not completed.
const TemporarySuffix = ".tmp"

// ErrCorrupt reports stored data that fails its checksum or is missing.
var ErrCorrupt = errors.New("corrupt data")

// CreateDirectory durably creates directory and its missing ancestors.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) || parent == directory {
		return err
	}
	if err := CreateDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Replace durably creates or replaces path with what write produces. After a crash, path has
// either its old or its new content.
func Replace(fs vfs.FS, path string, write func(vfs.File) error) error {
	if err := replaceFile(fs, path, write); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func replaceFile(fs vfs.FS, path string, write func(vfs.File) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := syncAndClose(file, write(file)); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// Create durably creates path and its directories, with the content that write produces. It never
// overwrites a file. After an error of write, path is absent.
func Create(path string, mode os.FileMode, write func(io.Writer) error) error {
	if err := CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := syncAndClose(file, write(file)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}

type syncCloser interface {
	io.Closer
	Sync() error
}

// syncAndClose closes file, and syncs it first unless writeErr is set.
func syncAndClose(file syncCloser, writeErr error) error {
	if writeErr != nil {
		return errors.Join(writeErr, file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}
