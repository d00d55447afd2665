//go:build !linux

package votelog

import "golang.org/x/sys/unix"

// readFileID returns the inode number of path, which a copy of the file does not keep, or 0 if it cannot be read.
func readFileID(path string) uint64 {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0
	}
	return status.Ino
}
