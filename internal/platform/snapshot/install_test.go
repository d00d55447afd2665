package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
	_, err := joiner.Blocks.ReadHeader(joiner.State.GetHead().Checkpoint.Block)
	require.NoError(t, err)
}
