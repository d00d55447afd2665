package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Member 0 sends a chain of large blocks, each just before it would be backfill. Its timely block then merges all of them.
func TestChainAboveTheAnchorMergesFewOldBlocks(t *testing.T) {
	const hiddenCount, blockSizeBytes, maxOldCount = 40, 1 << 20, 16
	for name, isSelectedParent := range map[string]bool{"as a further parent": false, "as the selected parent": true} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCore(t)
			genesis := protocol.Anchor{Block: c.network.GenesisHash}
			hidden, honest := c.signChain(0, genesis.Block, 21, hiddenCount), c.signChain(1, genesis.Block, 21, 100)
			c.now = c.network.GetSlotTime(21 + hiddenCount)
			for _, block := range hidden {
				block.BodySizeBytes = blockSizeBytes
				c.ApplyEvent(c.now, newBlockEvent(block))
			}
			c.now = c.network.GetSlotTime(130)
			for _, block := range honest {
				c.ApplyEvent(c.now, newBlockEvent(block))
			}
			parents := []protocol.Hash{honest[len(honest)-1].Hash, hidden[hiddenCount-1].Hash}
			merging := c.signBlock(protocol.Header{Slot: 122, Anchor: genesis, Parents: parents})
			c.ApplyEvent(c.now, newBlockEvent(merging))
			if !isSelectedParent {
				for _, block := range c.signChain(2, parents[0], 122, 8) {
					c.ApplyEvent(c.now, newBlockEvent(block))
				}
			}
			require.True(t, c.hasBlock(merging))

			own, oldCount := c.waitForOwnBlock(), 0
			for _, block := range hidden {
				if c.hasInPast(own, block) {
					oldCount++
				}
			}
			require.Positive(t, oldCount, "the branch is merged in slices")
			require.LessOrEqual(t, oldCount, maxOldCount)
			c.now = c.now.Add(time.Second)
			c.deliverMessages()
			_, _, best := c.GetForkChoice()
			require.False(t, best.HasOnChain(c.GetDAG().GetBlock(merging.Hash)), "the merging block is a candidate for votes")
		})
	}
}

func newBlockEvent(block *protocol.Block) consensus.Event {
	return consensus.MessageEvent{From: 1, Message: protocol.AssumeVerified(&catchup.BlockResponse{Block: block})}
}

// Producers of release 0.4.0 merge a whole branch at once, and then extend only that chain.
func TestChainBeyondTheOldBlockLimitIsSelectedIfHonestProducersDependOnIt(t *testing.T) {
	for name, test := range map[string]struct {
		producerCount, blockCount int
		isSelected                bool
	}{
		"one producer":                        {1, 6, false},
		"more producers than can be faulty":   {2, 3, true},
		"no other chain has grown for a time": {1, 25, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 4, 4))
			genesis := protocol.Anchor{Block: c.network.GenesisHash}
			branch, main := c.signChain(0, genesis.Block, 21, 20), c.signChain(1, genesis.Block, 21, 100)
			for _, block := range branch {
				block.BodySizeBytes = 1 << 20
			}
			c.deliverInTheirSlots(branch)
			c.now = c.network.GetSlotTime(121)
			for _, block := range main {
				c.ApplyEvent(c.now, newBlockEvent(block))
			}
			merging := c.signBlock(protocol.Header{Slot: 121, Anchor: genesis, Parents: []protocol.Hash{main[len(main)-1].Hash, branch[len(branch)-1].Hash}, PreferredStride: 1})
			blocks := []*protocol.Block{merging}
			for producer := range protocol.MemberIndex(test.producerCount) {
				tip := blocks[len(blocks)-1]
				blocks = append(blocks, c.signChain(producer, tip.Hash, tip.Slot+1, test.blockCount)...)
			}
			c.deliverInTheirSlots(blocks)
			c.now = c.now.Add(3 * time.Second)
			c.deliverMessages()
			_, _, best := c.GetForkChoice()
			require.Equal(t, test.isSelected, best.HasOnChain(c.GetDAG().GetBlock(merging.Hash)))
		})
	}
}
