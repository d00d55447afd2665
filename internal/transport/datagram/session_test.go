package datagram

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = 100 * time.Millisecond

// newPair returns a network of two hosts, and their sides of one active session.
func newPair(t testing.TB) (n *modelNetwork, sender, recipient *modelPath) {
	n = newStarNetwork(t, 1, testDelay, testDelay)
	sender, recipient = n.hosts[0].paths[1], n.hosts[1].paths[0]
	require.Equal(t, StateActive, sender.GetState())
	return n, sender, recipient
}

// sealFrame returns an authentic packet with any frame, as a Byzantine peer can.
func (p *modelPath) sealFrame(frameType frameType, body []byte) []byte {
	var batch sendBatch
	p.writePacket(&batch, 0, append(p.startFrame(frameType), body...), nil)
	return batch.buffer
}

func (p *modelPath) sealSymbol(header symbolHeader) []byte {
	return p.sealFrame(symbolFrame, append(header.appendTo(nil), payloadPattern[:computeLayout(int(header.messageSizeBytes)).symbolSizeBytes]...))
}

func TestEveryMessageArrivesOnceUnderLossReorderingAndDuplication(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	n.lossRatio = 0.05
	n.dropsPacket = func(_, to int, packet []byte) bool {
		if n.random.IntN(20) > 0 {
			return n.now%time.Second > 800*time.Millisecond // An outage exceeds the parity.
		}
		late := bytes.Clone(packet)
		n.scheduleEvent(n.now+testDelay+time.Duration(n.random.IntN(50))*time.Millisecond, func() { n.hosts[to].receivePacket(late) })
		return n.random.IntN(2) == 0
	}
	const groupSizeBytes = maxDataCount * maxSymbolSizeBytes
	sizesBytes := []int{8, maxSymbolSizeBytes, maxSymbolSizeBytes + 1, 2 * maxSymbolSizeBytes, groupSizeBytes, groupSizeBytes + 1, 2 << 20}
	for range 200 {
		sizesBytes = append(sizesBytes, 8+n.random.IntN(1<<n.random.IntN(18)))
	}
	totalBytes := 0
	for index, sizeBytes := range sizesBytes {
		require.NoError(t, n.sendMessage(0, 1, Class(index%2), sizeBytes))
		totalBytes += sizeBytes
		n.runFor(10 * time.Millisecond)
	}
	n.runFor(5 * time.Second)
	require.Len(t, recipient.latencies, len(sizesBytes))
	require.Equal(t, totalBytes, recipient.receivedBytes)
	require.Positive(t, n.hosts[0].getSentRatio(retransmittedPacket))
	require.Zero(t, sender.fallbackCount)
	require.Zero(t, sender.engine.queuedBytes)
	require.Zero(t, recipient.engine.reassemblyBytes)
}

func TestLargestMessageArrives(t *testing.T) {
	t.Parallel()
	n, _, recipient := newPair(t)
	n.lossRatio = 0.05
	require.NoError(t, n.sendMessage(0, 1, ClassBulk, MaxMessageSizeBytes))
	n.runFor(5 * time.Second)
	require.Equal(t, MaxMessageSizeBytes, recipient.receivedBytes)
}

func TestParityRepairsRandomLossWithoutARoundTrip(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{150, 20_000, 200_000} {
		n, _, recipient := newPair(t)
		n.lossRatio = 0.05
		const messageCount = 200
		for range messageCount {
			require.NoError(t, n.sendMessage(0, 1, ClassBulk, sizeBytes))
			n.runFor(400 * time.Millisecond)
		}
		require.Len(t, recipient.latencies, messageCount)
		require.Less(t, n.getLatencyPercentile(99), testDelay+60*time.Millisecond, "messages of %d bytes", sizeBytes)
	}
}

func TestRepeatOutlastsAShortOutage(t *testing.T) {
	t.Parallel()
	n, _, _ := newPair(t)
	outageEndsAt := n.now + 40*time.Millisecond
	n.dropsPacket = func(int, int, []byte) bool { return n.now < outageEndsAt }
	require.NoError(t, n.sendMessage(0, 1, ClassControl, 150))
	n.runFor(time.Second)
	require.Less(t, n.getLatencyPercentile(100), 2*testDelay)
}

func TestVoteAndEarlierDueTimePassAQueuedBlock(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	require.NoError(t, sender.SendMessage(n.newTimedMessage(ClassBulk, 800_000), n.hosts[0].getTime().Add(time.Second)))
	require.NoError(t, n.sendMessage(0, 1, ClassBulk, 20_000))
	require.NoError(t, n.sendMessage(0, 1, ClassControl, 150))
	n.runFor(testDelay + 10*time.Millisecond)
	require.Equal(t, 20_150, recipient.receivedBytes)
}

