package forkchoice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestQuarantinedBlockGetsAVoteOnlyThroughADescendantOrInAStall(t *testing.T) {
	f := newFixture(t)
	f.schedule.SetLateProducers(f.state.Epoch.GetSlotProducers(1))
	quarantined := f.addBlock(1, 0, 0, f.genesis)
	child := f.addBlock(2, 0, 0, quarantined)
	f.expectReady("a timely producer extends it", child)
	require.False(t, f.isCandidate(f.state, quarantined))
	f.state.Now = f.state.Now.Add(maxOpenAge + f.Network.GetSlotDuration())
	f.DiscardReportsIfStalled(f.state, false)
	require.True(t, f.isCandidate(f.state, quarantined))
}

func TestHeldAnchorDoesNotEndTheQuarantineWhileTimelyBlocksExtendIt(t *testing.T) {
	f := newFixture(t)
	slot := 2 * f.countSlots(maxOpenAge)
	late := f.getProducer(slot, 1)
	f.schedule.SetLateProducers([]protocol.MemberIndex{late})
	f.addBlock(slot, 0, 0, f.genesis)
	f.DiscardReportsIfStalled(f.state, false)
	require.True(t, f.schedule.IsLateProducer(late))
	f.DiscardReportsIfStalled(f.state, true)
	require.False(t, f.schedule.IsLateProducer(late))
}

func TestQuarantinedBlockIsMergedByTheBestProducerOnceEveryRegionHasIt(t *testing.T) {
	const citingSlot, regionCount = 4, 5
	for _, testCase := range []struct {
		rank                                int
		isLacked, isExtensible, isMergeable bool
	}{{0, true, false, false}, {1, false, true, false}, {0, false, true, true}} {
		f := newFixture(t)
		block := f.addBlock(1, 0, 0, f.genesis)
		f.schedule.SetLateProducers([]protocol.MemberIndex{block.Producer})
		f.Self = f.getProducer(citingSlot, testCase.rank)
		f.addInventories(func(signer protocol.MemberIndex) bool { return !testCase.isLacked || signer%regionCount != 0 }, block)
		availability := f.GetAvailability(f.state, citingSlot)
		require.Equal(t, testCase.isExtensible, availability.IsExtensible(block), "%+v", testCase)
		require.Equal(t, testCase.isMergeable, availability.IsMergeable(block), "%+v", testCase)
	}
}

func TestRelayLimitIsLowerOnceTheFinalChainAgrees(t *testing.T) {
	const reported, agreed = 3, 4
	f := newFixture(t)
	f.recordLateBlock(1, reported)
	f.schedule.SetLateProducers([]protocol.MemberIndex{agreed})
	require.Equal(t, map[protocol.MemberIndex]int{reported: oversizeMarginBytes, agreed: 2 * lateBlockMarginBytes}, f.GetRelayLimits(2))
	require.NotContains(t, f.GetRelayLimits(2+f.countSlots(minReportDuration)), protocol.MemberIndex(reported))
}

func TestFalseInventoriesOfAThirdCauseNoRebroadcastAndPreventNoMerge(t *testing.T) {
	const citingSlot = 10
	f := newFixture(t)
	block := f.addBlock(1, 0, 0, f.genesis)
	f.schedule.SetLateProducers([]protocol.MemberIndex{block.Producer})
	f.Self = f.getProducer(citingSlot, 0)
	f.addInventories(func(signer protocol.MemberIndex) bool { return signer >= (signerCount-1)/3 }, block)
	availability := f.GetAvailability(f.state, citingSlot)
	require.Empty(t, availability.ListRebroadcastRegions(block))
	require.True(t, availability.IsMergeable(block))
}

func TestOversizedBlockOfAnUntrustedProducerAwaitsAQuorumOfVoters(t *testing.T) {
	const citingSlot = 10 * oversizedRoundCount
	for name, testCase := range map[string]struct{ isVoter, isQuarantined, isCitable bool }{
		"non-voting signer": {false, false, false},
		"quarantined voter": {true, true, false},
		"timely voter":      {true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			block := f.addBlock(1, 0, 2*oversizeMarginBytes, f.genesis)
			getOffset := func(signer protocol.MemberIndex) int { return int(signer+signerCount-block.Producer) % signerCount }
			f.addFinalizeVotes(func(signer protocol.MemberIndex) bool {
				return getOffset(signer) <= f.state.Epoch.Quorum && (signer != block.Producer || testCase.isVoter)
			})
			if testCase.isQuarantined {
				f.schedule.SetLateProducers([]protocol.MemberIndex{block.Producer})
			}
			isCitable := func() bool { return f.GetAvailability(f.state, citingSlot).GetCostBytes(block) <= MaxRareBytes }
			require.Equal(t, testCase.isCitable, isCitable(), "no inventory is current")
			f.addInventories(func(signer protocol.MemberIndex) bool { return getOffset(signer)%regionCount != 1 }, block)
			require.Equal(t, testCase.isCitable, isCitable(), "the voters of one region lack the block")
			f.addInventories(isAnySigner, block)
			require.True(t, isCitable(), "every voter lists the block")
		})
	}
}
