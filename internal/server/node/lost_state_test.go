package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestNodeWithoutItsStateIgnoresStoredBlocksOfLaterEpochs(t *testing.T) {
	c := startClusterWithSecondaryOf(t, 0)
	c.nodes[testSecondary].stopNode()
	c.nodes = c.nodes[:testSecondary]
	c.requireUpdate(0, governance.Update{RemoveSecondary: 1})
	c.waitForStatus("epoch 1", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.waitForFinality(time.Second)
	for _, member := range []protocol.MemberIndex{3, testPlainMember} {
		config := c.nodes[member].config
		c.nodes[member].stopNode()
		require.NoError(t, os.RemoveAll(filepath.Join(config.DataDirectory, stateDirectoryName)))
		for range 2 { // The second start finds the blocks that the first has fetched again.
			c.nodes[member].stopNode()
			c.nodes[member] = c.startNode(member, config)
			c.waitForStatus("a ready node in epoch 1", func(status client.StatusReport) bool {
				return status.State == client.NodeReady && status.Checkpoint.Epoch == 1
			})
		}
	}
	c.nodes[2].stopNode()
	c.nodes = append(c.nodes[:2], c.nodes[3:]...)
	c.waitForFinality(time.Second) // It needs the votes of signer 3.
}
