package forkchoice

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// recordLateBlocks counts a late block of each of producers in the slots from 1 to blockCount.
func (f *fixture) recordLateBlocks(blockCount protocol.Slot, producers ...protocol.MemberIndex) {
	for slot := range blockCount {
		for _, producer := range producers {
			f.RecordLateBlock(f.state.Now, protocol.Turn{Slot: 1 + slot, Producer: producer})
		}
	}
}

func (f *fixture) listDemotedProducers() []protocol.MemberIndex {
	f.UpdateDemotions(f.state)
	return slices.DeleteFunc(slices.Clone(f.state.Epoch.Producers), func(producer protocol.MemberIndex) bool { return !f.schedule.IsDemoted(producer) })
}

// newDemotingFixture returns a selector whose finality has just been overdue.
func newDemotingFixture(t *testing.T) *fixture {
	f := newCoordinatingFixture(t)
	f.UpdateDemotions(f.state)
	f.schedule.IsOverdue = false
	return f
}

func TestLateBlocksDemoteOnlyAfterOverdueFinalityAndLapse(t *testing.T) {
	f := newFixture(t)
	f.state.Now = f.Network.GetSlotTime(1)
	f.recordLateBlocks(MinLateBlockCount, 3)
	require.Empty(t, f.listDemotedProducers(), "finality has not been overdue")

	f = newDemotingFixture(t)
	f.recordLateBlocks(1, 3, 3)
	require.Empty(t, f.listDemotedProducers(), "one block counts once")
	f.recordLateBlocks(MinLateBlockCount, 3)
	f.state.Now = f.Network.GetSlotTime(MinLateBlockCount).Add(GetLapseTime(f.Network, f.state.Epoch, MinLateBlockCount))
	require.Equal(t, []protocol.MemberIndex{3}, f.listDemotedProducers())
	f.state.Now = f.state.Now.Add(time.Millisecond)
	require.Empty(t, f.listDemotedProducers(), "the count has lapsed")
}

func TestAtMostAThirdOfTheProducersIsDemoted(t *testing.T) {
	const byzantineCount = (signerCount - 1) / 3
	f := newDemotingFixture(t)
	producers := f.state.Epoch.Producers
	f.recordLateBlocks(2, producers[:byzantineCount]...)
	require.Equal(t, producers[:byzantineCount], f.listDemotedProducers())
	f.recordLateBlocks(2, producers[byzantineCount])
	require.Empty(t, f.listDemotedProducers(), "an honest producer is as late")
	f.recordLateBlocks(5, producers[0])
	require.Equal(t, producers[:1], f.listDemotedProducers(), "one producer is late over twice as often")
}

func TestBlockIsLateIfTheVotersThatHoldItAreNoQuorum(t *testing.T) {
	const byzantineCount = (signerCount - 1) / 3
	for name, testCase := range map[string]struct {
		lackingCount, nonVoterCount protocol.MemberIndex
		age                         time.Duration
		expectedCount               int
	}{
		"a third denies it":                   {byzantineCount, 0, 3 * delayBound, 0},
		"more lack it":                        {byzantineCount + 1, 0, 3 * delayBound, 1},
		"it may be in transit":                {signerCount, 0, 2 * delayBound, 0},
		"one of an exact quorum lacks it":     {byzantineCount + 1, byzantineCount, 3 * delayBound, 1},
		"only signers that do not vote do so": {byzantineCount, byzantineCount, 3 * delayBound, 0},
	} {
		f := newDemotingFixture(t)
		finalization := &protocol.Certificate{Statement: protocol.Statement{Checkpoint: protocol.Checkpoint{Slot: 100}}}
		for _, signer := range f.state.Epoch.Signers[testCase.nonVoterCount:] {
			finalization.Signatures = append(finalization.Signatures, protocol.VoteSignature{Signer: signer})
		}
		f.RecordFinalization(finalization)
		block := f.addBlock(1, 0, 0, f.genesis)
		f.state.Now = f.state.Now.Add(testCase.age)
		f.addInventories(func(signer protocol.MemberIndex) bool { return signer >= testCase.lackingCount }, block)
		f.UpdateDemotions(f.state)
		require.Equal(t, testCase.expectedCount, f.demotion.records[block.Producer].lateBlockCount, name)
	}
}

func TestDemotionAffectsVotesOnlyUntilFinalityIsOverdue(t *testing.T) {
	f := newDemotingFixture(t)
	first, second := f.addBlock(1, 0, 0, f.genesis), f.addBlock(1, 1, 0, f.genesis)
	f.schedule.SetDemotedProducers([]protocol.MemberIndex{first.Producer})
	f.expectReady("the first rank is demoted", second)
	require.False(t, f.NewCitationCheck(f.state, 2)(first), "no inventory lists it")
	f.addInventories(isAnySigner, first)
	require.True(t, f.NewCitationCheck(f.state, 2)(first))
	f.schedule.IsOverdue = true
	f.expectReady("finality is overdue", first)
}

