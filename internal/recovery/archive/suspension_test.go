package archive

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSuspendedLastHolderIsRemovedOnlyOnceItsNodeLacksTheEntries(t *testing.T) {
	runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
		const holder = 7
		waitForQuiescence()
		c.pruneAll()
		c.setSpaceCritical(true) // No keeper obtains the entries, as if the holder served only samples.
		for _, node := range c.nodes[:holder] {
			c.removeArchive(node)
		}
		change := &governance.Change{Suspend: []string{c.fixture.Genesis.Configuration.Members[holder].Name}}
		for member := protocol.MemberIndex(0); c.nodes[0].Network.GetCurrentEpoch().Number == 0; member++ {
			c.commitBlock(c.chain.SignBatch(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{9}, 0)))
		}
		diff := c.chain.CommitBlock(c.fixture.Genesis.Timing.CountSlots((30 * 24 * time.Hour).Milliseconds()))
		for _, node := range c.nodes {
			c.commitDiff(node, diff)
		}
		waitForQuiescence()
		require.ErrorContains(t, checkRemovals(c.nodes[0], holder), "of the archive, and at most a third of their remaining keepers do")

		c.nodes[holder].stop() // An empty node takes its index, as after a replacement of its keys.
		replacement := &testNode{memory: vfs.NewCrashableMem()}
		c.startNode(holder, replacement, replacement.memory, false)
		waitForQuiescence()
		require.NoError(t, checkRemovals(c.nodes[0], holder))
	})
}
