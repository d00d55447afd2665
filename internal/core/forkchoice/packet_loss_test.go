package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const retransmittedDelay = 520 * time.Millisecond

// recordRotation delivers one body of each producer for slot, the first delayedCount of them after retransmittedDelay.
func (f *fixture) recordRotation(slot protocol.Slot, delayedCount protocol.MemberIndex) {
	f.state.Now = f.Network.GetSlotTime(slot)
	for producer := range protocol.MemberIndex(signerCount) {
		arrivalTime := f.state.Now
		if producer < delayedCount {
			arrivalTime = arrivalTime.Add(retransmittedDelay)
		}
		f.RecordArrival(arrivalTime, &protocol.Header{Slot: slot, Producer: producer}, delayBound)
	}
	f.UpdateLossDelay(f.state.Now, delayBound)
}

func TestLossDelayFollowsRetransmissionsThatTheMedianMisses(t *testing.T) {
	f := newFixture(t)
	f.recordRotation(1, (signerCount-1)/3)
	require.Zero(t, f.GetLossDelay(), "a third of the producers is slow")
	f.recordRotation(2, signerCount/2-1)
	require.Equal(t, retransmittedDelay, f.GetLossDelay())
	require.True(t, f.GetSchedule().HasPacketLoss)
	require.EqualValues(t, 3, f.GetPreferredStride(2))
	for slot := protocol.Slot(3); slot < 10; slot++ {
		f.recordRotation(slot, 0)
	}
	require.True(t, f.HasPacketLoss(), "a run of timely blocks")
	f.recordRotation(10+f.countSlots(lossHoldDuration), 0)
	require.False(t, f.GetSchedule().HasPacketLoss)
}

func TestOwnQueuesDoNotCountAsPacketLoss(t *testing.T) {
	f := newFixture(t)
	f.RecordSaturation(f.Network.GetSlotTime(1).Add(retransmittedDelay))
	f.recordRotation(1, signerCount)
	require.False(t, f.HasPacketLoss())
}

func TestAlternatingChainsConvergeUnderPacketLoss(t *testing.T) {
	f := newFixture(t)
	f.recordRotation(1, signerCount)
	tips := [2]*dag.Block{f.genesis, f.genesis}
	for slot := protocol.Slot(2); slot < 20; slot++ {
		tips[slot%2] = f.addBlock(slot, 0, 0, tips[slot%2])
		parent := f.FindParent(f.state, func(*dag.Block) bool { return true })
		require.Same(t, tips[0], parent, "slot %d", slot)
	}
}

func TestEmptyBlocksOfLateProducersDoNotLowerTheMedianSize(t *testing.T) {
	const sizeBytes, lateCount = 500_000, (signerCount - 1) / 3
	f := newFixture(t)
	f.schedule.SetLateProducers(f.state.Epoch.Producers[:lateCount])
	for producer := range protocol.MemberIndex(signerCount) {
		header := &protocol.Header{Slot: 1, Producer: producer}
		if producer >= 2*lateCount {
			header.BodySizeBytes = sizeBytes
		}
		f.RecordArrival(f.Network.GetSlotTime(1), header, delayBound)
	}
	require.EqualValues(t, sizeBytes, f.medianSizeBytes)
}

func TestLossDelayFollowsLostRetransmissionsOfMostProducers(t *testing.T) {
	getLossDelay := func(delayedCount protocol.MemberIndex, delay time.Duration) time.Duration {
		f := newFixture(t)
		f.recordRotation(1, signerCount)
		for producer := range delayedCount {
			f.RecordArrival(f.Network.GetSlotTime(2).Add(delay), &protocol.Header{Slot: 2, Producer: producer}, delayBound)
		}
		f.UpdateLossDelay(f.Network.GetSlotTime(2).Add(delay), delayBound)
		return f.GetLossDelay()
	}
	require.Equal(t, delayBound*7/2, getLossDelay(signerCount*3/4, delayBound*7/2))
	require.Equal(t, delayBound*maxCommonLossDelayPercent/100, getLossDelay(signerCount, 10*delayBound))
	require.Equal(t, retransmittedDelay, getLossDelay((signerCount-1)/3, 10*delayBound), "only a third of the producers is slow")
}
