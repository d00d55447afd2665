package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const (
	deepBuffer    = 100 * time.Millisecond
	shallowBuffer = 20 * time.Millisecond
	settlingTime  = 10 * time.Second
	measuredTime  = 20 * time.Second
)

// newWideAreaNetwork connects host 0 to peers with round trips from 90 to 300 ms.
func newWideAreaNetwork(t *testing.T, peerCount int, lossRatio float64) *modelNetwork {
	t.Parallel()
	n := newStarNetwork(t, peerCount, 45*time.Millisecond, 150*time.Millisecond)
	n.lossRatio = lossRatio
	n.exchangeVotes(10 * time.Second)
	return n
}

func (n *modelNetwork) saturateUplink() {
	for index := 1; index < len(n.hosts); index++ {
		n.saturatePath(0, index)
	}
}

func (n *modelNetwork) measureGoodputMbit() float64 {
	n.resetStatistics()
	n.runFor(measuredTime)
	return n.getGoodputMbit(measuredTime)
}

func TestSenderFindsTheRateOfItsLink(t *testing.T) {
	for _, test := range []struct {
		rateMbit, lossRatio float64
		bufferDelay         time.Duration
	}{{10, 0, deepBuffer}, {40, 0.05, deepBuffer}, {40, 0, shallowBuffer}, {40, 0, time.Second}, {200, 0.01, deepBuffer}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			if test.rateMbit > 10 {
				testtier.RequireFull(t)
			}
			n := newWideAreaNetwork(t, 8, test.lossRatio)
			link := &n.hosts[0].uplink
			*link = modelLink{rateMbit: test.rateMbit, bufferDelay: test.bufferDelay}
			n.saturateUplink()
			n.runFor(settlingTime)
			require.Greater(t, n.measureGoodputMbit(), 0.65*test.rateMbit)
			require.Less(t, link.getDropRatio(), 0.02)
		})
	}
}

func TestSendersShareAFullDownlink(t *testing.T) {
	testtier.RequireFull(t)
	n := newWideAreaNetwork(t, 10, 0.01)
	link := &n.hosts[0].downlink
	*link = modelLink{rateMbit: 40, bufferDelay: deepBuffer}
	for index := 1; index < len(n.hosts); index++ {
		n.saturatePath(index, 0)
	}
	n.runFor(settlingTime)
	require.Greater(t, n.measureGoodputMbit(), 0.7*link.rateMbit)
	require.Less(t, link.getDropRatio(), 0.05)
	for index, path := range n.hosts[0].paths {
		require.Greater(t, convertToMbit(path.receivedBytes, measuredTime), 1.0, "sender %d", index)
	}
}

func TestNeitherDatagramsNorCubicStarve(t *testing.T) {
	testtier.RequireFull(t)
	for _, peerCount := range []int{1, 10} {
		for _, bufferDelay := range []time.Duration{shallowBuffer, deepBuffer} {
			for _, isCubicFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(peerCount, bufferDelay, isCubicFirst), func(t *testing.T) {
					n := newWideAreaNetwork(t, peerCount, 0.01)
					link := &n.hosts[0].uplink
					*link = modelLink{rateMbit: 40, bufferDelay: bufferDelay}
					var flow *cubicFlow
					starts := []func(){n.saturateUplink, func() { flow = n.startCubicFlow(link, 30*time.Millisecond) }}
					if isCubicFirst {
						starts[0], starts[1] = starts[1], starts[0]
					}
					for _, start := range starts {
						start()
						n.runFor(settlingTime / 2)
					}
					flow.deliveredBytes = 0
					require.Greater(t, n.measureGoodputMbit(), 0.2*link.rateMbit)
					require.Greater(t, convertToMbit(flow.deliveredBytes, measuredTime), 0.2*link.rateMbit)
				})
			}
		}
	}
}

