package consensus_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newStalledCore returns a core of protocol version 2 that has no role.
func newStalledCore(t *testing.T) *scriptedCore {
	return newScriptedCoreFromFixture(t, protocoltest.NewVersion2Fixture(5, 4, 4))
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

func TestCostOfABlockDoesNotGrowWithTheLengthOfAStall(t *testing.T) {
	const periodBlockCount = 1000
	c := newStalledCore(t)
	blocks := c.signChain(1, c.network.GenesisHash, 20, 4*periodBlockCount)
	var allocatedBytes []uint64
	for period := range len(blocks) / periodBlockCount {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.deliverInTheirSlots(blocks[period*periodBlockCount:][:periodBlockCount])
		runtime.ReadMemStats(&after)
		allocatedBytes = append(allocatedBytes, after.TotalAlloc-before.TotalAlloc)
	}
	require.Less(t, allocatedBytes[3], 2*allocatedBytes[0], "bytes allocated in each period: %v", allocatedBytes)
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