func TestFailedPathReturnsItsMessagesAndRecovers(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]func(from, to int, packet []byte) bool{
		"blocked data":            func(from, _ int, _ []byte) bool { return from == 0 },
		"blocked acknowledgments": func(from, _ int, _ []byte) bool { return from == 1 },
		"MTU black hole":          func(_, _ int, packet []byte) bool { return len(packet) > 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			n, sender, _ := newPair(t)
			n.dropsPacket = filter
			require.NoError(t, n.sendMessage(0, 1, ClassBulk, 20_000))
			n.runFor(1300 * time.Millisecond)
			require.Equal(t, StateBlocked, sender.GetState())
			require.Equal(t, 1, sender.fallbackCount)
			n.runFor(time.Minute)
			require.ErrorIs(t, n.sendMessage(0, 1, ClassBulk, 20_000), ErrInactive)
			n.dropsPacket = nil
			n.runFor(keepAliveInterval + time.Second)
			require.Equal(t, StateActive, sender.GetState())
		})
	}
}

func TestIdlePathFailsAfterItsKeepAlive(t *testing.T) {
	t.Parallel()
	n, sender, _ := newPair(t)
	n.dropsPacket = func(int, int, []byte) bool { return true }
	n.runFor(keepAliveInterval + 2*time.Second)
	require.Equal(t, StateBlocked, sender.GetState())
}

func TestPathThatNeverWorkedIsReportedAsBlocked(t *testing.T) {
	t.Parallel()
	n := newModelNetwork(t, 2)
	n.lossRatio = 1
	n.connectHosts(0, 1, testDelay)
	n.runFor(probingTimeout + time.Second)
	require.Equal(t, StateBlocked, n.hosts[0].paths[1].GetState())
}

func TestThrottledPathFallsBack(t *testing.T) {
	t.Parallel()
	n, sender, _ := newPair(t)
	policer := modelLink{rateMbit: 0.3, bufferDelay: 100 * time.Millisecond}
	n.dropsPacket = func(from, _ int, packet []byte) bool {
		_, isAdmitted := policer.admitPacket(n.now, len(packet)*(1-from))
		return from == 0 && !isAdmitted
	}
	n.saturatePath(0, 1)
	n.runFor(messageTimeout)
	require.Positive(t, sender.fallbackCount)
}

func TestClosedSessionReturnsItsMessages(t *testing.T) {
	t.Parallel()
	n, sender, _ := newPair(t)
	require.NoError(t, n.sendMessage(0, 1, ClassBulk, 20_000))
	sender.Close()
	require.Equal(t, 1, sender.fallbackCount)
	require.Empty(t, sender.engine.sessions)
	require.Empty(t, sender.engine.sessionsByID)
	require.Zero(t, sender.engine.queuedBytes)
}

func TestFullQueueRefusesBlocksButNotVotes(t *testing.T) {
	t.Parallel()
	n, _, _ := newPair(t)
	for range 2 {
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, maxSessionQueuedBytes/2))
	}
	require.ErrorIs(t, n.sendMessage(0, 1, ClassBulk, 150), ErrQueueFull)
	require.NoError(t, n.sendMessage(0, 1, ClassControl, 150))
}

func TestBlockedHandlerPausesTheSender(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	var blockedTasks []func()
	runTask := n.hosts[1].runTask
	n.hosts[1].runTask = func(task func()) { blockedTasks = append(blockedTasks, task) }
	const messageCount = 20
	for range messageCount {
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, 1<<20))
	}
	n.runFor(4 * time.Second)
	require.Less(t, recipient.backlogs[ClassBulk].sizeBytes, maxBacklogBytes)
	require.Equal(t, StateActive, sender.GetState())
	n.hosts[1].runTask = runTask
	for _, task := range blockedTasks {
		task()
	}
	n.runFor(5 * time.Second)
	require.Len(t, recipient.latencies, messageCount)
	require.Zero(t, n.hosts[0].getSentRatio(retransmittedPacket))
}

func TestUnauthenticatedPacketChangesNothing(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	header := symbolHeader{messageID: 1, messageSizeBytes: 100}
	authentic, reflected := sender.sealSymbol(header), recipient.sealSymbol(header)
	previousWindow := recipient.authenticatedPackets
	n.hosts[1].receivePacket(bytes.Clone(reflected))
	n.hosts[1].receivePacket(append(bytes.Clone(authentic[:8]), reflected[8:]...))
	for index := range authentic {
		altered := bytes.Clone(authentic)
		altered[index] ^= 0x40
		n.hosts[1].receivePacket(altered)
		n.hosts[1].receivePacket(bytes.Clone(authentic[:index]))
	}
	require.Equal(t, previousWindow, recipient.authenticatedPackets)
	require.Equal(t, unscheduled, recipient.ackDueAt)
	require.EqualValues(t, maxPacketBurstCount, recipient.packetAllowance)
	require.Zero(t, recipient.receiveKeys.generation)

	for range 2 {
		n.hosts[1].receivePacket(bytes.Clone(authentic))
	}
	require.Len(t, recipient.latencies, 1)
	require.EqualValues(t, maxPacketBurstCount-1, recipient.packetAllowance, "a replay must not count")
	require.NoError(t, recipient.err)
}

