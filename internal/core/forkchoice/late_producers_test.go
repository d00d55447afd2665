package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// runSlots delivers at the start of each slot the blocks of the producers that satisfy isTimely.
func (f *fixture) runSlots(firstSlot, lastSlot protocol.Slot, isTimely func(protocol.MemberIndex) bool) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		f.state.Now = f.Network.GetSlotTime(slot)
		for _, producer := range f.state.Epoch.GetSlotProducers(slot) {
			if isTimely(producer) {
				f.AddBlock(f.state.Now, &dag.Block{Slot: slot, Producer: producer, OperationCount: 1})
			}
		}
		f.RecordLateBlocks(f.state)
	}
}

func TestProducerWithMissingBlocksIsReportedUntilShortlyAfterItsReturn(t *testing.T) {
	const late, lastSlot = 3, 1000
	f := newFixture(t)
	f.runSlots(1, lastSlot, func(producer protocol.MemberIndex) bool { return producer != late })
	require.Equal(t, []protocol.MemberIndex{late}, f.ListLateProducers(f.state.Epoch, lastSlot+1))
	require.Empty(t, f.ListLateProducers(f.state.Epoch, lastSlot+f.countSlots(6*time.Second)))
}

func TestReportLastsLongerAfterEachRelapse(t *testing.T) {
	const late = 3
	f := newFixture(t)
	slot := protocol.Slot(1)
	for _, expected := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute, 4 * time.Minute, 8 * time.Minute, maxReportDuration, maxReportDuration} {
		f.recordSelectiveBlock(slot, late, time.Second, false)
		f.recordSelectiveBlock(slot+1, late, time.Second, false)
		slot += 1 + f.countSlots(expected)
		require.NotEmpty(t, f.ListLateProducers(f.state.Epoch, slot))
		slot++
		require.Empty(t, f.ListLateProducers(f.state.Epoch, slot))
	}
	slot += f.countSlots(maxReportDuration)
	f.recordSelectiveBlock(slot, late, time.Second, false)
	require.Empty(t, f.ListLateProducers(f.state.Epoch, slot+1+f.countSlots(minReportDuration)))
}

func TestOnlyOutliersAreReportedWhileEveryProducerIsSometimesLate(t *testing.T) {
	const outlier, lastSlot = 0, 2000
	f := newFixture(t)
	for slot := protocol.Slot(signerCount); slot <= lastSlot; slot += signerCount {
		for producer := range protocol.MemberIndex(signerCount) {
			f.recordLateBlock(slot, producer)
		}
		f.recordLateBlock(slot, outlier)
		f.recordLateBlock(slot, outlier)
	}
	require.Equal(t, []protocol.MemberIndex{outlier}, f.ListLateProducers(f.state.Epoch, lastSlot))
}

func TestEqualScoresFavorNoMemberIndex(t *testing.T) {
	epoch, scores, isSelected := newFixture(t).state.Epoch, map[protocol.MemberIndex]int{}, map[protocol.MemberIndex]bool{}
	for _, producer := range epoch.Producers {
		scores[producer] = 1
	}
	for period := range protocol.Slot(32) {
		for _, producer := range selectWorstProducers(epoch, period*tieBreakPeriodSlots, scores) {
			isSelected[producer] = true
		}
	}
	require.Len(t, isSelected, signerCount)
}

func TestAtMostAThirdOfTheProducersAreReported(t *testing.T) {
	f := newFixture(t)
	f.runSlots(1, 100, func(producer protocol.MemberIndex) bool { return producer%2 == 0 })
	require.Len(t, f.ListLateProducers(f.state.Epoch, 100), (signerCount-1)/3)
}

func TestNodeThatGetsMostBlocksLateReportsNoProducer(t *testing.T) {
	f := newFixture(t)
	f.runSlots(1, 20, func(protocol.MemberIndex) bool { return true })
	f.RecordArrival(f.state.Now, &protocol.Header{Slot: 10}, delayBound)
	f.runSlots(21, 40, func(producer protocol.MemberIndex) bool { return producer%4 == 0 })
	require.Empty(t, f.ListLateProducers(f.state.Epoch, 40))
}

func TestWithheldBlockDoesNotMakeIdleProducersLate(t *testing.T) {
	const arrivalSlot = 50
	for name, withheldSlot := range map[string]protocol.Slot{"active slot": 5, "idle slot": 35} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runSlots(1, 20, func(protocol.MemberIndex) bool { return true })
			f.activity.lastSlot = 20 // The blocks of the last protocol.IdleInterval were empty.
			f.SetFinal(&dag.Block{Slot: 21})
			f.runSlots(21, arrivalSlot, func(protocol.MemberIndex) bool { return false })
			f.AddBlock(f.state.Now, &dag.Block{Slot: withheldSlot, Producer: f.getProducer(withheldSlot, 0), OperationCount: 1})
			f.runSlots(arrivalSlot+1, arrivalSlot+10, func(protocol.MemberIndex) bool { return true })
			require.Empty(t, f.ListLateProducers(f.state.Epoch, arrivalSlot+10))
		})
	}
}

