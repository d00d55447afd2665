package knownissues

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/storage/diskformat"
)

// isBackupOfReplacedKeyAuthentic signs a backup with a replaced payment key and the identity key. A node signs with all of its keys.
func isBackupOfReplacedKeyAuthentic(t *testing.T) bool {
	fixture, directory := protocoltest.NewFixture(4, 4, 4), t.TempDir()
	config := node.Config{Genesis: fixture.Genesis, BalancesFile: filepath.Join(t.TempDir(), "balances.csv"), Member: "member-000", Keys: node.Keys{
		Identity: protocoltest.GetSeed(0, "identity"), Consensus: protocoltest.GetSeed(0, "consensus"),
		Payment: new(protocoltest.GetSeed(0, apitest.NextPaymentKeyPurpose)), Memo: [][32]byte{protocoltest.GetSeed(0, "memo")},
	}}
	require.NoError(t, os.WriteFile(config.BalancesFile, fixture.Balances, 0o600))
	migrations := slices.Repeat([]diskformat.Migration{diskformat.NewAdditiveMigration()}, node.DiskFormatVersion-1)
	require.NoError(t, diskformat.Directory{FS: vfs.Default, Path: directory, GenesisHash: fixture.Genesis.ComputeHash(), Member: config.Member, Migrations: migrations}.Migrate())
	isAuthentic := func(signers ...protocol.Signer) bool {
		image, archive := requireValue(backup.NewFileSystem(vfs.Default).CaptureImage(directory, func(string) bool { return false })), &bytes.Buffer{}
		image.Signers, config.DataDirectory = signers, t.TempDir()
		require.NoError(t, errors.Join(image.WriteArchive(archive), image.Close()))
		return requireValue(node.Restore(t.Context(), config, archive)).Quarantine == nil
	}
	identity := protocoltest.GetSigner(0, "identity")
	require.False(t, isAuthentic(identity))
	return isAuthentic(identity, protocoltest.GetSigner(0, "payment"))
}
