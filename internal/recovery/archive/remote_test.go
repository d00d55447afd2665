package archive

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// loseBlocks commits blockCount blocks, which every node prunes as release 0.3.0 does.
func (c *testCluster) loseBlocks(blockCount int) {
	setReleased := func(isReleased bool) {
		for _, node := range c.nodes {
			node.isReleased = isReleased
			c.restartNode(node)
		}
	}
	setReleased(true)
	c.commitBlocks(blockCount)
	c.pruneAll()
	setReleased(false)
}

func TestUnavailableRangeNamesWhereTheArchiveContinues(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		var lost []Range
		for range 2 {
			first := uint64(len(c.entries))
			c.loseBlocks(3) // It ends inside a segment.
			lost = append(lost, Range{first, uint64(len(c.entries))})
			c.commitBlocks(12)
			waitForQuiescence()
			c.pruneAll()
		}
		requireContinuations := func(node *testNode) {
			for _, positions := range lost {
				expected := &statestore.PrunedError{FirstPosition: positions.End, FirstSlot: c.entries[positions.End].Slot}
				_, fetchErr := node.FetchEntries(t.Context(), positions.First, positions.End)
				for _, err := range []error{fetchErr, node.CheckRangeIsAvailable(t.Context(), positions.End-1, positions.End+9)} {
					actual, _ := errors.AsType[*statestore.PrunedError](err)
					require.Equal(t, expected, actual, "member %d: %v", node.Self, err)
				}
			}
		}
		waitForQuiescence()
		for _, node := range c.nodes {
			requireContinuations(node)
		}
		c.restartNode(c.nodes[0]) // It waits for its first poll.
		requireContinuations(c.nodes[0])

		c.rewriters.Store(protocol.MemberIndex(1), func(sent body) body {
			if claimed, isInventory := sent.(inventory); isInventory {
				claimed.held = claimed.held.addRanges(Range{10, 20})
				return claimed
			}
			return sent
		})
		waitForQuiescence()
		requireContinuations(c.nodes[0])

		c.nodes[0].isCatchingUp.Store(true)
		c.restartNode(c.nodes[0])
		_, err := c.nodes[0].FetchEntries(t.Context(), 0, 1)
		require.ErrorIs(t, err, ErrNotPolled)
	})
}