func TestLateProducerNeedsMoreReportersThanCanBeByzantine(t *testing.T) {
	const reported = 19
	epoch := newFixture(t).state.Epoch
	var blocks []*dag.Block
	for producer := range protocol.MemberIndex(signerCount/3 + 1) {
		require.Empty(t, countReporters(epoch, blocks), "%d reporters", len(blocks))
		blocks = append(blocks, &dag.Block{Producer: producer, LateProducers: []protocol.MemberIndex{reported, producer, reported}})
	}
	require.Greater(t, 3*len(blocks), signerCount)
	require.Equal(t, map[protocol.MemberIndex]int{reported: len(blocks)}, countReporters(epoch, blocks))
}

func TestLateProducerLosesTiesAndIsNotAwaited(t *testing.T) {
	f := newFixture(t)
	f.schedule.SetLateProducers([]protocol.MemberIndex{f.getProducer(1, 0)})
	timely := f.addBlock(1, 1, 0, f.genesis)
	f.expectReady("the late producer's block is missing", timely)
	f.addBlock(1, 0, 0, f.genesis)
	f.expectReady("the late producer's block has arrived", timely)
}

func TestMergedBranchOfOneProducerDoesNotSelectTheSchedule(t *testing.T) {
	const byzantine, honestStride, lastSlot = 0, 2, 3 * protocol.StridePeriodSlots
	f := newFixture(t)
	insertBlock := func(producer protocol.MemberIndex, slot protocol.Slot, parents ...protocol.Hash) *dag.Block {
		header := &protocol.Header{
			Hash: protocol.Hash{byte(slot), byte(producer)}, Producer: producer, Slot: slot, Anchor: f.genesis.Anchor, Parents: parents,
			PreferredStride: protocol.MaxStride,
		}
		if producer != byzantine {
			header.PreferredStride, header.LateProducers = honestStride, []protocol.MemberIndex{byzantine}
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
	require.True(t, f.schedule.IsLateProducer(byzantine))
}

func TestProducerThatIsNotLiveIsReportedWithOrWithoutItsBlock(t *testing.T) {
	const evasive = 3
	for _, hasBlock := range []bool{false, true} {
		f := newFixture(t)
		f.isDown[evasive] = true
		f.runSlots(1, 40, func(producer protocol.MemberIndex) bool { return producer != evasive || hasBlock })
		require.Equal(t, []protocol.MemberIndex{evasive}, f.ListLateProducers(f.state.Epoch, 40), "hasBlock %t", hasBlock)
	}
}

func TestRecentSingleLateBlocksDisplaceNoRepeatedOnes(t *testing.T) {
	const repeated = 0
	f := newFixture(t)
	f.recordLateBlock(1, repeated)
	f.recordLateBlock(2, repeated)
	for producer := range protocol.MemberIndex(signerCount) {
		f.recordLateBlock(2+protocol.Slot(producer), producer)
	}
	require.Contains(t, f.ListLateProducers(f.state.Epoch, 2+signerCount), protocol.MemberIndex(repeated))
}

func TestBlockThatIsFinalBeforeItsDeadlineIsNotLate(t *testing.T) {
	f := newFixture(t)
	f.state.DelayBound = 2 * time.Second
	for slot := protocol.Slot(1); slot < 100; slot++ {
		f.runSlots(slot, slot, func(protocol.MemberIndex) bool { return true })
		f.SetFinal(&dag.Block{Slot: slot - 1})
	}
	require.Empty(t, f.ListLateProducers(f.state.Epoch, 100))
}

func TestSlotsThatWereSkippedInAStallAreNotLate(t *testing.T) {
	f := newFixture(t)
	f.runSlots(1, 20, func(protocol.MemberIndex) bool { return true })
	f.state.Now = f.Network.GetSlotTime(200)
	f.DiscardReportsIfStalled(f.state, true)
	f.runSlots(201, 220, func(protocol.MemberIndex) bool { return true })
	require.Empty(t, f.ListLateProducers(f.state.Epoch, 220))
}

func TestNodeThatGetsNoBlockReportsOnlyTheFirstMissingRound(t *testing.T) {
	f := newFixture(t)
	f.runSlots(1, 20, func(protocol.MemberIndex) bool { return true })
	f.runSlots(21, 40, func(protocol.MemberIndex) bool { return false })
	require.ElementsMatch(t, f.state.Epoch.GetSlotProducers(21), f.ListLateProducers(f.state.Epoch, 40))
}
