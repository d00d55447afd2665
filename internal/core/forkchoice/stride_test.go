package forkchoice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestMergedBranchOfOneProducerDoesNotSelectTheSchedule(t *testing.T) {
	const byzantine, honestStride, lastSlot = 0, 2, 3 * protocol.StridePeriodSlots
	f := newFixture(t)
	insertBlock := func(producer protocol.MemberIndex, slot protocol.Slot, parents ...protocol.Hash) *dag.Block {
		header := &protocol.Header{
			Hash: protocol.Hash{byte(slot), byte(producer)}, Producer: producer, Slot: slot, Anchor: f.genesis.Anchor, Parents: parents,
			PreferredStride: protocol.MaxStride,
		}
		if producer != byzantine {
			header.PreferredStride = honestStride
		}
		block, err := f.state.DAG.Insert(header)
		require.NoError(t, err)
		return block
	}
	honestTip, withheldTip := f.genesis, f.genesis
	for slot := protocol.Slot(1); slot < lastSlot; slot++ {
		honestTip = insertBlock(1+protocol.MemberIndex(slot%(signerCount-1)), slot, honestTip.Hash)
		if slot <= signerCount {
			withheldTip = insertBlock(byzantine, slot, withheldTip.Hash)
		}
	}
	final := insertBlock(1, lastSlot, honestTip.Hash, withheldTip.Hash)
	f.UpdateSchedule(f.Network.GetSlotTime(lastSlot), f.state.Epoch, final)
	require.Equal(t, honestStride, f.GetSchedule().GetRound(lastSlot+protocol.StridePeriodSlots).GetStride())
}