func TestSignersThatDoNotVoteAreAbsentOnlyAfterOverdueFinality(t *testing.T) {
	const absentCount = 3
	f := newDemotingFixture(t)
	finalization := &protocol.Certificate{Statement: protocol.Statement{Checkpoint: protocol.Checkpoint{Slot: 100}}}
	for _, signer := range f.state.Epoch.Signers[absentCount:] {
		finalization.Signatures = append(finalization.Signatures, protocol.VoteSignature{Signer: signer})
	}
	f.RecordFinalization(finalization)
	f.UpdateDemotions(f.state)
	require.Equal(t, f.state.Epoch.Signers[:absentCount], f.GetAbsentSigners())
	f.state.Now = f.state.Now.Add(demotionDuration)
	f.UpdateDemotions(f.state)
	require.Empty(t, f.GetAbsentSigners())
}

func TestDemotedProducerStaysLateWhileItExtendsAWithheldBranch(t *testing.T) {
	for _, isDemoted := range []bool{false, true} {
		f := newDemotingFixture(t)
		block := f.addBlock(2, 0, 0, f.addBlock(1, 0, 0, f.genesis))
		if isDemoted {
			f.schedule.SetDemotedProducers([]protocol.MemberIndex{block.Producer})
		}
		f.state.Now = f.state.Now.Add(3 * delayBound)
		f.addInventories(isAnySigner)
		f.UpdateDemotions(f.state)
		require.Equal(t, isDemoted, f.demotion.records[block.Producer].lastSlot == block.Slot)
	}
}

func TestCoordinatingSignerListsNoDemotedBlockAndThatIsNotLate(t *testing.T) {
	f := newCoordinatingFixture(t)
	demoted, other := f.addBlock(1, 0, 0, f.genesis), f.addBlock(1, 1, 0, f.genesis)
	f.schedule.SetDemotedProducers([]protocol.MemberIndex{demoted.Producer})
	require.Equal(t, []protocol.Hash{f.genesis.Hash, other.Hash}, f.BuildInventory(f.state).Blocks)
	f.state.Now = f.state.Now.Add(3 * delayBound)
	f.addPreferences(0, signerCount, other.Hash)
	f.UpdateDemotions(f.state)
	require.Empty(t, f.demotion.records)
}

func TestDemotionsEndInAStall(t *testing.T) {
	f := newDemotingFixture(t)
	f.schedule.IsOverdue = true
	f.recordLateBlocks(maxLateBlockCount, 3)
	require.NotEmpty(t, f.listDemotedProducers())
	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(stallPercent) + time.Millisecond)
	require.Empty(t, f.listDemotedProducers())
}

func TestProducersThatAreDownUseUpTheDemotions(t *testing.T) {
	const byzantineCount = (signerCount - 1) / 3
	f := newDemotingFixture(t)
	producers := f.state.Epoch.Producers
	down := producers[len(producers)-byzantineCount:]
	for _, producer := range down {
		f.isDown[producer] = true
	}
	f.demotion.finalSlot = 100 // No producer has voted.
	f.recordLateBlocks(maxLateBlockCount, producers...)
	require.Equal(t, down, f.listDemotedProducers())
}

func TestOneLateBlockDemotesASilentSignerButNoOtherProducer(t *testing.T) {
	const silentSigner, plainProducer = 0, 9
	f := newDemotingFixture(t)
	f.Network = protocol.NewNetwork(protocoltest.NewFixture(signerCount+1, 10, 7).Genesis)
	f.state.Epoch, f.demotion.finalSlot = f.Network.GetCurrentEpoch(), 100
	f.recordLateBlocks(1, silentSigner, plainProducer)
	require.Equal(t, []protocol.MemberIndex{silentSigner}, f.listDemotedProducers())
}

func TestSlowBlockIsLateOnlyLongAfterItsRepair(t *testing.T) {
	f := newDemotingFixture(t)
	f.schedule.Strides = [...]uint8{protocol.MaxStride, protocol.MaxStride, protocol.MaxStride, protocol.MaxStride}
	turn := f.addBlock(5, 0, 0, f.genesis)
	missing := protocol.Turn{Slot: turn.Slot, Producer: f.getProducer(turn.Slot, 1)}
	f.RecordLateBlock(f.state.Now, missing)
	require.Empty(t, f.demotion.records)
	f.state.Now = f.GetStartTime(turn.Slot).Add(f.state.scaleDelayBound(slowLateBlockPercent))
	f.RecordArrival(f.state.Now, &protocol.Header{Slot: turn.Slot, Producer: turn.Producer}, delayBound)
	f.UpdateDemotions(f.state)
	require.Contains(t, f.demotion.records, missing.Producer)
	require.NotContains(t, f.demotion.records, turn.Producer)
}
