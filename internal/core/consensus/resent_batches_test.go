package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// Member 0 has equivocated in slot 10. A block of member 2 includes a batch, which its router then resends.
func TestBlockThatDependsOnAnEquivocatorDoesNotPreventAResend(t *testing.T) {
	for name, testCase := range map[string]struct {
		parentNames []string
		isMerged    bool
	}{
		"independent block":      {[]string{"honest"}, true},
		"selected parent":        {[]string{"equivocation"}, true},
		"merged block":           {[]string{"honest child", "equivocation"}, true},
		"distant chain ancestor": {[]string{"equivocation child"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCore(t)
			genesis := protocol.Anchor{Block: c.network.GenesisHash}
			blocks := map[string]*protocol.Block{}
			for number, blockName := range []string{"equivocation", "other equivocation"} {
				blocks[blockName] = c.signVariant(protocol.Header{Slot: 10, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}, number)
			}
			blocks["honest"] = c.signBlock(protocol.Header{Producer: 1, Slot: 10, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}})
			blocks["honest child"] = c.signBlock(protocol.Header{Producer: 1, Slot: 11, Anchor: genesis, Parents: []protocol.Hash{blocks["honest"].Hash}})
			blocks["equivocation child"] = c.signBlock(protocol.Header{Producer: 3, Slot: 11, Anchor: genesis, Parents: []protocol.Hash{blocks["equivocation"].Hash}})
			for _, blockName := range []string{"equivocation", "other equivocation", "honest", "honest child", "equivocation child"} {
				c.deliverMessages(&catchup.BlockResponse{Block: blocks[blockName]})
			}
			header, batch := protocol.Header{Producer: 2, Slot: 12, Anchor: genesis}, c.reference.SignBatch(protocoltest.NewTransfer(1, 1, 2, 1, 0))
			for _, parentName := range testCase.parentNames {
				header.Parents = append(header.Parents, blocks[parentName].Hash)
			}
			including := c.signBlock(header, batch)
			c.deliverMessages(&catchup.BlockResponse{Block: including})
			require.True(t, c.hasBlock(including), "the including block is accepted")

			c.deliverMessages(&submission.BatchMessage{Slot: 40, Batches: []*protocol.Batch{batch}})
			own := c.waitForOwnBlock()
			require.Equal(t, testCase.isMerged, c.hasInPast(own, including))
			require.Equal(t, testCase.isMerged, len(own.Batches) == 0, "the batch must be in the own block or in its past, and not in both")
		})
	}
}

// produceAfterUnacknowledgedInclusion returns the batches of a producer's next block, after a resend of a batch that an unmerged block holds.
func produceAfterUnacknowledgedInclusion(t *testing.T, isResentFirst bool, includingSlot protocol.Slot, queueDelay time.Duration) []*protocol.Batch {
	c := newScriptedCore(t)
	c.SetQueueDelay(queueDelay)
	genesis, batch := protocol.Anchor{Block: c.network.GenesisHash}, c.reference.SignBatch(protocoltest.NewTransfer(1, 1, 2, 1, 0))
	including := c.signBlock(protocol.Header{Producer: 2, Slot: includingSlot, Anchor: genesis, Parents: []protocol.Hash{genesis.Block}}, batch)
	messages := []protocol.Message{&catchup.BlockResponse{Block: including}, &submission.BatchMessage{Slot: 40, Batches: []*protocol.Batch{batch}}}
	if isResentFirst {
		slices.Reverse(messages)
	}
	c.deliverMessages(messages...)
	for len(c.produced) == 0 {
		c.now = c.now.Add(c.network.GetSlotDuration())
		for signer := range protocol.MemberIndex(4) {
			c.ApplyEvent(c.now, consensus.MessageEvent{From: signer, Message: protocol.AssumeVerified(&forkchoice.Inventory{Blocks: []protocol.Hash{genesis.Block}})})
		}
		c.deliverMessages()
	}
	require.False(t, c.hasInPast(c.produced[0], including))
	return c.produced[0].Batches
}

func TestUnacknowledgedBlockDoesNotPreventAResend(t *testing.T) {
	for _, isResentFirst := range []bool{false, true} {
		require.Len(t, produceAfterUnacknowledgedInclusion(t, isResentFirst, 12, 0), 1)
	}
}

func TestUnacknowledgedBlockStillPreventsAResendAtAnOverloadedProducer(t *testing.T) {
	const includingSlot = 2 // The queue delay raises Δ, within which a block is cited without acknowledgments.
	require.Len(t, produceAfterUnacknowledgedInclusion(t, true, includingSlot, 0), 1)
	testtier.RequireKnownIssue(t, "overloaded-producer-trusts-unmerged-blocks", len(produceAfterUnacknowledgedInclusion(t, true, includingSlot, 200*time.Millisecond)) == 0)
}
