package durablefile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileID returns a value that a restart, a rename or a new owner keeps and that a copy of the file or directory at
// path changes, or "" if the host has no such entry. It prefers the birth time, because inode numbers are reused.
func GetFileID(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintf("inode %d", status.Ino)
	}
	return fmt.Sprintf("created %d.%09d", status.Btime.Sec, status.Btime.Nsec)
}
