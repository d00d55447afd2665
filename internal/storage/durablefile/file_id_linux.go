package durablefile

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getGenerationRequest is the ioctl FS_IOC_GETVERSION, whose number encodes the size of a C long.
const getGenerationRequest = uint(0x80007601 | unsafe.Sizeof(uintptr(0))<<16)

// GetFileID returns a value that a restart, a rename or a new owner keeps and that a copy of the file or directory at
// path changes, or "" if the host has no such entry. It prefers the birth time, because inode numbers are reused.
func GetFileID(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return getInodeID(path)
	}
	return fmt.Sprintf("created %d.%09d", status.Btime.Sec, status.Btime.Nsec)
}

// getInodeID is GetFileID without statx. File systems that reuse an inode number give each use another generation.
func getInodeID(path string) string {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return ""
	} else if err != nil {
		return unknownFileID
	}
	defer file.Close()
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return unknownFileID
	}
	generation, _ := unix.IoctlGetInt(int(file.Fd()), getGenerationRequest) // It is 0 on a file system without generations.
	return fmt.Sprintf("inode %d generation %d", status.Ino, generation)
}
