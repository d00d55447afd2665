package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
)

// reportReadError stops the node if a read for a client found a damaged file or disk.
func (n *node) reportReadError(err error) {
	if errors.Is(err, durablefile.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		select {
		case n.readErrors <- err:
		default:
		}
	}
}

func (n *node) waitForReadError(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-n.readErrors:
		return err
	}
}

// addRecoveryStep tells the operator what to do about a storage error, which already names its file.
func addRecoveryStep(err error, dataDirectory string) error {
	switch {
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w; free space on the disk of %s, then start the node again", err, dataDirectory)
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EROFS):
		// After a failed fsync, the page cache can hold data that the disk does not.
		return fmt.Errorf("%w; repair or replace the disk of %s and reboot, then start the node again", err, dataDirectory)
	case !errors.Is(err, durablefile.ErrCorrupt):
		return err
	}
	isInDirectory := func(name string) bool { return strings.Contains(err.Error(), filepath.Join(dataDirectory, name)) }
	if isInDirectory(snapshotDirectoryName) {
		return fmt.Errorf("%w; move %q out of %s and start the node again", err, snapshotDirectoryName, dataDirectory)
	}
	// An error of the outbox can wrap one of the ledger's stores, but not the reverse.
	if isInDirectory(outboxDirectoryName) && !isInDirectory(blocksDirectoryName) && !isInDirectory(stateDirectoryName) {
		if name := filepath.Join(outboxDirectoryName, "expiries"); isInDirectory(name) {
			return fmt.Errorf("%w; move %q out of %s and start the node again; it then answers a repeat of an expired transfer with an error",
				err, name, dataDirectory)
		}
		return fmt.Errorf("%w; move %q out of %s, start the node again, and resubmit each transfer that has no terminal status with its ID",
			err, filepath.Join(outboxDirectoryName, "log"), dataDirectory)
	}
	return fmt.Errorf("%w; move %q and %q out of %s and start the node again, which fetches them from its peers",
		err, blocksDirectoryName, stateDirectoryName, dataDirectory)
}
