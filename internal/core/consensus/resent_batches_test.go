package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Member 0 has equivocated in slot 10. A block of member 2 includes a batch, which its router then resends.
func TestBlockThatDependsOnAnEquivocatorDoesNotPreventAResend(t *testing.T) {
	for name, testCase := range map[string]struct {
		parentNames        []string
		expectedBatchCount int
	}{
		"independent block":      {[]string{"honest"}, 0},
		"selected parent":        {[]string{"equivocation"}, 1},
		"merged block":           {[]string{"honest child", "equivocation"}, 1},
		"distant chain ancestor": {[]string{"equivocation child"}, 1},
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
			require.Len(t, c.waitForOwnBlock().Batches, testCase.expectedBatchCount)
		})
	}
}
