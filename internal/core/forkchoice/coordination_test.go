package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

type signerFilter = func(protocol.MemberIndex) bool

// Members regionCount apart share a region.
const regionCount = 5

func isAnySigner(protocol.MemberIndex) bool { return true }

func newCoordinatingFixture(t *testing.T) *fixture {
	f := newFixtureWithProducers(t, minCoordinatedProducerCount)
	f.state.Now = f.Network.GetSlotTime(1)
	f.SetFinalityLag(f.state.Now, true)
	f.UpdateLossDelay(f.state.Now, delayBound)
	return f
}

func (f *fixture) addFinalizeVotes(isVoter signerFilter) {
	for signer := range protocol.MemberIndex(signerCount) {
		if isVoter(signer) {
			f.RecordFinalizeVote(f.state.Now, signer)
		}
	}
}

// addPreferences has the signers from firstSigner on prefer block.
func (f *fixture) addPreferences(firstSigner, count protocol.MemberIndex, block protocol.Hash) {
	for offset := range count {
		inventory := &Inventory{Blocks: []protocol.Hash{f.genesis.Hash}}
		inventory.SetPreference(block)
		f.AddInventory(f.state.Now, firstSigner+offset, inventory)
	}
}

func TestFinalityLagStartsTheCoordinationForALimitedTime(t *testing.T) {
	f := newCoordinatingFixture(t)
	f.UpdateLossDelay(f.state.Now.Add(lossHoldDuration-time.Second), delayBound)
	require.True(t, f.HasPacketLoss())
	f.UpdateLossDelay(f.state.Now.Add(lossHoldDuration), delayBound)
	require.False(t, f.HasPacketLoss())
}

func TestBlockWaitsOnlyForARegionThatTheQuorumNeeds(t *testing.T) {
	isOutsideFirstRegion := func(signer protocol.MemberIndex) bool { return signer%regionCount != 0 }
	for name, testCase := range map[string]struct {
		isVoter, isHolder signerFilter
		isAvailable       bool
	}{
		"signers that list it do not vote": {func(signer protocol.MemberIndex) bool { return signer < 14 }, isOutsideFirstRegion, false},
		"a quorum votes without it":        {isAnySigner, isOutsideFirstRegion, true},
		"it does not vote":                 {isOutsideFirstRegion, isOutsideFirstRegion, true},
		"a signer of each region lacks it": {func(signer protocol.MemberIndex) bool { return signer < 15 }, func(signer protocol.MemberIndex) bool { return signer >= regionCount }, true},
		"only one signer holds it":         {isAnySigner, func(signer protocol.MemberIndex) bool { return signer == 0 }, false},
	} {
		const citingSlot = 2
		f := newCoordinatingFixture(t)
		block := f.addBlock(1, 0, 0, f.genesis)
		f.addFinalizeVotes(testCase.isVoter)
		f.addInventories(testCase.isHolder, block)
		require.Equal(t, testCase.isAvailable, f.FindPreferred(f.state) == block, name)
		require.Equal(t, testCase.isAvailable, f.GetAvailability(f.state, citingSlot).GetCostBytes(block) <= MaxRareBytes, name)

		f.state.Now = f.state.Now.Add(availabilityTimeout + time.Millisecond)
		f.addInventories(testCase.isHolder, block)
		require.Same(t, block, f.FindPreferred(f.state), "%s: after the timeout", name)
	}
}

func TestVotersDelayABlockThatAQuorumListsOnlyBriefly(t *testing.T) {
	f := newCoordinatingFixture(t)
	block := f.addBlock(1, 0, 0, f.genesis)
	f.addFinalizeVotes(func(signer protocol.MemberIndex) bool { return signer < 14 })
	for age, expected := range map[time.Duration]bool{listedTimeout: false, listedTimeout + time.Millisecond: true} {
		f.state.Now = f.GetStartTime(block.Slot).Add(age)
		f.addInventories(func(signer protocol.MemberIndex) bool { return signer%regionCount != 0 }, block)
		require.Equal(t, expected, f.newAvailabilityCheck(f.state)(block), age)
	}
}

