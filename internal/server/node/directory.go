package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskformat"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
)

// DiskFormatVersion is the version of the data directory's layout and of every file in it.
const DiskFormatVersion = 5

// The entries of a data directory.
const (
	lockFileName        = "lock"
	identityFileName    = diskformat.IdentityFileName
	votesDirectoryName  = "votes"
	blocksDirectoryName = "blocks"
	stateDirectoryName  = "state"
	outboxDirectoryName = "outbox"
)

// Initialize creates the vote log of a member that has never voted. Nothing else creates one: a node
// that starts without it assumes that it has forgotten votes, and recovers first.
func Initialize(dataDirectory string) error {
	return createVoteLog(dataDirectory, finality.GetInitialLog())
}

// InitializeAfterStart is Initialize for a ledger that may have run, in which the member's key may have voted and signed offers.
// The signer does not vote before its peers have confirmed the empty log.
func InitializeAfterStart(dataDirectory string) error {
	if err := createVoteLog(dataDirectory, append(finality.GetInitialLog(), finality.GetCopyRecords()...)); err != nil {
		return err
	}
	return outboxservice.MarkOffersLost(vfs.Default, filepath.Join(dataDirectory, outboxDirectoryName))
}

func createVoteLog(dataDirectory string, records [][]byte) error {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			return fmt.Errorf("data directory %s is not empty: it holds %q", dataDirectory, entry.Name())
		}
	}
	return writeVoteLog(dataDirectory, records, nil)
}

// OverrideRecovery lets a recovering signer vote as if its log were intact. It may then contradict a
// vote that it has forgotten.
func OverrideRecovery(dataDirectory, tokensDirectory string) error {
	return writeVoteLog(dataDirectory, finality.GetOverrideRecords(), newWatermark(tokensDirectory, protocol.Hash{}))
}

// writeVoteLog appends records to the vote log, or starts one with them. watermark is that of votelog.Log.MarkAsLatest.
func writeVoteLog(dataDirectory string, records [][]byte, watermark *votelog.Watermark) (err error) {
	lock, err := lockDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	log, contents, err := votelog.Open(vfs.Default, filepath.Join(dataDirectory, votesDirectoryName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if err := log.Write(records, !contents.IsIntact); err != nil {
		return err
	}
	return log.MarkAsLatest(watermark)
}

// lockDirectory creates dataDirectory, private to its owner, and locks it until the result is closed.
func lockDirectory(dataDirectory string) (io.Closer, error) {
	if err := durablefile.CreateDirectory(vfs.Default, dataDirectory); err != nil {
		return nil, err
	}
	if err := os.Chmod(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(dataDirectory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", dataDirectory, err)
	}
	return lock, nil
}

// describeDirectory returns the identity and the migrations of the data directory of config.
func describeDirectory(config Config) diskformat.Directory {
	fs := durablefile.NewDeviceErrorFS(vfs.Default, func(*durablefile.DeviceError) {}) // A migration returns every error.
	// Each new disk format appends its migration, and raises DiskFormatVersion.
	migrations := [DiskFormatVersion - 1]diskformat.Migration{
		statestore.NewFormat2Migration(fs, filepath.Join(config.DataDirectory, stateDirectoryName), config.Logger),
		diskformat.NewAdditiveMigration(),
		diskformat.NewAdditiveMigration(),
		diskformat.NewAdditiveMigration(), // Release 0.4.0 would misread state/filtered-ranges, and delete unarchived entries.
	}
	return diskformat.Directory{FS: fs, Path: config.DataDirectory, GenesisHash: config.Genesis.ComputeHash(), Member: config.Member, Migrations: migrations[:]}
}
