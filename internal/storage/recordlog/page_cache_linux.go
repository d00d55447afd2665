package recordlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages drops the first sizeBytes of a synced file from the page cache.
func evictPages(file vfs.File, sizeBytes int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && sizeBytes > 0 {
		_ = unix.Fadvise(int(descriptor), 0, sizeBytes, unix.FADV_DONTNEED) // A failure costs only memory.
	}
}