func TestCongestionLossAddsNoParity(t *testing.T) {
	n := newWideAreaNetwork(t, 1, 0)
	sender, link := n.hosts[0].paths[1], &n.hosts[1].downlink
	shape := computeLayout(140_000)
	expected := shape.computeParityCount(sender.controller.GetRandomLossRatio())
	*link = modelLink{rateMbit: 5, bufferDelay: deepBuffer}
	n.saturateUplink()
	for range 100 {
		n.runFor(100 * time.Millisecond)
		require.LessOrEqual(t, shape.computeParityCount(sender.controller.GetRandomLossRatio()), expected)
	}
	require.Greater(t, link.getDropRatio(), 0.05, "the start must overflow the queue")
}

func TestBlocksStopOverflowingTheUplink(t *testing.T) {
	testtier.RequireFull(t)
	n := newWideAreaNetwork(t, 20, 0.01)
	link := &n.hosts[0].uplink
	*link = modelLink{rateMbit: 100, bufferDelay: deepBuffer}
	// The copies of a block need 0.48 s of the link, and the longest delay is 0.15 s.
	n.repeatEvery(2500*time.Millisecond, func() { n.broadcastMessage(ClassBulk, 250_000) })
	n.runFor(settlingTime / 2)
	require.InDelta(t, 16, n.measureGoodputMbit(), 0.01)
	require.Less(t, link.getDropRatio(), 0.01)
	require.Less(t, n.getLatencyPercentile(99), 900*time.Millisecond)
}

func TestOutagesDoNotLowerTheRate(t *testing.T) {
	n := newWideAreaNetwork(t, 1, 0.01)
	n.dropsPacket = func(int, int, []byte) bool { return n.now%(1030*time.Millisecond) < 50*time.Millisecond }
	controller := n.hosts[0].paths[1].controller
	initialRate := controller.GetRate()
	n.repeatEvery(200*time.Millisecond, func() { n.broadcastMessage(ClassBulk, 200_000) })
	n.runFor(measuredTime)
	require.Positive(t, n.hosts[0].getSentRatio(retransmittedPacket))
	require.GreaterOrEqual(t, controller.GetRate(), initialRate)
}

// A Byzantine peer can report any loss and delay, which is what a slow downlink causes. Here only such peers get data.
func TestSlowThirdOfThePeersDoesNotSlowTheOthers(t *testing.T) {
	n := newWideAreaNetwork(t, 12, 0)
	initialRate := n.hosts[0].engine.aggregate.GetRate()
	for index := 1; index <= 4; index++ {
		n.hosts[index].downlink = modelLink{rateMbit: 4, bufferDelay: deepBuffer}
		n.saturatePath(0, index)
	}
	n.runFor(settlingTime)
	require.GreaterOrEqual(t, n.hosts[0].engine.aggregate.GetRate(), initialRate)
	require.NoError(t, n.sendMessage(0, 5, ClassBulk, 400_000))
	n.resetStatistics()
	n.runFor(200 * time.Millisecond)
	require.Len(t, n.hosts[5].paths[0].latencies, 1)
}

func TestRarelyUsedPathRecoversItsRate(t *testing.T) {
	n := newWideAreaNetwork(t, 1, 0)
	controller := n.hosts[0].paths[1].controller
	initialRate := controller.GetRate()
	n.hosts[1].downlink = modelLink{rateMbit: 20, bufferDelay: deepBuffer}
	n.broadcastMessage(ClassBulk, 2<<20)
	n.runFor(3 * time.Second)
	require.Less(t, controller.GetRate(), initialRate/4)
	n.hosts[1].downlink = modelLink{}
	n.exchangeVotes(30 * time.Second)
	require.Equal(t, initialRate, controller.GetRate())
}

func TestLongerRouteIsNoQueue(t *testing.T) {
	n := newTrainNetwork(t, modelLink{rateMbit: 200, bufferDelay: deepBuffer})
	n.runFor(3 * time.Second)
	n.repeatEvery(700*time.Millisecond, func() { n.broadcastMessage(ClassBulk, 200_000) }) // The copies need 0.12 s.
	for _, path := range n.hosts[0].paths {
		path.delay += 300 * time.Millisecond // The longest is now 0.46 s.
	}
	n.exchangeVotes(15 * time.Second)
	n.resetStatistics()
	n.runFor(3 * time.Second)
	require.False(t, n.hosts[0].engine.aggregate.IsCongested(n.now))
	require.Less(t, n.getLatencyPercentile(100), 600*time.Millisecond)
}
