package durablefile

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const syncOperation = "fsync"

// DeviceError is a failed read, write, fsync or close of an open file. The errno does not identify one: Linux
// passes on the block layer's own, such as ENODATA or ENOLINK.
type DeviceError struct {
	Operation, Path string
	Err             error
}

func (e *DeviceError) Error() string {
	if _, hasPath := errors.AsType[*os.PathError](e.Err); hasPath && !e.IsSync() {
		return e.Err.Error()
	}
	return e.Operation + ": " + e.Err.Error()
}

func (e *DeviceError) Unwrap() error { return e.Err }

// IsSync reports a failed fsync, after which the page cache can hold data that the disk does not.
func (e *DeviceError) IsSync() bool { return e.Operation == syncOperation }

// NewDeviceErrorFS returns inner with files whose system errors are a DeviceError. It also passes each failed
// fsync to reportSyncError, since the kernel reports one only once and a caller that is closing may drop it.
func NewDeviceErrorFS(inner vfs.FS, reportSyncError func(*DeviceError)) vfs.FS {
	return &deviceErrorFS{inner, reportSyncError}
}

type deviceErrorFS struct {
	vfs.FS
	reportSyncError func(*DeviceError)
}

func (fs *deviceErrorFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &deviceErrorFile{file, fs, path}, nil
}

func (fs *deviceErrorFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return fs.wrapFile(path, file, err)
}

func (fs *deviceErrorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return fs.wrapFile(path, file, err)
}

func (fs *deviceErrorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrapFile(path, file, err)
}

func (fs *deviceErrorFS) OpenDir(path string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(path)
	return fs.wrapFile(path, file, err)
}

func (fs *deviceErrorFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldPath, path, category)
	return fs.wrapFile(path, file, err)
}

func (fs *deviceErrorFS) Unwrap() vfs.FS { return fs.FS }

type deviceErrorFile struct {
	vfs.File
	fs   *deviceErrorFS
	path string
}

// wrapError keeps io.EOF and os.ErrClosed as they are, and the EBADF of an fsync that follows Close.
func (f *deviceErrorFile) wrapError(operation string, err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errno == syscall.EBADF {
		return err
	}
	wrapped := &DeviceError{operation, f.path, err}
	if wrapped.IsSync() {
		f.fs.reportSyncError(wrapped)
	}
	return wrapped
}

func (f *deviceErrorFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.wrapError("read", err)
}

func (f *deviceErrorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.wrapError("read", err)
}

func (f *deviceErrorFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.wrapError("write", err)
}

func (f *deviceErrorFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.wrapError("write", err)
}

func (f *deviceErrorFile) SyncTo(sizeBytes int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(sizeBytes)
	return isFullSync, f.wrapError(syncOperation, err)
}

func (f *deviceErrorFile) Sync() error     { return f.wrapError(syncOperation, f.File.Sync()) }
func (f *deviceErrorFile) SyncData() error { return f.wrapError(syncOperation, f.File.SyncData()) }
func (f *deviceErrorFile) Close() error    { return f.wrapError("close", f.File.Close()) }
