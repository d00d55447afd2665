package datagram

import (
	"container/list"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

const (
	unscheduled = time.Duration(math.MaxInt64)
	// A turn is what a session sends per permission of the pacer. It takes turnDuration on the link, within these counts.
	turnDuration       = 2 * time.Millisecond
	minTurnPacketCount = 4
	maxTurnPacketCount = 16
	// referencePingCount random peers get a ping in each sample that can change the aggregate rate. The sample's delay is the
	// minimum over all its peers, so it shows the shared link, and not a recipient that is slow or lies.
	referencePingCount = 5
	// A session counts in isLossShared for bulkMemory after it queued a message of several symbols.
	bulkMemory = 10 * time.Second
	// A timer that is minPauseDuration late shows that the process was paused.
	minPauseDuration = 200 * time.Millisecond
)

// engine is the state of an endpoint. It performs no I/O and reads no clock, so tests run it in virtual time.
type engine struct {
	startTime time.Time // The origin of all times.
	pacer     *uplink.Pacer
	metrics   *metrics
	random    *rand.Rand // Peers must not be able to predict it.
	// aggregate yields to other traffic on the link. pacer only keeps the node within the link's whole capacity.
	aggregate *ratecontrol.Controller
	// getMaxFaultyCount is Config.GetMaxFaultyCount. hasEnoughWitnesses is set if more witnesses were active at the latest comparison.
	getMaxFaultyCount  func() int
	hasEnoughWitnesses bool

	sessions        []*Session
	sessionsByID    map[uint64]*Session // By the ID in received packets.
	uplinkReadyAt   time.Duration       // When the pacer allows the next turn.
	bulkSentAt      time.Duration       // When the latest turn was.
	turnPacketCount int
	comparisonDueAt time.Duration // For compareQueueDelays.
	unchargedBytes  int           // Sent, but not yet reported to the pacer.
	wakeAt          time.Duration // When writeBatch must run next.
	queuedBytes     int
	// resumedAt is the end of the last pause of this process, during which it could send no probe.
	resumedAt time.Duration
	// lateUntil is when the lateness of Endpoint.GetUplink has decayed to zero.
	lateUntil time.Duration
	// burstLossUntil is set while more than a third of the active sessions have their own. It then applies to all.
	burstLossUntil time.Duration
	// unreferencedSample is a sample of aggregate that still needs its reference pings.
	unreferencedSample *ratecontrol.Sample
	train              trainState

	reassemblies       list.List // Of *reassembly, oldest first.
	reassemblyBytes    int
	maxReassemblyBytes int

	// tasks call the sessions' callbacks. The owner of the engine runs them without its lock.
	tasks     []func()
	plaintext []byte // A buffer for one frame.
}

func newEngine(config Config, startTime time.Time, random *rand.Rand) *engine {
	e := &engine{
		startTime: startTime, pacer: config.Pacer, metrics: newMetrics(config), random: random, getMaxFaultyCount: config.GetMaxFaultyCount,
		sessionsByID: map[uint64]*Session{}, maxReassemblyBytes: maxTotalReassemblyBytes, train: trainState{sizeBytes: initialTrainBytes},
	}
	e.aggregate = ratecontrol.NewAggregateController(e.isLossShared)
	return e
}

// isLossShared reports whether full queues drop packets on more than two thirds of the paths that carry bulk data.
func (e *engine) isLossShared(now time.Duration) bool {
	pathCount, lossyCount := 0, 0
	for _, s := range e.sessions {
		if now < s.carriesBulkUntil && s.config.HasRole() {
			if pathCount++; s.controller.HasOverflowLoss(now) {
				lossyCount++
			}
		}
	}
	return 3*lossyCount > 2*pathCount
}

// recordBurstLoss starts the repeats of s. A peer can report false losses, so a third of the paths cannot start those of the others.
func (e *engine) recordBurstLoss(s *Session, now time.Duration) {
	s.burstLossUntil = now + burstLossMemory
	pathCount, lossyCount := 0, 0
	for _, other := range e.sessions {
		if other.isWitness() {
			if pathCount++; now < other.burstLossUntil {
				lossyCount++
			}
		}
	}
	if 3*lossyCount > pathCount {
		e.burstLossUntil = s.burstLossUntil
	}
}

// writeBatch runs the due timers, appends the due packets to batch, and sets wakeAt. The urgent packets of all
// sessions precede the others, and do not wait for the pacer.
func (e *engine) writeBatch(batch *sendBatch, now time.Duration) {
	if now-e.wakeAt > minPauseDuration {
		e.resumedAt = now
	}
	e.dropReassemblies(now)
	e.compareQueueDelays(now)
	e.turnPacketCount = maxTurnPacketCount
	if rate := e.pacer.GetRate(e.startTime.Add(now)); rate > 0 {
		e.turnPacketCount = min(max(int(rate*turnDuration.Seconds())/fullPacketSizeBytes, minTurnPacketCount), maxTurnPacketCount)
	}
	for _, s := range e.sessions {
		if s.controlDueAt <= now && batch.hasCapacity() {
			s.controlDueAt = s.writeControlPackets(batch, now)
			e.writeReferencePings(batch, now)
		}
	}
	trainDueAt := e.advanceTrain(batch, now)
	e.chargeUplink(now)
	for batch.hasCapacity() && now >= e.uplinkReadyAt {
		s, rank := e.selectSession(now)
		if s == nil {
			break
		}
		if e.uplinkReadyAt = e.pacer.GetSendTime(e.startTime.Add(now), e.startTime.Add(rank)).Sub(e.startTime); e.uplinkReadyAt > now {
			break
		}
		s.bulkDueAt, e.bulkSentAt = s.writeSymbols(batch, now, retransmissionQueue, queueCount), now
		e.writeReferencePings(batch, now)
		e.chargeUplink(now)
	}
	e.wakeAt = min(trainDueAt, now+time.Second) // The latter is for dropReassemblies.
	for _, s := range e.sessions {
		e.wakeAt = max(now, min(e.wakeAt, s.controlDueAt, max(s.bulkDueAt, e.uplinkReadyAt)))
	}
	e.aggregate.UpdateRate(now)
	e.metrics.queuedBytes.Set(float64(e.queuedBytes))
	e.metrics.reassemblyBytes.Set(float64(e.reassemblyBytes))
}

// selectSession returns the session whose waiting message has the earliest rank, among those that their own paths let send.
func (e *engine) selectSession(now time.Duration) (selected *Session, earliestRank time.Duration) {
	for _, s := range e.sessions {
		if s.bulkDueAt > now {
			continue
		}
		if rank := s.getRank(now); selected == nil || rank < earliestRank {
			selected, earliestRank = s, rank
		}
	}
	return selected, earliestRank
}

func (e *engine) chargeUplink(now time.Duration) {
	if e.unchargedBytes > 0 {
		e.pacer.ChargeBytes(e.startTime.Add(now), e.unchargedBytes)
		e.unchargedBytes = 0
	}
}

func (e *engine) writeReferencePings(batch *sendBatch, now time.Duration) {
	sample := e.unreferencedSample
	if sample == nil {
		return
	}
	e.unreferencedSample = nil
	for _, s := range e.drawWitnesses(referencePingCount) {
		sample.AddPacket()
		s.writePing(batch, now, 0, sample)
	}
}

// isWitness reports whether the session counts in the measurements of the shared link. Any number of members without a role may lie.
func (s *Session) isWitness() bool { return s.GetState() == StateActive && s.config.HasRole() }

// drawWitnesses returns up to maxCount of them, in a random order.
func (e *engine) drawWitnesses(maxCount int) (drawn []*Session) {
	for _, index := range e.random.Perm(len(e.sessions)) {
		if s := e.sessions[index]; len(drawn) < maxCount && s.isWitness() {
			drawn = append(drawn, s)
		}
	}
	return drawn
}

// handlePacket changes no session and causes no response unless packet is authentic and new. It overwrites packet.
func (e *engine) handlePacket(packet []byte, receivedAt, now time.Duration) {
	var s *Session
	if len(packet) >= packetOverheadBytes && len(packet) <= fullPacketSizeBytes {
		s = e.sessionsByID[binary.BigEndian.Uint64(packet)]
	}
	if s == nil {
		e.metrics.unauthenticatedPackets.Inc()
		return
	}
	number := binary.BigEndian.Uint64(packet[8:])
	if s.authenticatedPackets.containsNumber(number) {
		e.metrics.replayedPackets.Inc()
		return
	}
	if !s.hasPacketAllowance(now) {
		e.metrics.rateLimitedPackets.Inc()
		return
	}
	plaintext, isAuthentic := s.receiveKeys.openPacket(packet)
	if !isAuthentic {
		e.metrics.unauthenticatedPackets.Inc()
		return
	}
	s.packetAllowance-- // Only an authentic packet counts, and only once, so nobody else can use up a peer's allowance.
	s.authenticatedPackets.addNumber(number)
	e.metrics.receivedBytes.Add(float64(len(packet)))
	err := s.receiveKeys.advanceGeneration(number)
	if err == nil {
		err = s.handleFrame(number, plaintext, receivedAt, now)
	}
	if err != nil {
		s.abortSession(err)
	}
}
