package snapshot

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

func TestReleasedSnapshotInstalls(t *testing.T) {
	directory, cluster := t.TempDir(), newTestCluster(t)
	require.NoError(t, exec.Command("tar", "-xzf", "../../lab/compatibility/testdata/release-0.1.0/ledger.tar.gz", "-C", directory).Run())
	genesisJSON, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
	require.NoError(t, err)
	cluster.fixture.Genesis, err = protocol.ParseGenesis(genesisJSON)
	require.NoError(t, err)
	cluster.fixture.Balances, err = os.ReadFile(filepath.Join(directory, "opening-balances.csv"))
	require.NoError(t, err)
	copyDirectory := func(path string) *vfs.MemFS {
		fs := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, fs, filepath.Join(directory, "member-001/data", path), path)
		require.NoError(t, err)
		return fs
	}
	source, joiner := cluster.startNode(1, copyDirectory("/")), cluster.startNode(testJoiner, copyDirectory("/snapshots"))
	descriptor := source.GetSnapshots()[1]
	require.NoError(t, joiner.Directory.writeRecord(installFileName, codec.AppendList(descriptor.appendTo(nil), source.State.GetTransitions(), statestore.Transition.AppendTo)))
	joiner = cluster.restartNode(joiner)

	requireEqual(t, "checkpoint", descriptor.Checkpoint, joiner.State.GetHead().Checkpoint)
	requireEqual(t, "epoch", 1, joiner.Network.GetCurrentEpoch().Number)
	account, _ := joiner.State.GetAccount(1, []byte("usd"))
	requireEqual(t, "balance", 70550, account.Balance)
	consumption, _, err := joiner.State.FindConsumption(protocol.OperationKey{Member: 1, ID: uuid.MustParse("00000000-0000-4000-8000-000000000003")})
	require.NoError(t, err)
	requireEqual(t, "position of a paid ID", 2, consumption.Position)
}
