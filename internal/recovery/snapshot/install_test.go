package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestInstalledRecordsSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startSigners(22)
	joiner := cluster.startNode(testJoiner, vfs.NewCrashableMem())
	require.ErrorIs(t, joiner.joinIfBehind(t.Context()), ErrRestart)
	joiner = cluster.restartNode(joiner)
	joiner.fs = joiner.fs.CrashClone(vfs.CrashCloneCfg{})
	joiner = cluster.restartNode(joiner)
	var hashes []protocol.Hash
	require.NoError(t, joiner.Blocks.ScanRecords(0, func(header *protocol.Header, _ []byte) error {
		hashes = append(hashes, header.Hash)
		return nil
	}))
	require.Contains(t, hashes, joiner.State.GetHead().Checkpoint.Block)
}
