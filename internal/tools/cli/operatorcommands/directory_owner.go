package operatorcommands

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// runAsOwner calls change with the effective user and group that own directory, if the process runs as root. The node, which has
// its own user, can then read the files that change creates.
func runAsOwner(directory string, change func() error) (err error) {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	owner, groupID := info.Sys().(*syscall.Stat_t), os.Getegid()
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return change()
	}
	defer func() { err = errors.Join(err, syscall.Seteuid(0), syscall.Setegid(groupID)) }()
	if err := errors.Join(syscall.Setegid(int(owner.Gid)), syscall.Seteuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("become user %d, which owns %s: %w", owner.Uid, directory, err)
	}
	return change()
}
