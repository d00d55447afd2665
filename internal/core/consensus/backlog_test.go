package consensus_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newStalledCore returns a core of protocol version 2 that has no role.
func newStalledCore(t *testing.T) *scriptedCore {
	return newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 4, 4))
}

// signChain returns blocks of producer on top of parent, one in each of blockCount slots from firstSlot on.
func (c *scriptedCore) signChain(producer protocol.MemberIndex, parent protocol.Hash, firstSlot protocol.Slot, blockCount int) (blocks []*protocol.Block) {
	for offset := range protocol.Slot(blockCount) {
		block := c.signBlock(protocol.Header{
			Producer: producer, Slot: firstSlot + offset, Anchor: protocol.Anchor{Block: c.network.GenesisHash}, Parents: []protocol.Hash{parent}, PreferredStride: 1,
		})
		blocks, parent = append(blocks, block), block.Hash
	}
	return blocks
}

func (c *scriptedCore) deliverInTheirSlots(blocks []*protocol.Block) {
	for _, block := range blocks {
		c.now = c.network.GetSlotTime(block.Slot)
		c.deliverMessages(&catchup.BlockResponse{Block: block})
	}
}

// Only the list of the tentative chain is copied for each block. A choice among all blocks would add their scores.
func TestCostOfABlockDoesNotGrowWithTheLengthOfAStall(t *testing.T) {
	const periodBlockCount, maxBytesPerBacklogBlock = 600, 45
	c := newStalledCore(t)
	blocks := c.signChain(1, c.network.GenesisHash, 20, 3*periodBlockCount)
	var allocatedBytes []int
	for period := range slices.Chunk(blocks, periodBlockCount) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.deliverInTheirSlots(period)
		runtime.ReadMemStats(&after)
		allocatedBytes = append(allocatedBytes, int(after.TotalAlloc-before.TotalAlloc))
	}
	require.Less(t, (allocatedBytes[2]-allocatedBytes[1])/periodBlockCount/periodBlockCount, maxBytesPerBacklogBlock)
}

func TestBranchFromBeforeALongStallCanStillBeSelected(t *testing.T) {
	const blockCount = 700
	c := newStalledCore(t)
	c.deliverInTheirSlots(c.signChain(1, c.network.GenesisHash, 20, blockCount))
	branch := c.signChain(2, c.network.GenesisHash, 20+blockCount, 100) // No score is confirmed, so the later round wins.
	c.deliverInTheirSlots(branch)
	c.now = c.now.Add(10 * time.Second)
	c.deliverMessages()
	_, _, best := c.GetForkChoice()
	require.Equal(t, branch[len(branch)-1].Hash, best.Hash)
}
