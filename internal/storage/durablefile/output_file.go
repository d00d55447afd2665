package durablefile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncOutputFile makes the content and the directory entry of the file at path durable. The user chooses path, so
// a write-only directory or a file system that has no fsync for it is no error.
func SyncOutputFile(fs vfs.FS, path string) error {
	if targetPath, err := filepath.EvalSymlinks(path); err == nil {
		path = targetPath
	}
	file, err := fs.Open(path)
	if err == nil {
		err = syncAndClose(file, nil)
	}
	if err = ignoreUnsupportedSync(err); err != nil {
		return err
	}
	return ignoreUnsupportedSync(SyncDirectory(fs, fs.PathDir(path)))
}

func ignoreUnsupportedSync(err error) error {
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
