package archive

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestKnownIssueOfWithheldConfirmationsStillShows(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes[6:] {
			c.rewriters.Store(node.Self, func(sent body) body {
				if claimed, isInventory := sent.(inventory); isInventory {
					claimed.held = nil
					return claimed
				}
				return sent
			})
		}
		waitForQuiescence()
		c.pruneAll()
		waitForQuiescence()
		testtier.RequireKnownIssue(t, "withheld-confirmations-fill-disks", slices.ContainsFunc(c.nodes[:testSignerCount], func(signer *testNode) bool {
			return len(signer.GetWholeRanges().subtractRanges(c.getShare(signer)...)) > 0
		}))
	})
}
