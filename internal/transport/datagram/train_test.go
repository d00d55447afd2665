package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

// newTrainNetwork connects host 0, which has link, to 12 peers, and does not start the clock.
func newTrainNetwork(t *testing.T, link modelLink) *modelNetwork {
	t.Parallel()
	n := newModelNetwork(t, 13)
	n.hosts[0].uplink = link
	for index := 1; index < len(n.hosts); index++ {
		n.connectHosts(0, index, time.Duration(40+10*index)*time.Millisecond)
	}
	return n
}

func (h *modelHost) getUplinkMbit() float64 {
	return h.engine.pacer.GetRate(h.getTime()) / ratecontrol.BytesPerMegabit
}

func TestFirstBlockLeavesAtTheRateOfTheUplink(t *testing.T) {
	for _, rateMbit := range []float64{10, 50, 1000} {
		t.Run(fmt.Sprint(rateMbit), func(t *testing.T) {
			n := newTrainNetwork(t, modelLink{rateMbit: rateMbit, bufferDelay: shallowBuffer})
			n.lossRatio = 0.05
			n.runFor(4 * time.Second)
			require.InEpsilon(t, rateMbit, n.hosts[0].getUplinkMbit(), 0.05)
			n.resetStatistics()
			n.broadcastMessage(ClassBulk, int(1000*rateMbit)) // With parity, the copies need 0.12 s.
			n.runFor(330 * time.Millisecond)
			require.Len(t, n.listLatencies(), 12)
			require.Zero(t, n.hosts[0].uplink.droppedBytes)
		})
	}
}

func TestTrainsIgnoreSlowDownlinks(t *testing.T) {
	n := newTrainNetwork(t, modelLink{rateMbit: 1000, bufferDelay: deepBuffer})
	for _, h := range n.hosts[1:] {
		h.downlink = modelLink{rateMbit: 20, bufferDelay: deepBuffer}
	}
	n.runFor(4 * time.Second)
	require.InEpsilon(t, 1000, n.hosts[0].getUplinkMbit(), 0.05)
}

func TestTrainsFollowTheLinkAndStayRare(t *testing.T) {
	n := newTrainNetwork(t, modelLink{rateMbit: 200, bufferDelay: deepBuffer})
	link := &n.hosts[0].uplink
	for _, rateMbit := range []float64{200, 50, 1000, 1000} {
		link.rateMbit, link.passedBytes = rateMbit, 0
		n.runFor(maxTrainInterval + 10*time.Second)
		require.InEpsilon(t, rateMbit, n.hosts[0].getUplinkMbit(), 0.05)
	}
	require.Less(t, convertToMbit(link.passedBytes, maxTrainInterval), 0.4)
}

func TestMinorityOfTheWitnessesCannotSetTheDuration(t *testing.T) {
	honest := trainWitness{time.Second, time.Second + trainDuration}
	for _, byzantine := range []trainWitness{{}, {time.Second, time.Hour}, {time.Hour, time.Second}} {
		train := trainState{witnesses: []trainWitness{byzantine, honest, honest, byzantine, honest}}
		duration, isKnown := train.getDuration()
		require.True(t, isKnown)
		require.Equal(t, trainDuration, duration)
	}
}

func TestPeersThatCouldAllBeFaultyDoNotMeasureTheUplink(t *testing.T) {
	for name, adjustHost := range map[string]func(*modelHost){
		"members without a role": func(h *modelHost) {
			for _, path := range h.paths {
				path.lacksRole = true
			}
		},
		"a third of the signers": func(h *modelHost) { h.engine.getMaxFaultyCount = func() int { return len(h.paths) } },
	} {
		t.Run(name, func(t *testing.T) {
			// The reports of a slow link are those that faulty peers would invent.
			n := newTrainNetwork(t, modelLink{rateMbit: 10, bufferDelay: deepBuffer})
			adjustHost(n.hosts[0])
			n.runFor(4 * time.Second)
			require.Zero(t, n.hosts[0].getUplinkMbit())
			n.saturateUplink()
			n.runFor(4 * time.Second)
			bytesPerSecond, lateness := n.hosts[0].GetUplink()
			require.Zero(t, bytesPerSecond)
			require.Zero(t, lateness)
		})
	}
}

func TestBusyNodeFindsTheRateOfARecoveredLink(t *testing.T) {
	for _, overloadDuration := range []time.Duration{0, 8 * time.Second} {
		t.Run(fmt.Sprint("after an overload of ", overloadDuration), func(t *testing.T) {
			n := newTrainNetwork(t, modelLink{rateMbit: 10, bufferDelay: deepBuffer})
			n.runFor(10 * time.Second)
			n.saturateUplink()
			n.runFor(overloadDuration)
			require.InEpsilon(t, 10, n.hosts[0].getUplinkMbit(), 0.2)
			n.hosts[0].uplink.rateMbit = 100
			n.runFor(10 * time.Second)
			require.Greater(t, n.measureGoodputMbit(), 70.0)
		})
	}
}
