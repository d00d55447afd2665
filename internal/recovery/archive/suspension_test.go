package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestLastHolderCanBeRemovedAfterALongSuspension(t *testing.T) {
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
		node := c.nodes[0]
		passSlots := func(slotCount protocol.Slot) {
			diff := c.chain.CommitBlock(slotCount)
			for _, node := range c.nodes {
				c.commitDiff(node, diff)
			}
			waitForQuiescence()
		}
		passSlots(c.fixture.Genesis.Timing.CountSlots(node.getMaxHandoverDuration().Milliseconds()) - 1)
		require.ErrorContains(t, checkRemovals(node, holder), "or 2h14m24s later")
		passSlots(1)
		require.NoError(t, checkRemovals(node, holder))
	})
}
