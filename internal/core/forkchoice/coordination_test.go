package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func isAnySigner(protocol.MemberIndex) bool { return true }

func newCoordinatingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.state.Now, f.schedule.IsOverdue = f.Network.GetSlotTime(1), true
	return f
}

// addPreferences has the signers from firstSigner on prefer block.
func (f *fixture) addPreferences(firstSigner, count protocol.MemberIndex, block protocol.Hash) {
	for offset := range count {
		inventory := &Inventory{Blocks: []protocol.Hash{f.genesis.Hash}}
		inventory.SetPreference(block)
		f.AddInventory(f.state.Now, firstSigner+offset, inventory)
	}
}

func TestPreferenceAwaitsTheBestBlockOfARoundAndIsThenHeld(t *testing.T) {
	f := newCoordinatingFixture(t)
	second := f.addBlock(1, 1, 0, f.genesis)
	require.Same(t, f.genesis, f.FindPreferred(f.state), "the first rank is missing")
	first := f.addBlock(1, 0, 0, f.genesis)
	f.addInventories(isAnySigner, second)
	require.Same(t, f.genesis, f.FindPreferred(f.state), "the first rank is not acknowledged")
	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(rankTimeoutPercent) + time.Millisecond)
	f.addInventories(isAnySigner, second)
	require.Same(t, second, f.FindPreferred(f.state), "after the rank timeout")
	f.addInventories(isAnySigner, first, second)
	require.Same(t, second, f.FindPreferred(f.state), "the preference is held")
	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(preferenceHoldPercent))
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
	quorum := protocol.MemberIndex(f.state.Epoch.Quorum)
	f.addPreferences(signerCount-quorum+1, quorum-1, right.Hash)
	require.Same(t, common, f.FindSupported(f.state), "Byzantine signers could show others a majority for the left block")
	f.addPreferences(signerCount-quorum, 1, right.Hash)
	require.Same(t, right, f.FindSupported(f.state))
	require.Same(t, right, f.FindParent(f.state, func(*dag.Block) bool { return true }), "the supported block precedes one of a higher rank")
	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(inventoryLifetimePercent) + time.Millisecond)
	require.Nil(t, f.FindSupported(f.state), "the preferences have lapsed")

	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(agreementTimeoutPercent))
	f.addPreferences(0, signerCount, f.genesis.Hash)
	require.Nil(t, f.FindSupported(f.state), "the preferences have agreed on no new block")
	f.addPreferences(0, signerCount, right.Hash)
	require.Same(t, right, f.FindParent(f.state, func(*dag.Block) bool { return true }), "a late agreement binds too")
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

func TestInventoryOmitsThePastOfAnOldBlock(t *testing.T) {
	f := newCoordinatingFixture(t)
	unmerged, first := f.addBlock(1, 1, 0, f.genesis), f.addBlock(1, 0, 0, f.genesis)
	covering := f.addBlock(2, 0, 0, first)
	recent := f.addBlock(9, 0, 0, covering)
	latest := f.addBlock(10, 0, 0, recent)
	require.Equal(t, []protocol.Hash{f.genesis.Hash, latest.Hash, recent.Hash, covering.Hash, unmerged.Hash}, f.BuildInventory(f.state).Blocks)
}

func TestFullInventoryWithAPreferenceKeepsItsEncoding(t *testing.T) {
	inventory, preferred := &Inventory{Blocks: make([]protocol.Hash, maxInventoryBlockCount)}, protocol.Hash{1}
	inventory.SetPreference(preferred)
	decoded, err := DecodeInventory(inventory.AppendTo(nil))
	require.NoError(t, err)
	actual, _ := decoded.(*Inventory).GetPreference()
	require.Equal(t, preferred, actual)
}

func TestAlternatingChainsConvergeWhileFinalityIsOverdue(t *testing.T) {
	f := newCoordinatingFixture(t)
	tips := [2]*dag.Block{f.genesis, f.genesis}
	for slot := protocol.Slot(2); slot < 20; slot++ {
		tips[slot%2] = f.addBlock(slot, 0, 0, tips[slot%2])
		require.Same(t, tips[0], f.FindParent(f.state, func(*dag.Block) bool { return true }), "slot %d", slot)
	}
}

func TestTentativeChainFollowsTheSignersWhileFinalityIsOverdue(t *testing.T) {
	f := newCoordinatingFixture(t)
	findTip := func(currentTip *dag.Block) *dag.Block {
		tip, _ := f.FindTentative(f.state, currentTip)
		return tip
	}
	first, second := f.addBlock(1, 0, 0, f.genesis), f.addBlock(1, 1, 0, f.genesis)
	require.Same(t, f.genesis, findTip(f.genesis), "no preference is known")
	require.Same(t, first, findTip(first), "nothing contradicts an executed block")
	f.addPreferences(0, signerCount/2+1, second.Hash)
	require.Same(t, second, findTip(first), "most signers prefer the second rank")
	f.state.Now = f.state.Now.Add(f.state.scaleDelayBound(agreementTimeoutPercent) + time.Millisecond)
	require.Same(t, first, findTip(second), "the anchor has not advanced, as in a partition")
}

func TestChainThatMergesNothingIsNotPreferredForLong(t *testing.T) {
	const lastSlot = 20
	f := newCoordinatingFixture(t)
	unmerging, omitted := f.genesis, []*dag.Block{}
	for slot := protocol.Slot(1); slot <= lastSlot; slot++ {
		unmerging, omitted = f.addBlock(slot, 0, 0, unmerging), append(omitted, f.addBlock(slot, 1, 0, f.genesis))
	}
	f.addInventories(isAnySigner, append(omitted, unmerging)...)
	require.Less(t, f.FindPreferred(f.state).Slot, protocol.Slot(12))
	f.addInventories(isAnySigner, unmerging)
	require.Same(t, unmerging, f.FindPreferred(f.state), "the omitted blocks are not acknowledged")
}