func TestPreferenceAwaitsTheBestBlockOfARoundAndIsThenHeld(t *testing.T) {
	f := newCoordinatingFixture(t)
	second := f.addBlock(1, 1, 0, f.genesis)
	require.Same(t, f.genesis, f.FindPreferred(f.state), "the first rank is missing")
	first := f.addBlock(1, 0, 0, f.genesis)
	f.addInventories(isAnySigner, second)
	require.Same(t, f.genesis, f.FindPreferred(f.state), "the first rank is not available")
	f.state.Now = f.state.Now.Add(rankTimeout + time.Millisecond)
	f.addInventories(isAnySigner, second)
	require.Same(t, second, f.FindPreferred(f.state), "after rankTimeout")
	f.addInventories(isAnySigner, first, second)
	require.Same(t, second, f.FindPreferred(f.state), "the preference is held")
	f.state.Now = f.state.Now.Add(preferenceHoldDuration)
	require.Same(t, first, f.FindPreferred(f.state), "no majority has followed")
}

func TestSignersSupportTheHighestBlockThatMostPreferencesExtend(t *testing.T) {
	const half = signerCount / 2
	f := newCoordinatingFixture(t)
	common := f.addBlock(1, 0, 0, f.genesis)
	left, right := f.addBlock(2, 0, 0, common), f.addBlock(2, 1, 0, common)
	f.addInventories(isAnySigner, left)
	f.addPreferences(0, half, left.Hash)
	require.Nil(t, f.FindSupported(f.state), "half of the signers state no preference")
	f.addPreferences(half, half, protocol.Hash{31: 1})
	require.Same(t, f.genesis, f.FindSupported(f.state), "half of the preferences are unknown blocks")
	f.addPreferences(half, half, right.Hash)
	require.Same(t, common, f.FindSupported(f.state))
	f.addPreferences(half-1, 1, right.Hash)
	require.Same(t, right, f.FindSupported(f.state))
	require.Same(t, right, f.FindParent(f.state, func(*dag.Block) bool { return true }), "the supported block precedes one of a higher rank")
	f.state.Now = f.state.Now.Add(preferenceLifetime + time.Millisecond)
	require.Nil(t, f.FindSupported(f.state), "the preferences have lapsed")

	f.state.Now = f.state.Now.Add(availabilityTimeout)
	f.addPreferences(0, signerCount, f.genesis.Hash)
	require.Nil(t, f.FindSupported(f.state), "the preferences have agreed on no new block")
}

func TestOnlyABlockThatAnHonestSignerListsIsMissing(t *testing.T) {
	const byzantineCount, half = (signerCount - 1) / 3, signerCount / 2
	f, hash := newCoordinatingFixture(t), protocol.Hash{31: 1}
	f.addPreferences(0, byzantineCount, hash)
	require.Empty(t, f.ListMissingBlocks(f.state), "all holders may be Byzantine")
	f.addPreferences(byzantineCount, 1, hash)
	require.Equal(t, []MissingBlock{{hash, f.state.Epoch.Signers[:byzantineCount+1]}}, f.ListMissingBlocks(f.state))
	f.addPreferences(half, half, f.genesis.Hash)
	require.Len(t, f.ListMissingBlocks(f.state), 1, "Byzantine signers that list nothing do not prevent the fetch")
}

func TestFullInventoryWithAPreferenceKeepsItsEncoding(t *testing.T) {
	inventory, preferred := &Inventory{Blocks: make([]protocol.Hash, maxInventoryBlockCount)}, protocol.Hash{1}
	inventory.SetPreference(preferred)
	decoded, err := DecodeInventory(inventory.AppendTo(nil))
	require.NoError(t, err)
	actual, _ := decoded.(*Inventory).GetPreference()
	require.Equal(t, preferred, actual)
}

func TestReportsOfOneRegionMakeNoProducerLateWhereNodesCanCoordinate(t *testing.T) {
	f := newFixtureWithProducers(t, minCoordinatedProducerCount)
	for reporter := protocol.MemberIndex(0); reporter < signerCount; reporter += regionCount {
		f.AddBlock(f.Network.GetSlotTime(1), &dag.Block{Slot: 1, Producer: reporter, LateProducers: []protocol.MemberIndex{1, 1}})
	}
	f.UpdateSchedule(f.Network.GetSlotTime(2), f.state.Epoch, f.genesis)
	require.Empty(t, f.GetSchedule().GetLateProducers())
}
