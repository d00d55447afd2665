// Package durablefile creates directories and files so that they survive a power loss.
package durablefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that Replace has not completed.
const TemporarySuffix = ".tmp"

// ErrCorrupt reports stored data that fails its checksum or is missing.
var ErrCorrupt = errors.New("corrupt data")

// NewPathError attributes err to the file or directory at path.
func NewPathError(operation, path string, err error) error {
	return &os.PathError{Op: operation, Path: path, Err: err}
}

// FindCorruptPath returns the innermost path to which err attributes an ErrCorrupt, or "".
func FindCorruptPath(err error) (path string) {
	if !errors.Is(err, ErrCorrupt) {
		return ""
	}
	switch wrapper := err.(type) { //nolint:errorlint // The recursion visits each error of the tree.
	case *os.PathError:
		return cmp.Or(FindCorruptPath(wrapper.Err), wrapper.Path)
	case interface{ Unwrap() []error }:
		for _, wrapped := range wrapper.Unwrap() {
			path = cmp.Or(path, FindCorruptPath(wrapped))
		}
		return path
	}
	return FindCorruptPath(errors.Unwrap(err))
}

// RemoveDirectory removes directory if it exists. After a crash it is either complete or absent.
func RemoveDirectory(fs vfs.FS, directory string) error {
	removedPath := directory + ".removed"
	if err := fs.RemoveAll(removedPath); err != nil {
		return err
	}
	err := fs.Rename(directory, removedPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = SyncDirectory(fs, fs.PathDir(directory))
	}
	if err != nil {
		return err
	}
	return fs.RemoveAll(removedPath)
}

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

// BuildDirectory durably creates the absent directory with what fill durably writes into a temporary one. After a
// crash it is either complete or absent.
func BuildDirectory(fs vfs.FS, directory string, fill func(temporaryDirectory string) error) error {
	temporaryDirectory := directory + TemporarySuffix
	if err := errors.Join(fs.RemoveAll(temporaryDirectory), CreateDirectory(fs, temporaryDirectory)); err != nil {
		return err
	}
	if err := fill(temporaryDirectory); err != nil {
		return errors.Join(err, fs.RemoveAll(temporaryDirectory))
	}
	return Rename(fs, temporaryDirectory, directory)
}

// Rename durably renames oldPath to newPath, which is in the same directory.
func Rename(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(newPath))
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
	return Rename(fs, temporaryPath, path)
}

// Create durably creates path and its directories, with the content that write produces. It never
// overwrites a file. After an error of write, path is absent.
func Create(path string, mode os.FileMode, write func(io.Writer) error) error {
	return createFile(vfs.Default, path, write, func() (syncedFile, error) { return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode) })
}

// createFile is Create on fs. vfs.FS has no exclusive creation with a mode, so openExclusive supplies it.
func createFile(fs vfs.FS, path string, write func(io.Writer) error, openExclusive func() (syncedFile, error)) error {
	if err := CreateDirectory(fs, fs.PathDir(path)); err != nil {
		return err
	}
	file, err := openExclusive()
	if err != nil {
		return err
	}
	if err := syncAndClose(file, write(file)); err != nil {
		return errors.Join(err, fs.Remove(path))
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

type syncedFile interface {
	io.WriteCloser
	Sync() error
}

// syncAndClose closes file, and syncs it first unless writeErr is set.
func syncAndClose(file syncedFile, writeErr error) error {
	if writeErr != nil {
		return errors.Join(writeErr, file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}
