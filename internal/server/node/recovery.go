package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// reportReadError stops the node if a read for a client found a damaged file or disk.
func (n *node) reportReadError(err error) {
	if errors.Is(err, durablefile.ErrCorrupt) || errors.Is(err, syscall.EIO) || isDeviceFailure(err) {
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

// DiskErrorExitCode is EX_IOERR of sysexits.h. The systemd unit does not restart a node after it.
const DiskErrorExitCode = 74

// diskError is a failed read, write or fsync. After a failed fsync the page cache can hold data that
// the disk does not, so only the operator may start the node again.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

// GetExitCode returns the exit code of the process.
func (diskError) GetExitCode() int { return DiskErrorExitCode }

func isDeviceFailure(err error) bool {
	_, isDeviceError := errors.AsType[*durablefile.DeviceError](err)
	return isDeviceError
}

func isSyncFailure(err error) bool {
	deviceErr, isDeviceError := errors.AsType[*durablefile.DeviceError](err)
	return isDeviceError && deviceErr.IsSync()
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isDiskFailure needs the errno only for operations on directories.
func isDiskFailure(err error) bool {
	return isDeviceFailure(err) || isDiskFull(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)
}

// addRecoveryStep tells the operator what to do about a storage error, which already names its file.
func addRecoveryStep(err error, dataDirectory string) error {
	switch {
	case isDiskFull(err) && isSyncFailure(err):
		return diskError{fmt.Errorf("%w; free space on the disk of %s or in its storage pool and reboot, then start the node again", err, dataDirectory)}
	case isDiskFull(err):
		return diskError{fmt.Errorf("%w; free space on the disk of %s or shorten history.retention with history.archive = \"share\", then start the node again; "+
			"if those are set already, the node must keep what remains, and only more space helps", err, dataDirectory)}
	case errors.Is(err, syscall.EROFS) && !isDeviceFailure(err):
		return diskError{fmt.Errorf("%w; check that data_directory is right, and that the service may write to %s (ReadWritePaths of the systemd unit); "+
			"if so, repair or replace its disk and reboot, then start the node again", err, dataDirectory)}
	case isDiskFailure(err):
		return diskError{fmt.Errorf("%w; repair or replace the disk of %s and reboot, then start the node again", err, dataDirectory)}
	case !errors.Is(err, durablefile.ErrCorrupt):
		return err
	}
	describeMove := func(name, consequence string) error {
		return fmt.Errorf("%w; move %q out of %s and start the node again; %s", err, name, dataDirectory, consequence)
	}
	store, entry := locateCorruption(err, dataDirectory)
	indexName, rebuildTrigger := findCorruptIndex(err, dataDirectory), statestore.FindRebuildTrigger(entry)
	switch {
	case store == snapshotDirectoryName:
		return describeMove(store, "it then downloads a snapshot if it needs one")
	case store == outboxDirectoryName && entry == "expiries":
		return describeMove(filepath.Join(store, entry), "it then responds to a repeat of an expired transfer with an error")
	case store == outboxDirectoryName:
		return describeMove(filepath.Join(store, entry), "then resubmit each transfer that has no terminal status with its ID")
	case indexName != "":
		return describeMove(indexName, "it then rebuilds that index")
	case store == stateDirectoryName && rebuildTrigger != "":
		return describeMove(filepath.Join(store, rebuildTrigger), "it then replays its chain log, or names the next step if that log is pruned")
	}
	return fmt.Errorf("%w; move %q and %q out of %s and start the node again, which fetches them from its peers",
		err, blocksDirectoryName, stateDirectoryName, dataDirectory)
}

// locateCorruption returns the entry of dataDirectory that err reports as corrupt, and the entry within
// that. Each is "" if err does not name one.
func locateCorruption(err error, dataDirectory string) (store, entry string) {
	relativePath, relativeErr := filepath.Rel(dataDirectory, durablefile.FindCorruptPath(err))
	if relativeErr != nil {
		return "", ""
	}
	store, remainder, _ := strings.Cut(filepath.ToSlash(relativePath), "/")
	entry, _, _ = strings.Cut(remainder, "/")
	return store, entry
}

// rebuildableIndexNames are the paths in a data directory that every node, even a pruned one, rebuilds without a loss.
var rebuildableIndexNames = []string{filepath.Join(blocksDirectoryName, blockstore.IndexDirectory), filepath.Join(stateDirectoryName, statestore.HistoryIndexDirectory)}

// findCorruptIndex returns the element of rebuildableIndexNames that err reports as corrupt, or "".
func findCorruptIndex(err error, dataDirectory string) string {
	for _, name := range rebuildableIndexNames {
		relativePath, relativeErr := filepath.Rel(filepath.Join(dataDirectory, name), durablefile.FindCorruptPath(err))
		if relativeErr == nil && filepath.IsLocal(relativePath) {
			return name
		}
	}
	return ""
}

// removeCorruptIndex removes the derived index that cause reports as corrupt, and reports whether there was one.
func removeCorruptIndex(config Config, cause error) (bool, error) {
	name := findCorruptIndex(cause, config.DataDirectory)
	if name == "" || isDiskFailure(cause) {
		return false, nil
	}
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	path := filepath.Join(config.DataDirectory, name)
	config.Logger.Warn("rebuilding a corrupt index", "path", path, "error", errors.Unwrap(cause))
	return true, durablefile.RemoveDirectory(vfs.Default, path)
}
