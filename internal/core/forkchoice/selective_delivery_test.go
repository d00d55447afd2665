package forkchoice

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// deliverBodies gives the selector the blocks of a range of slots at their start, unless isDelayed. Each cites parent.
func (f *fixture) deliverBodies(firstSlot, lastSlot protocol.Slot, parent protocol.Hash, isDelayed func(protocol.MemberIndex) bool) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		f.state.Now = f.Network.GetSlotTime(slot)
		for _, producer := range f.state.Epoch.GetSlotProducers(slot) {
			if !isDelayed(producer) {
				f.RecordArrival(f.state.Now, &protocol.Header{Slot: slot, Producer: producer, Parents: []protocol.Hash{parent}}, f.state.DelayBound)
				f.AddBlock(f.state.Now, &dag.Block{Slot: slot, Producer: producer, OperationCount: 1})
			}
		}
		f.RecordLateBlocks(f.state)
	}
}

func TestOnlyALateBlockThatATimelyOneCitesCausesALongReport(t *testing.T) {
	const lateSlot, arrivalSlot = 40, 50
	lateHash := protocol.Hash{1}
	isNeverDelayed := func(protocol.MemberIndex) bool { return false }
	for name, testCase := range map[string]struct {
		parent              protocol.Hash
		wasCutOff           bool
		laterDelayBound     time.Duration
		expectedReportCount int
	}{
		"withheld":                 {parent: lateHash, laterDelayBound: delayBound, expectedReportCount: 2},
		"uncited":                  {laterDelayBound: delayBound},
		"this node was cut off":    {parent: lateHash, wasCutOff: true, laterDelayBound: delayBound},
		"a higher Δ tolerates it ": {parent: lateHash, laterDelayBound: time.Second},
	} {
		f := newFixture(t)
		late := f.getProducer(lateSlot, 0)
		f.deliverBodies(1, lateSlot-11, protocol.Hash{}, isNeverDelayed)
		f.deliverBodies(lateSlot-10, lateSlot-1, protocol.Hash{}, func(protocol.MemberIndex) bool { return testCase.wasCutOff })
		f.deliverBodies(lateSlot, lateSlot, protocol.Hash{}, func(producer protocol.MemberIndex) bool { return producer == late })
		f.deliverBodies(lateSlot+1, arrivalSlot, testCase.parent, isNeverDelayed)
		f.RecordArrival(f.state.Now, &protocol.Header{Hash: lateHash, Slot: lateSlot, Producer: late}, delayBound)
		f.state.DelayBound = testCase.laterDelayBound
		lastSlot := lateSlot + f.countSlots(20*time.Second)
		f.deliverBodies(arrivalSlot+1, lastSlot, protocol.Hash{}, isNeverDelayed)
		require.Len(t, f.ListLateProducers(f.state.Epoch, lastSlot), testCase.expectedReportCount, name)
	}
}

func TestProducersThatWereCutOffTogetherAreReportedBriefly(t *testing.T) {
	const lateSlot, healSlot = 40, 50
	f, lateHash := newFixture(t), protocol.Hash{1}
	late, neighbor := f.getProducer(lateSlot, 0), f.getProducer(lateSlot, 1)
	f.deliverBodies(1, lateSlot-1, protocol.Hash{}, func(protocol.MemberIndex) bool { return false })
	f.deliverBodies(lateSlot, healSlot, protocol.Hash{}, func(producer protocol.MemberIndex) bool { return producer == late || producer == neighbor })
	f.RecordArrival(f.state.Now, &protocol.Header{Slot: healSlot, Producer: neighbor, Parents: []protocol.Hash{lateHash}}, delayBound)
	f.RecordArrival(f.state.Now, &protocol.Header{Hash: lateHash, Slot: lateSlot, Producer: late}, delayBound)
	require.ElementsMatch(t, []protocol.MemberIndex{late, neighbor}, f.ListLateProducers(f.state.Epoch, healSlot))
	require.Empty(t, f.ListLateProducers(f.state.Epoch, healSlot+f.countSlots(7*time.Second)))
}

func TestMissingBodyIsReportedAsWithheldWhileATimelyOneWaitsForItsPast(t *testing.T) {
	const missingSlot, waitingSlot, lastSlot = 40, 42, 46
	for isWaiting, expectedReportCount := range map[bool]int{false: 1, true: 2} {
		f := newFixture(t)
		late, waiting := f.getProducer(missingSlot, 0), f.getProducer(waitingSlot, 0)
		f.deliverBodies(1, missingSlot-1, protocol.Hash{}, func(protocol.MemberIndex) bool { return false })
		f.deliverBodies(missingSlot, waitingSlot, protocol.Hash{}, func(producer protocol.MemberIndex) bool {
			return producer == late || (isWaiting && producer == waiting)
		})
		f.RecordArrival(f.state.Now, &protocol.Header{Slot: waitingSlot, Producer: waiting}, delayBound)
		f.deliverBodies(waitingSlot+1, lastSlot, protocol.Hash{}, func(producer protocol.MemberIndex) bool { return producer == late })
		require.Equal(t, slices.Repeat([]protocol.MemberIndex{late}, expectedReportCount), f.ListLateProducers(f.state.Epoch, lastSlot))
	}
}
