package durablefile

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileID returns the inode number of the file or directory at path, which APFS does not reuse, or "" if the host has no such entry.
func GetFileID(path string) string {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); errors.Is(err, unix.ENOENT) {
		return ""
	} else if err != nil {
		return unknownFileID
	}
	return fmt.Sprintf("inode %d", status.Ino)
}
