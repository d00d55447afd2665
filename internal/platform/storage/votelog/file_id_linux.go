package votelog

import "golang.org/x/sys/unix"

// readFileID returns a value that a write, a rename or a power loss keeps, and that a copy of the file does not: its
// creation time, or its inode number on a file system without one. It returns 0 if the file system reports neither.
func readFileID(path string) uint64 {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status); err != nil {
		return 0
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return status.Ino
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}
