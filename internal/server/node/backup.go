package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	// restoreMarkerFileName exists while the other entries of a data directory are unverified.
	restoreMarkerFileName = "restore-incomplete"
	// lostAndFoundName is at the root of a mounted file system.
	lostAndFoundName = "lost+found"
	// UnconfirmedDirectoryName receives the outbox of a backup that is not authenticated. A node reads only the envelopes of its memos.
	UnconfirmedDirectoryName = "unconfirmed"
)

// backedUpNames are the only entries of a data directory, beside the files of addArchiveFiles, that are copied or restored. Any other may be an
// operator's secret. An old vote log would let a signer contradict its later votes; without one it recovers first.
var backedUpNames = []string{identityFileName, blocksDirectoryName, stateDirectoryName, outboxDirectoryName, snapshotDirectoryName}

// isExcludedFromBackup reports whether a path in a data directory, with slashes, is outside backedUpNames, is part of
// an unfinished merge, which a restore could not verify, or would make the restored node install a snapshot and so lose its certificate.
func isExcludedFromBackup(name string) bool {
	entryName, innerName, _ := strings.Cut(name, "/")
	return !slices.Contains(backedUpNames, entryName) || durablefile.IsResumableFileName(name) ||
		(entryName == snapshotDirectoryName && snapshot.IsInstallFileName(innerName))
}

// isReservedName reports whether an entry of a data directory holds no data of the node.
func isReservedName(name string) bool {
	return name == lockFileName || name == restoreMarkerFileName || name == lostAndFoundName
}

func (n *node) captureImage() (*backup.Image, error) {
	if head := n.state.GetHead(); head.Height > 0 && head.Certificate == nil {
		return nil, backup.ErrUncertifiedHead
	}
	signers, err := n.selectBackupSigners()
	if err != nil {
		return nil, err
	}
	image, err := n.fileSystem.CaptureImage(n.DataDirectory, isExcludedFromBackup)
	if err != nil {
		return nil, err
	}
	if err := n.addArchiveFiles(image); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	image.Signers = signers
	return image, nil
}

// addArchiveFiles adds the archive to image, unless the blocks reach back to genesis. Pruning writes a chunk before it deletes
// the blocks, so a listing after the capture has every entry that was pruned before it.
func (n *node) addArchiveFiles(image *backup.Image) error {
	if n.History.Retention == 0 && n.state.GetCoverage().BaseHeight == 0 {
		return nil
	}
	if target, err := os.Readlink(n.archive.Directory); err == nil {
		if _, err := os.Stat(n.archive.Directory); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %s links to %s, which does not exist", archive.ErrUnreadable, n.archive.Directory, target)
		}
	}
	paths, err := n.archive.ListFilePaths()
	if err != nil {
		return fmt.Errorf("list the files of the archive: %w", err)
	}
	return image.AddFiles(n.DataDirectory, paths, n.archive.HandleReadError)
}

// RestoreResult describes a restored backup.
type RestoreResult struct {
	backup.Summary
	// Quarantine is nil if the node's keys authenticate the backup.
	Quarantine *Quarantine
}

// Restore fills the empty data directory of config from a backup of the same member and ledger. After
// an error or a crash, no node can start from what it has written. The node resends the pending
// operations only of a backup that its keys authenticate. Any other has its ledger verified.
func Restore(ctx context.Context, config Config, archive io.Reader) (summary RestoreResult, err error) {
	directory := config.DataDirectory
	lock, err := lockDirectory(directory)
	if err != nil {
		return summary, err
	}
	defer lock.Close()
	if err := startRestore(directory); err != nil {
		return summary, err
	}
	if summary, err = extractArchive(ctx, config, archive, true); err == nil {
		// Without the record, a directory with an intact vote log counts as one that an earlier release has kept current.
		err = writeContinuityRecord(vfs.Default, directory, continuityBehind)
	}
	if err != nil {
		if removalErr := removeData(directory); removalErr != nil {
			return summary, errors.Join(err, removalErr)
		}
	}
	return summary, errors.Join(err, os.Remove(filepath.Join(directory, restoreMarkerFileName)), durablefile.SyncDirectory(vfs.Default, directory))
}

// startRestore leaves directory empty except for the marker. It removes only what an interrupted
// restore wrote.
func startRestore(directory string) error {
	if checkRestoreIsComplete(directory) != nil {
		return removeData(directory)
	}
	names, err := listData(directory)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("data directory %s holds %q, which may be newer than the backup and is never overwritten: move it away first", directory, names)
	}
	return writeNewFile(filepath.Join(directory, restoreMarkerFileName), strings.NewReader(""))
}

func checkRestoreIsComplete(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, restoreMarkerFileName)); err == nil {
		return fmt.Errorf("data directory %s holds an interrupted restore: repeat 'lindqvist restore', or empty the directory", directory)
	}
	return nil
}

func listData(directory string) ([]string, error) {
	names, err := vfs.Default.List(directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, isReservedName), err
}

func removeData(directory string) error {
	names, err := listData(directory)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return errors.Join(err, durablefile.SyncDirectory(vfs.Default, directory))
}

// extractArchive omits the directory archiveDirectoryName unless includesChunks is set.
func extractArchive(ctx context.Context, config Config, archive io.Reader, includesChunks bool) (result RestoreResult, err error) {
	hasIdentity := false
	result.Summary, err = backup.ReadArchive(archive, func(name string, content io.Reader) error {
		if isExcludedFromBackup(name) && (!includesChunks || !strings.HasPrefix(name, archiveDirectoryName+"/")) {
			return nil
		}
		if err := writeNewFile(filepath.Join(config.DataDirectory, name), content); err != nil || name != identityFileName {
			return err
		}
		hasIdentity = true
		if _, err := describeDirectory(config).ReadVersion(); err != nil {
			return fmt.Errorf("the backup belongs to another member, ledger or disk format: %w", err)
		}
		return nil
	})
	if err == nil && !hasIdentity {
		err = fmt.Errorf("%w: it has no file %q", backup.ErrDamaged, identityFileName)
	}
	if err == nil && !config.Keys.isBackupAuthentic(result.Summary) && !isSignedByReplacedPaymentKey(config, result.Summary) {
		result.Quarantine, err = verifyRestoredLedger(ctx, config)
	}
	if err == nil {
		err = outboxservice.MarkOffersLost(vfs.Default, filepath.Join(config.DataDirectory, outboxDirectoryName))
	}
	return result, err
}

// writeNewFile durably creates path and its directories.
func writeNewFile(path string, content io.Reader) error {
	return durablefile.Create(path, 0o600, func(file io.Writer) error {
		_, err := io.Copy(file, content)
		return err
	})
}