func TestKeysRotateWithoutLoss(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	usedNumbers := map[uint64]bool{}
	n.dropsPacket = func(from, _ int, packet []byte) bool {
		if number := binary.BigEndian.Uint64(packet[8:]); from == 0 {
			require.False(t, usedNumbers[number], "packet number %d repeats", number)
			usedNumbers[number] = true
		}
		return false
	}
	for generation := uint64(1); generation <= 3; generation++ {
		sender.nextNumber = generation<<generationBits - 20
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, 50_000))
		n.runFor(time.Second)
		require.Len(t, recipient.latencies, int(generation))
		require.Equal(t, generation, recipient.receiveKeys.generation)
	}
	require.Zero(t, readCounter(t, sender.engine.metrics.lostPackets))
}

func TestAcknowledgmentOfAnUnsentPacketEndsTheSession(t *testing.T) {
	t.Parallel()
	for name, selectNumber := range map[string]func(*modelPath) uint64{
		"future":           func(sender *modelPath) uint64 { return sender.nextNumber },
		"before the first": func(sender *modelPath) uint64 { return sender.firstNumber - 1 },
		"skipped":          func(sender *modelPath) uint64 { return sender.skippedNumbers[0] },
	} {
		n, sender, recipient := newPair(t)
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, 1<<20))
		n.runFor(150 * time.Millisecond)
		number := selectNumber(sender)
		forged := ack{largestNumber: number, bitmap: binary.BigEndian.AppendUint64(nil, 1<<(number%64))}
		n.hosts[0].receivePacket(recipient.sealFrame(ackFrame, forged.appendTo(nil)))
		require.ErrorContains(t, sender.err, "was not sent", name)
		require.Equal(t, StateClosed, sender.GetState(), name)
	}
}

func TestByzantineSenderHoldsBoundedMemory(t *testing.T) {
	t.Parallel()
	n := newStarNetwork(t, 2, testDelay, testDelay)
	victim, byzantine := n.hosts[0], n.hosts[1].paths[0]
	victim.receivePacket(byzantine.sealSymbol(symbolHeader{messageID: 1, messageSizeBytes: MaxMessageSizeBytes}))
	require.Less(t, victim.engine.reassemblyBytes, 2*fullPacketSizeBytes, "a claimed size must allocate nothing")

	victim.engine.maxReassemblyBytes = 4 << 20
	messageID := uint64(1)
	n.repeatEvery(200*time.Microsecond, func() {
		messageID++
		victim.receivePacket(byzantine.sealSymbol(symbolHeader{messageID: messageID, messageSizeBytes: MaxMessageSizeBytes}))
		require.LessOrEqual(t, victim.engine.reassemblyBytes, victim.engine.maxReassemblyBytes)
	})
	n.runFor(time.Second)
	require.Positive(t, readCounter(t, victim.engine.metrics.memoryLimitedPackets))
	require.NoError(t, n.sendMessage(2, 0, ClassBulk, 500_000))
	n.runFor(time.Second)
	require.Equal(t, 500_000, victim.paths[2].receivedBytes)
}

func TestSessionLimitsRefusePackets(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	messageID := uint64(0)
	sendSymbols := func(count int) {
		for range count {
			messageID++
			n.hosts[1].receivePacket(sender.sealSymbol(symbolHeader{messageID: messageID, messageSizeBytes: 1 << 20}))
		}
	}
	sendSymbols(maxPacketBurstCount + 7)
	require.EqualValues(t, 7, readCounter(t, recipient.engine.metrics.rateLimitedPackets))
	for range 2 {
		n.runFor(time.Second)
		sendSymbols(maxPacketBurstCount - 100)
	}
	require.InDelta(t, maxSessionReassemblyBytes, recipient.incompleteBytes, 2*fullPacketSizeBytes)
	require.Positive(t, readCounter(t, recipient.engine.metrics.memoryLimitedPackets))
	n.runFor(2 * messageTimeout)
	require.Zero(t, recipient.engine.reassemblyBytes)
}

func TestFalseLossReportsCauseBoundedRetransmissions(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	recipient.incompleteBytes = maxSessionReassemblyBytes // The recipient acknowledges probes and votes, but no symbol of a block.
	n.repeatEvery(20*time.Millisecond, func() { _ = n.sendMessage(0, 1, ClassControl, maxSymbolSizeBytes) })
	require.NoError(t, n.sendMessage(0, 1, ClassBulk, 200_000))
	n.runFor(messageTimeout)
	require.Positive(t, sender.fallbackCount)
	require.Less(t, readCounter(t, sender.engine.metrics.sentBytes[retransmittedPacket]), (maxRetransmissionFactor+1)*200_000.0)
}

func TestOwnPauseDoesNotFailThePath(t *testing.T) {
	t.Parallel()
	n, sender, recipient := newPair(t)
	n.lossRatio = 1
	require.NoError(t, n.sendMessage(0, 1, ClassBulk, 20_000))
	n.runFor(100 * time.Millisecond)
	n.lossRatio, n.hosts[0].scheduledAt = 0, 0 // No timer of host 0 fires.
	n.runFor(1500 * time.Millisecond)
	n.hosts[0].scheduledAt = unscheduled
	n.hosts[0].scheduleSender()
	n.runFor(time.Second)
	require.Len(t, recipient.latencies, 1)
	require.Zero(t, sender.fallbackCount)
}
