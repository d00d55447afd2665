package forkchoice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// addReports has each reporter list producers in a block of slot 1. Members 5 apart share a region of 4 producers.
func (f *fixture) addReports(reporters []protocol.MemberIndex, producers ...protocol.MemberIndex) {
	for _, reporter := range reporters {
		f.AddBlock(f.Network.GetSlotTime(1), &dag.Block{Slot: 1, Producer: reporter, LateProducers: producers})
	}
}

func (f *fixture) listLateProducersAt(slot protocol.Slot) []protocol.MemberIndex {
	f.updateLateProducers(f.state.Epoch, slot)
	return f.schedule.GetLateProducers()
}

func TestOneRegionMakesAWithholdingProducerLate(t *testing.T) {
	const withholder, slow = 1, 2
	f := newFixture(t)
	f.addReports([]protocol.MemberIndex{0, 3, 4}, withholder, slow, withholder)
	require.Empty(t, f.listLateProducersAt(2), "one reporter per region")
	f.addReports([]protocol.MemberIndex{5}, withholder, slow, withholder)
	require.Equal(t, []protocol.MemberIndex{withholder}, f.listLateProducersAt(2))
	require.Equal(t, []protocol.MemberIndex{withholder}, f.listLateProducersAt(f.countSlots(regionalReportMargin)))
	require.Empty(t, f.listLateProducersAt(2*f.countSlots(regionalReportMargin)))
}

func TestRegionsThatReportTooManyProducersAreIgnored(t *testing.T) {
	f := newFixture(t)
	f.addReports([]protocol.MemberIndex{0, 5}, slices.Repeat([]protocol.MemberIndex{7, 8, 9, 10, 11, 12, 13}, 2)...)
	require.Len(t, f.listLateProducersAt(2), (signerCount-1)/3)
	f.addReports([]protocol.MemberIndex{1, 6}, slices.Repeat([]protocol.MemberIndex{14, 15, 16, 17}, 2)...)
	require.Empty(t, f.listLateProducersAt(2))
	require.True(t, f.AreRegionalReportsVoid())
}

func TestRegionalReportsCountOnlyFromVotersAndWithoutCoordination(t *testing.T) {
	f := newFixture(t)
	f.state.Now = f.Network.GetSlotTime(2)
	f.addReports([]protocol.MemberIndex{0, 5}, 1, 1)
	f.addFinalizeVotes(func(signer protocol.MemberIndex) bool { return signer%regionCount != 0 })
	require.Empty(t, f.listLateProducersAt(2), "the reporters do not vote")
	f.addFinalizeVotes(isAnySigner)
	require.Len(t, f.listLateProducersAt(2), 1)
	f.SetFinalityLag(f.state.Now, true)
	f.UpdateLossDelay(f.state.Now, delayBound)
	require.Empty(t, f.listLateProducersAt(2), "the nodes coordinate")
}

func TestStallVoidsTheReportsOfARegion(t *testing.T) {
	f := newFixture(t)
	f.addReports([]protocol.MemberIndex{0, 5}, 1, 1)
	f.state.Now = f.Network.GetSlotTime(2)
	f.DiscardReportsIfStalled(f.state, true)
	require.Empty(t, f.listLateProducersAt(3))
}

func TestWithheldBlockIsMergedOnlyOnceItsReportersHaveIt(t *testing.T) {
	const citingSlot = 4
	for _, isLacked := range []bool{false, true} {
		f := newFixture(t)
		block := f.addBlock(1, 0, 0, f.genesis)
		reporters := []protocol.MemberIndex{(block.Producer + 1) % signerCount, (block.Producer + 6) % signerCount}
		f.addReports(reporters, block.Producer, block.Producer)
		f.listLateProducersAt(2)
		// The other half of their region claims to have the block.
		f.addInventories(func(signer protocol.MemberIndex) bool { return !isLacked || !slices.Contains(reporters, signer) }, block)
		f.Self = f.getProducer(citingSlot, 0)
		availability := f.GetAvailability(f.state, citingSlot)
		require.Equal(t, !isLacked, availability.IsExtensible(block))
		require.Equal(t, !isLacked, availability.IsMergeable(block))
	}
}

func TestFalseReportsOfVotersKeepNonVotingWithholdersQuarantined(t *testing.T) {
	withholders := []protocol.MemberIndex{14, 15, 16, 17, 18, 19}
	for name, honestProducers := range map[string][]protocol.MemberIndex{
		"an honest producer has more reporters":    {7},
		"over half of the producers are suspected": {7, 8, 9, 10, 11},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.state.Now = f.Network.GetSlotTime(2)
			f.addFinalizeVotes(func(signer protocol.MemberIndex) bool { return !slices.Contains(withholders, signer) })
			f.addReports([]protocol.MemberIndex{0, 5}, slices.Repeat(withholders, 2)...)
			f.addReports([]protocol.MemberIndex{1, 6, 2, 12}, slices.Repeat(honestProducers, 2)...)
			require.ElementsMatch(t, withholders, f.listLateProducersAt(2))
			require.False(t, f.AreRegionalReportsVoid())
		})
	}
}

func TestLaggingSuspectIsTreatedAsAVoterWhileMoreThanAQuorumVotes(t *testing.T) {
	const laggingSigner = 7
	withholders := []protocol.MemberIndex{14, 15, 16, 17, 18, 19}
	f := newFixture(t)
	f.state.Now = f.Network.GetSlotTime(2)
	f.addFinalizeVotes(func(signer protocol.MemberIndex) bool { return signer != laggingSigner })
	f.addReports([]protocol.MemberIndex{0, 5, 10}, slices.Repeat(withholders, 2)...)
	f.addReports([]protocol.MemberIndex{14, 19}, laggingSigner, laggingSigner)
	require.ElementsMatch(t, withholders, f.listLateProducersAt(2), "the withholders have more reporters")
	f.addReports([]protocol.MemberIndex{14, 19}, slices.Repeat([]protocol.MemberIndex{8, 9, 11, 12}, 2)...)
	require.Empty(t, f.listLateProducersAt(2))
	require.True(t, f.AreRegionalReportsVoid(), "11 of 20 producers are suspected, including the lagging signer")
}

func TestNonVotingSuspectsCountTowardVoidingDuringCoordination(t *testing.T) {
	const firstNonVoter = 14
	f := newFixture(t)
	f.state.Now = f.Network.GetSlotTime(2)
	f.addFinalizeVotes(func(signer protocol.MemberIndex) bool { return signer < firstNonVoter })
	f.addReports([]protocol.MemberIndex{0, 5}, slices.Repeat([]protocol.MemberIndex{14, 15, 16, 17, 18, 19}, 2)...)
	f.addReports([]protocol.MemberIndex{1, 6}, slices.Repeat([]protocol.MemberIndex{7, 8, 9, 10, 11}, 2)...)
	f.SetFinalityLag(f.state.Now, true)
	f.UpdateLossDelay(f.state.Now, delayBound)
	require.Empty(t, f.listLateProducersAt(2))
	require.True(t, f.AreRegionalReportsVoid(), "11 of 20 producers are suspected, including 6 non-voting signers")
}
