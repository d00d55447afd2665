package snapshot

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestReleasedSnapshotInstalls(t *testing.T) {
	t.Run("0.1.0", func(t *testing.T) { installReleasedSnapshot(t, "0.1.0", 1, 70550, 1, 2) })
	t.Run("0.2.0", func(t *testing.T) {
		head := installReleasedSnapshot(t, "0.2.0", 2, 110300, 0, 7)
		require.True(t, head.Checkpoint.IsVersion2())
		requireEqual(t, "policy", protocol.IncomingRequireAcceptance, head.Records.GetPolicy(1, []byte("usd")).Incoming)
		requireEqual(t, "returned amount", 250, head.Records.GetReturnedAmount(1, 0))
	})
}

// installReleasedSnapshot checks the epoch, the balance of member-001 and the position of the transfer with ID 3.
func installReleasedSnapshot(t *testing.T, release string, expectedEpoch uint32, expectedBalance uint64, debtor protocol.MemberIndex, expectedPosition uint64) statestore.Head {
	directory, cluster := t.TempDir(), newTestCluster(t)
	require.NoError(t, exec.Command("tar", "-xzf", "../../lab/compatibility/testdata/release-"+release+"/ledger.tar.gz", "-C", directory).Run())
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
	require.NoError(t, joiner.Directory.writeRecord(installFileName, statestore.AppendTransitions(descriptor.appendTo(nil), source.State.GetTransitions())))
	joiner = cluster.restartNode(joiner)

	requireEqual(t, "checkpoint", descriptor.Checkpoint, joiner.State.GetHead().Checkpoint)
	requireEqual(t, "epoch", expectedEpoch, joiner.Network.GetCurrentEpoch().Number)
	account, _ := joiner.State.GetAccount(1, []byte("usd"))
	requireEqual(t, "balance", expectedBalance, account.Balance)
	consumption, _, err := joiner.State.FindConsumption(protocol.OperationKey{Member: debtor, ID: uuid.MustParse("00000000-0000-4000-8000-000000000003")})
	require.NoError(t, err)
	requireEqual(t, "position of a paid ID", expectedPosition, consumption.Position)
	return joiner.State.GetHead()
}
