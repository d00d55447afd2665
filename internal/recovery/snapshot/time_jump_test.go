package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestJoinAfterAJumpOfLedgerTimeKeepsTheDuplicateWindow(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.fixture.Genesis.Configuration.ProtocolVersion = protocol.Version2
	cluster.chain = chaintest.NewChain(t, cluster.fixture)
	cluster.extendChain(20)
	paid := protocoltest.NewTransfer(1000, 1, 2, 5, 0)
	cluster.diffs = append(cluster.diffs, cluster.chain.CommitBlock(testBlockSlots, cluster.chain.SignBatch(paid)))
	cluster.diffs = append(cluster.diffs, cluster.chain.CommitBlock(1001*testBlockSlots))
	signer := cluster.startSigners(8)[0]
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	requireDownload(t, joiner)
	joiner = cluster.restartNode(cluster.restartNode(joiner))
	requireEqual(t, "installed height", 28, joiner.State.GetHead().Height)
	cluster.extendChain(4)
	cluster.commitUpTo(joiner, len(cluster.diffs))
	cluster.commitUpTo(signer, len(cluster.diffs))
	requireEqual(t, "snapshots", signer.GetSnapshots(), joiner.GetSnapshots())

	head, expected := joiner.State.GetHead(), cluster.chain.CommitBlock(testBlockSlots, cluster.chain.SignBatch(paid))
	actual, err := ledger.NewExecutor(joiner.Network, joiner.State, head.Summary).Execute(head.Checkpoint.Block, expected.Blocks)
	require.NoError(t, err)
	requireEqual(t, "outcomes of the repeat", []protocol.Outcome{protocol.OutcomeDuplicate}, actual.Outcomes)
	requireEqual(t, "checkpoint", expected.Checkpoint, actual.Checkpoint)
}
