package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

func TestByzantineSenderCannotEvictAcknowledgedSymbols(t *testing.T) {
	t.Parallel()
	for sizeBytes, expectsFallback := range map[int]bool{500_000: false, 3 << 20: true} {
		n := newStarNetwork(t, 2, testDelay, testDelay)
		victim, byzantine, honest := n.hosts[0], n.hosts[1].paths[0], n.hosts[2].paths[0]
		victim.engine.maxReassemblyBytes = 4 << 20
		require.NoError(t, n.sendMessage(2, 0, ClassBulk, sizeBytes))
		for endsAt := n.now + time.Second; victim.paths[2].incompleteBytes < 250_000; n.runFor(time.Millisecond) {
			require.Less(t, n.now, endsAt, "a part of the message must arrive")
		}
		for messageID := range uint64(3000) {
			victim.receivePacket(byzantine.sealSymbol(symbolHeader{messageID: 1 + messageID, messageSizeBytes: MaxMessageSizeBytes}))
		}
		n.runFor(3 * time.Second)
		if expectsFallback {
			require.Equal(t, 1, honest.fallbackCount, "a message above the session's share must return to TCP")
		} else {
			require.Equal(t, sizeBytes, victim.paths[2].receivedBytes)
		}
	}
}

func TestOutagesOfAThirdOfThePathsStartNoRepeatsOnOthers(t *testing.T) {
	t.Parallel()
	const peerCount = 6
	for lossyCount, expectsRepeat := range map[int]bool{peerCount / 3: false, peerCount/3 + 1: true} {
		n := newStarNetwork(t, peerCount, testDelay, testDelay)
		outageEndsAt := n.now + 20*time.Millisecond
		n.dropsPacket = func(_, to int, _ []byte) bool { return to <= lossyCount && n.now < outageEndsAt }
		n.broadcastMessage(ClassBulk, 12_000)
		n.runFor(2 * time.Second)
		isRepeated := func(recipient int) bool {
			repeatedBytes := n.hosts[0].engine.metrics.sentBytes[repeatedPacket]
			previousBytes := readCounter(t, repeatedBytes)
			require.NoError(t, n.sendMessage(0, recipient, ClassBulk, 12_000))
			n.runFor(time.Second)
			return readCounter(t, repeatedBytes) > previousBytes
		}
		require.True(t, isRepeated(1), "the path with the outage")
		require.Equal(t, expectsRepeat, isRepeated(peerCount), "outages on %d of %d paths", lossyCount, peerCount)
	}
}

func TestByzantineThirdCannotHideAQueue(t *testing.T) {
	testtier.RequireFull(t)
	n := newTrainNetwork(t, modelLink{rateMbit: 40, bufferDelay: deepBuffer})
	n.runFor(time.Second)
	n.exchangeVotes(5 * time.Second)
	n.repeatEvery(time.Millisecond, func() {
		for index := 1; index <= 4; index++ { // Each acknowledgment then shows no queue, as one with false timings does.
			n.hosts[0].paths[index].oneWayFilter = ratecontrol.DelayFilter{}
		}
	})
	n.saturateUplink()
	flow := n.startCubicFlow(&n.hosts[0].uplink, 30*time.Millisecond)
	n.runFor(settlingTime)
	flow.deliveredBytes = 0
	require.Greater(t, n.measureGoodputMbit(), 8.0)
	require.Greater(t, convertToMbit(flow.deliveredBytes, measuredTime), 8.0)
}

func TestThreePeersStillMoveLargeMessagesToTCP(t *testing.T) {
	t.Parallel()
	const peerCount, honestIndex = 100, 100
	for _, byzantineCount := range []int{2, 3} {
		n := newStarNetwork(t, peerCount, testDelay, testDelay)
		victim := n.hosts[0]
		for index := 1; index <= byzantineCount; index++ { // Each holds what TestSessionLimitsRefusePackets shows that it can.
			victim.paths[index].chargeReassembly(&reassembly{}, maxSessionReassemblyBytes)
		}
		require.NoError(t, n.sendMessage(honestIndex, 0, ClassBulk, 2<<20))
		n.runFor(3 * time.Second)
		if byzantineCount == 2 {
			require.Equal(t, 2<<20, victim.paths[honestIndex].receivedBytes)
		} else {
			testtier.RequireKnownIssue(t, "three-peers-fill-datagram-memory", n.hosts[honestIndex].paths[0].fallbackCount > 0)
		}
	}
}
