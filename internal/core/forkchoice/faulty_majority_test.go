package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const faultyProducerCount = 33

// newDefaultLayoutFixture has 100 signers, of which 50 produce. Its DAG is not of that network.
func newDefaultLayoutFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.Network, f.Self = protocol.NewNetwork(protocoltest.NewFixture(101, 50, 100).Genesis), 100
	f.state.Epoch, f.state.Now = f.Network.GetCurrentEpoch(), f.Network.GetSlotTime(2)
	return f
}

func TestFaultyMajorityOfProducersRaisesNeitherDelayNorStride(t *testing.T) {
	for lateCount, isRaised := range map[protocol.MemberIndex]bool{faultyProducerCount: false, faultyProducerCount + 1: true} {
		f := newDefaultLayoutFixture(t)
		var blocks []*dag.Block
		for _, producer := range f.state.Epoch.Producers {
			block, delay := &dag.Block{Slot: 1, PreferredStride: 1}, 50*time.Millisecond
			if producer < lateCount {
				block.Slot, block.PreferredStride, delay = 2, protocol.MaxStride, 3*time.Second
			}
			f.RecordArrival(f.Network.GetSlotTime(block.Slot).Add(delay), &protocol.Header{Producer: producer, Slot: block.Slot}, delayBound)
			blocks = append(blocks, block)
		}
		require.Equal(t, isRaised, f.GetDelayBound(f.state.Now, delayBound) > delayBound, "Δ with %d late producers", lateCount)
		require.Equal(t, isRaised, f.GetCommonDelay(f.state.Now, f.state.Epoch) > time.Second, "link delay with %d late producers", lateCount)
		require.Equal(t, isRaised, computeStride(blocks, f.state.Epoch) > 1, "stride with %d late producers", lateCount)
	}
}

func TestFaultyMajorityOfProducersIsDemotedUnlessItVotes(t *testing.T) {
	f := newDefaultLayoutFixture(t)
	f.demotion.overdueAt = f.state.Now
	epoch := f.state.Epoch
	finalize := func(slot protocol.Slot, signers []protocol.MemberIndex) {
		finalization := &protocol.Certificate{Statement: protocol.Statement{Checkpoint: protocol.Checkpoint{Slot: slot}}}
		for _, signer := range signers {
			finalization.Signatures = append(finalization.Signatures, protocol.VoteSignature{Signer: signer})
		}
		f.RecordFinalization(finalization)
	}
	f.recordLateBlocks(1, epoch.Producers[:faultyProducerCount]...)
	require.Empty(t, f.listDemotedProducers(), "no finalization shows yet who votes")
	finalize(20, epoch.Signers[faultyProducerCount-1:])
	require.Equal(t, epoch.Producers[:faultyProducerCount-1], f.listDemotedProducers(), "one producer has voted since its late block")
	f.recordLateBlocks(1, epoch.Producers[faultyProducerCount:]...)
	require.Equal(t, epoch.Producers[:faultyProducerCount-1], f.listDemotedProducers(), "the honest producers are late once too")
}

func TestTimelyLiarsGetAtMostHalfOfTheHonestVotersDemoted(t *testing.T) {
	f := newDefaultLayoutFixture(t)
	f.demotion.overdueAt = f.state.Now
	for _, signer := range f.state.Epoch.Signers {
		f.demotion.votedSlots[signer] = 20
	}
	honest := f.state.Epoch.Producers[faultyProducerCount+1:]
	f.recordLateBlocks(MinLateBlockCount, honest...)
	require.Len(t, f.listDemotedProducers(), len(honest)/2)
}

func TestBlocksThatHonestProducersDoNotCiteBlockNoPreference(t *testing.T) {
	for _, isDemoted := range []bool{false, true} {
		f := newCoordinatingFixture(t)
		tip, omitted, producers := f.genesis, []*dag.Block{}, []protocol.MemberIndex{}
		for slot := protocol.Slot(1); slot <= 20; slot++ {
			tip, omitted = f.addBlock(slot, 0, 0, tip), append(omitted, f.addBlock(slot, 1, 0, f.genesis))
			producers = append(producers, f.getProducer(slot, 1))
		}
		f.addInventories(isAnySigner, append(omitted, tip)...)
		require.True(t, f.omitsHonestBlocks(f.state, tip, f.newAcknowledgmentCheck(f.state)))
		if isDemoted {
			f.schedule.SetDemotedProducers(producers)
		} else {
			f.IsEquivocator = func(time.Time, protocol.MemberIndex) bool { return true }
		}
		require.False(t, f.omitsHonestBlocks(f.state, tip, f.newAcknowledgmentCheck(f.state)))
	}
}

func TestDemotedBlockIsCitableOnlyInThePastOfTheSupportedBlockWhileFinalityIsOverdue(t *testing.T) {
	f := newCoordinatingFixture(t)
	demoted := f.addBlock(1, 0, 0, f.genesis)
	merging := f.addBlock(2, 1, 0, f.addBlock(1, 1, 0, f.genesis), demoted)
	f.schedule.SetDemotedProducers([]protocol.MemberIndex{demoted.Producer})
	f.demotion.records[demoted.Producer], f.demotion.finalSlot = latenessRecord{1, 1, 1}, 20
	f.Network = newDefaultLayoutFixture(t).Network
	f.state.Now = f.Network.GetSlotTime(10)
	require.False(t, f.NewCitationCheck(f.state, 10)(demoted), "no voter lists it")
	for signer := range protocol.MemberIndex(f.state.Epoch.Quorum - 1) {
		inventory := &Inventory{Blocks: []protocol.Hash{f.genesis.Hash}}
		inventory.SetPreference(merging.Hash)
		f.AddInventory(f.state.Now, signer, inventory)
	}
	require.True(t, f.NewCitationCheck(f.state, 10)(demoted))
}
