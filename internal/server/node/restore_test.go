package node

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
)

func newRestoreConfig(t *testing.T, keys Keys) Config {
	fixture := protocoltest.NewFixture(4, 4, 4)
	config := Config{Genesis: fixture.Genesis, BalancesFile: filepath.Join(t.TempDir(), "balances.csv"), Member: "member-000", DataDirectory: t.TempDir(), Keys: keys}
	require.NoError(t, os.WriteFile(config.BalancesFile, fixture.Balances, 0o600))
	return config
}

func TestBackupStaysAuthenticUntilEveryPurposeHasANewKey(t *testing.T) {
	keys := Keys{Identity: [32]byte{1}, Payment: &[32]byte{2}, Consensus: [32]byte{3}, Memo: [][32]byte{{4}}}
	signers, added := keys.ListBackupSigners(), [][32]byte{{5}}
	for name, test := range map[string]struct {
		rotated     RotatedKeys
		signers     []protocol.Signer
		isAuthentic bool
	}{
		"new payment key":               {RotatedKeys{Payment: added}, signers, true},
		"new payment and identity keys": {RotatedKeys{Payment: added, Identity: added}, signers, true},
		"new keys of all purposes":      {RotatedKeys{Payment: added, Identity: added, Consensus: added}, signers, false},
		"only the payment key signed":   {RotatedKeys{Identity: added}, signers[:1], true},
		"no payment key signed":         {RotatedKeys{}, signers[1:], false},
	} {
		keys.Rotated = test.rotated
		config := newRestoreConfig(t, keys)
		result, err := Restore(t.Context(), config, bytes.NewReader(buildArchive(t, config, config.Member, test.signers...)))
		require.NoError(t, err, name)
		require.Equal(t, test.isAuthentic, result.Quarantine == nil, name)
	}
}

func captureDirectory(t *testing.T, directory string) *bytes.Buffer {
	image, err := backup.NewFileSystem(vfs.Default).CaptureImage(directory, isExcludedFromBackup)
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, errors.Join(image.WriteArchive(&archive), image.Close()))
	return &archive
}

func TestRestoreNamesTheTransfersThatItSetsAside(t *testing.T) {
	config := newRestoreConfig(t, Keys{Memo: [][32]byte{{4}}})
	source := config
	source.DataDirectory = t.TempDir()
	require.NoError(t, describeDirectory(source).Migrate())
	transfer := protocoltest.NewTransfer(7, 0, 2, 50000, 1)
	result, err := Restore(t.Context(), config, addOutboxOperations(t, captureDirectory(t, source.DataDirectory), []protocol.Operation{transfer, transfer}))
	require.NoError(t, errors.Join(err, result.Quarantine.ListingError))
	require.Len(t, result.Quarantine.Operations, 1)
	for _, expected := range []string{transfer.ID.String(), "creditor=member-002", "amount=500.00"} {
		require.Contains(t, result.Quarantine.Operations[0], expected)
	}
}

func TestBackupHoldsOnlyTheNodesOwnEntries(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"keys/payment.key", "api.token", "state/savepoint", "votes/1.log"} {
		require.NoError(t, writeNewFile(filepath.Join(directory, name), strings.NewReader("content")))
	}
	var names []string
	_, err := backup.ReadArchive(captureDirectory(t, directory), func(name string, _ io.Reader) error {
		names = append(names, name)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"state/savepoint"}, names)
}
