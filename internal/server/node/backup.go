package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/platform/backup"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// restoreMarkerFileName exists while the other entries of a data directory are unverified.
	restoreMarkerFileName = "restore-incomplete"
	// lostAndFoundName is at the root of a mounted file system.
	lostAndFoundName = "lost+found"
	// UnconfirmedDirectoryName receives the outbox of a backup that is not authenticated. No node reads it.
	UnconfirmedDirectoryName = "unconfirmed"
)

// isExcludedFromBackup reports whether a path in a data directory is never copied or restored. An
// old vote log would let a signer contradict its later votes; without one it recovers first.
func isExcludedFromBackup(name string) bool {
	return strings.HasPrefix(name, votesDirectoryName) || strings.HasPrefix(name, UnconfirmedDirectoryName) || name == backup.SignatureFileName || isReservedName(name)
}

// isReservedName reports whether an entry of a data directory holds no data of the node.
func isReservedName(name string) bool {
	return name == lockFileName || name == restoreMarkerFileName || name == lostAndFoundName
}

func (n *node) captureImage() (*backup.Image, error) {
	image, err := n.fileSystem.CaptureImage(n.DataDirectory, isExcludedFromBackup)
	if err == nil {
		image.Signers = n.Keys.ListBackupSigners()
	}
	return image, err
}

// ListBackupSigners returns the keys that must all sign a backup to authenticate it. The node signs
// what a restored outbox holds, so they are its payment keys; a stolen or retired one of several is not enough.
func (k *Keys) ListBackupSigners() (signers []protocol.Signer) {
	seeds := append([][32]byte{k.Identity}, k.Rotated.Identity...)
	if k.Payment != nil {
		seeds = append([][32]byte{*k.Payment}, k.Rotated.Payment...)
	}
	for _, seed := range seeds {
		signers = append(signers, protocol.NewSigner(seed))
	}
	return signers
}

// Restore fills the empty data directory of config from a backup of the same member and ledger. After
// an error or a crash, no node can start from what it has written. The node resends the pending
// operations only of a backup that is signed by config.Keys.ListBackupSigners. Any other has its ledger verified.
func Restore(ctx context.Context, config Config, archive io.Reader) (summary backup.Summary, err error) {
	directory := config.DataDirectory
	lock, err := lockDirectory(directory)
	if err != nil {
		return summary, err
	}
	defer lock.Close()
	if err := startRestore(directory); err != nil {
		return summary, err
	}
	if summary, err = extractArchive(ctx, config, archive); err != nil {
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

func extractArchive(ctx context.Context, config Config, archive io.Reader) (backup.Summary, error) {
	hasIdentity := false
	summary, err := backup.ReadArchive(archive, func(name string, content io.Reader) error {
		if isExcludedFromBackup(name) {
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
	if err == nil && !summary.IsSignedBy(config.Keys.ListBackupSigners()) {
		err = errors.Join(quarantineOutbox(config.DataDirectory), verifyRestoredLedger(ctx, config))
	}
	return summary, err
}

// verifyRestoredLedger checks the ledger of an unauthenticated backup, and rebuilds the indexes that a node can.
func verifyRestoredLedger(ctx context.Context, config Config) (err error) {
	config.Logger = slog.New(slog.DiscardHandler)
	n := &node{Config: config, network: protocol.NewNetwork(config.Genesis), registry: prometheus.NewRegistry(), fileSystem: backup.NewFileSystem(vfs.Default)}
	err = errors.Join(describeDirectory(config).Migrate(), n.findSelf())
	for _, name := range rebuildableIndexNames {
		err = errors.Join(err, os.RemoveAll(n.getPath(name)))
	}
	if err == nil {
		n.blocks, err = blockstore.Open(n.fileSystem, n.getPath(blocksDirectoryName), n.Logger)
	}
	if err == nil {
		err = errors.Join(n.getSnapshotDirectory().VerifyRestoredState(ctx, n.newStateConfig()), n.blocks.Close())
	}
	if err != nil {
		return fmt.Errorf("the backup is not signed by this node's keys, and its ledger fails verification: %w; use another backup, or start with an empty data directory", err)
	}
	return nil
}

// quarantineOutbox moves all of the outbox that could make the node sign. The expiries are terminal.
func quarantineOutbox(dataDirectory string) error {
	source, destination := filepath.Join(dataDirectory, outboxDirectoryName), filepath.Join(dataDirectory, UnconfirmedDirectoryName)
	names, err := vfs.Default.List(source)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, durablefile.CreateDirectory(vfs.Default, destination))
	for _, name := range names {
		if name != "expiries" {
			err = errors.Join(err, os.Rename(filepath.Join(source, name), filepath.Join(destination, name)))
		}
	}
	return errors.Join(err, durablefile.SyncDirectory(vfs.Default, destination), durablefile.SyncDirectory(vfs.Default, source))
}

// writeNewFile durably creates path and its directories.
func writeNewFile(path string, content io.Reader) error {
	return durablefile.Create(path, 0o600, func(file io.Writer) error {
		_, err := io.Copy(file, content)
		return err
	})
}
