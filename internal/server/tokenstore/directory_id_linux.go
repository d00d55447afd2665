package tokenstore

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// getDirectoryID returns a value that a restart, a rename or a new owner keeps and that a copy of the directory at
// path changes, or "" if the host has no such directory. It prefers the birth time, because inode numbers are reused.
func getDirectoryID(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintf("inode %d", status.Ino)
	}
	return fmt.Sprintf("created %d.%09d", status.Btime.Sec, status.Btime.Nsec)
}
