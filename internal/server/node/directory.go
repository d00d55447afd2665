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
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/votelog"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// DiskFormatVersion is the version of the data directory's layout and of every file in it.
const DiskFormatVersion = 1

// The entries of a data directory.
const (
	lockFileName        = "lock"
	identityFileName    = "identity"
	votesDirectoryName  = "votes"
	blocksDirectoryName = "blocks"
	stateDirectoryName  = "state"
	outboxDirectoryName = "outbox"
)

// Initialize creates the vote log of a member that has never voted. Nothing else creates one: a node
// that starts without it assumes that it has forgotten votes, and recovers first.
func Initialize(dataDirectory string) error {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			return fmt.Errorf("data directory %s is not empty: it holds %q", dataDirectory, entry.Name())
		}
	}
	return writeVoteLog(dataDirectory, finality.GetInitialLog())
}

// OverrideRecovery lets a recovering signer vote as if its log were intact. It may then contradict a
// vote that it has forgotten.
func OverrideRecovery(dataDirectory string) error {
	return writeVoteLog(dataDirectory, finality.GetOverrideRecords())
}

// writeVoteLog appends records to the vote log, or starts one with them.
func writeVoteLog(dataDirectory string, records [][]byte) (err error) {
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
	return log.Write(records, !contents.IsIntact)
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

// checkIdentity binds a data directory to one format version, ledger and member. Another member's
// vote log or outbox would be unsafe to use.
func checkIdentity(dataDirectory string, genesisHash protocol.Hash, member string) error {
	path := filepath.Join(dataDirectory, identityFileName)
	expected := fmt.Sprintf("format_version=%d genesis_hash=%s member=%s\n", DiskFormatVersion, genesisHash, member)
	actual, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return durablefile.Replace(vfs.Default, path, func(file vfs.File) error {
			_, err := io.WriteString(file, expected)
			return err
		})
	}
	if err == nil && string(actual) != expected {
		return fmt.Errorf("%s has %q, but this node needs %q; check data_directory, genesis_file and member in the configuration; "+
			"only if they are right and the file is damaged, move %q out of %s and start the node again", path, actual, expected, identityFileName, dataDirectory)
	}
	return err
}
