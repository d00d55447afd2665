package datagram

import (
	"math"
	"slices"
	"time"
)

// A train measures the uplink before a block needs it. Some peers, the witnesses, get a ping before and after a burst of padding
// for the others. The pings arrive as far apart as the padding took on the uplink (journal/decisions/network/uplink-trains.md).
const (
	// A train should take trainDuration on the link, which fits any usual buffer. Below half of that it gives no rate.
	trainDuration    = 10 * time.Millisecond
	trainPacketBytes = fullPacketSizeBytes + networkOverheadBytes
	minTrainBytes    = 12 * trainPacketBytes
	maxTrainBytes    = 1600 * trainPacketBytes
	// The first train has initialTrainBytes, and each is at most maxTrainGrowth times as large as the previous one.
	initialTrainBytes = 64 << 10
	maxTrainGrowth    = 16
	// Of at least minTrainPeerCount and at most maxTrainPeerCount random peers, a third get the padding.
	minTrainPeerCount = 3
	maxTrainPeerCount = 48
	// A witness whose first ping waited for maxWitnessQueueDelay has no result, because that queue changes too.
	maxWitnessQueueDelay = 5 * time.Millisecond
	// The rate is the median of the latest trainResultCount results. A result agrees with it up to maxAgreeingRatio.
	trainResultCount = 3
	maxAgreeingRatio = 1.25
	// The interval between trains doubles from minTrainInterval, and is maxTrainInterval once their results agree.
	// It is at most congestedTrainInterval while packets meet a queue.
	minTrainInterval       = 25 * time.Millisecond
	maxTrainInterval       = time.Minute
	congestedTrainInterval = 5 * time.Second
)

// trainState holds the running train of an engine, and the results of the earlier ones.
type trainState struct {
	witnesses []trainWitness // Nil between trains.
	sizeBytes int
	// The train left from startedAt until sentAt, which is zero until its system call has returned.
	startedAt, sentAt time.Duration
	// dueAt is the end of the running train, or the earliest start of the next.
	dueAt, interval time.Duration
	// rates are in bytes per second, oldest first. They are infinite if the link was faster than the node.
	rates []float64
}

// trainWitness has the arrivals of the two pings on the peer's clock, or zero for an unknown one.
type trainWitness struct{ firstArrivedAt, lastArrivedAt time.Duration }

// advanceTrain starts or evaluates a train if that is due, and returns when it must run again.
func (e *engine) advanceTrain(batch *sendBatch, now time.Duration) time.Duration {
	t := &e.train
	if t.witnesses == nil && e.aggregate.IsCongested(now) {
		t.dueAt = min(t.dueAt, t.startedAt+congestedTrainInterval)
	}
	switch {
	case t.witnesses != nil && t.sentAt == 0:
		t.sentAt = now
	case now < t.dueAt:
	case t.witnesses != nil:
		e.evaluateTrain(now)
	case e.pacer.IsIdle(e.startTime.Add(now)) && now-e.bulkSentAt >= trainDuration && e.writeTrain(batch, now):
		return now
	default:
		return unscheduled
	}
	return t.dueAt
}

func (e *engine) writeTrain(batch *sendBatch, now time.Duration) (isStarted bool) {
	sessions := e.drawWitnesses(len(e.sessions))
	if len(sessions) < minTrainPeerCount || len(sessions) <= e.getMaxFaultyCount() {
		e.train.startedAt, e.train.dueAt = now, now+probeInterval
		return false
	}
	sessions = sessions[:min(len(sessions), maxTrainPeerCount)]
	t, recipients, witnesses := &e.train, sessions[:len(sessions)/3], sessions[len(sessions)/3:]
	t.witnesses, t.startedAt, t.sentAt, t.dueAt = make([]trainWitness, len(witnesses)), now, 0, now
	if e.aggregate.IsCongested(now) { // The link may have become slower.
		t.sizeBytes = min(t.sizeBytes, int(e.aggregate.GetRate()*trainDuration.Seconds()))
	}
	t.sizeBytes = max(t.sizeBytes/trainPacketBytes*trainPacketBytes, minTrainBytes)
	for index, s := range witnesses {
		s.writePacket(batch, now, s.startFrame(pingFrame), &sentPacket{kind: controlPacket, witness: &t.witnesses[index]})
		t.dueAt = max(t.dueAt, now+s.getAckTimeout()+trainDuration)
	}
	padding := make([]byte, fullPacketSizeBytes-packetOverheadBytes)
	packetCount := t.sizeBytes / trainPacketBytes
	for index := range packetCount {
		s := recipients[index*len(recipients)/packetCount]
		s.writePacket(batch, now, append(s.startFrame(paddingFrame), padding...), nil)
	}
	for index, s := range witnesses {
		s.writePacket(batch, now, s.startFrame(pingFrame), &sentPacket{kind: controlPacket, witness: &t.witnesses[index], endsTrain: true})
	}
	return true
}

func (w *trainWitness) recordArrival(packet *sentPacket, arrivedAt time.Duration) {
	if packet.endsTrain {
		w.lastArrivedAt = arrivedAt
	} else if packet.queueDelay < maxWitnessQueueDelay {
		w.firstArrivedAt = arrivedAt
	}
}

// getDuration returns the median time between the two pings, unless half of the witnesses have no result.
func (t *trainState) getDuration() (duration time.Duration, isKnown bool) {
	var durations []time.Duration
	for _, witness := range t.witnesses {
		if witness.firstArrivedAt != 0 && witness.lastArrivedAt != 0 {
			durations = append(durations, max(witness.lastArrivedAt-witness.firstArrivedAt, time.Microsecond))
		}
	}
	if 2*len(durations) <= len(t.witnesses) {
		return 0, false
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2], true
}

func (e *engine) evaluateTrain(now time.Duration) {
	t := &e.train
	duration, isKnown := t.getDuration()
	hasOverflowed := !slices.ContainsFunc(t.witnesses, func(witness trainWitness) bool { return witness.lastArrivedAt != 0 })
	pingBytes := len(t.witnesses) * (packetOverheadBytes + networkOverheadBytes)
	t.witnesses, t.interval = nil, min(max(2*t.interval, minTrainInterval), maxTrainInterval)
	t.dueAt = now + t.interval
	rate := float64(t.sizeBytes+pingBytes) / duration.Seconds()
	fittingBytes := int(min(rate*trainDuration.Seconds(), maxTrainBytes))
	if isKnown {
		e.aggregate.RaiseRate(float64(t.sizeBytes) / max(duration, trainDuration/2).Seconds())
	}
	switch {
	case hasOverflowed:
		t.sizeBytes /= 2
	case !isKnown:
	case duration >= trainDuration/2 && duration > (t.sentAt-t.startedAt)*5/4: // Otherwise the node's CPU may have been the limit.
		e.recordTrainRate(rate, now)
		t.sizeBytes = fittingBytes
	case t.sizeBytes == maxTrainBytes && duration < trainDuration:
		e.recordTrainRate(math.Inf(1), now)
	default:
		t.sizeBytes = min(max(fittingBytes, t.sizeBytes), maxTrainGrowth*t.sizeBytes)
	}
}

func (e *engine) recordTrainRate(rate float64, now time.Duration) {
	t := &e.train
	t.rates = append(t.rates[max(0, len(t.rates)+1-trainResultCount):], rate)
	medianRate := slices.Sorted(slices.Values(t.rates))[len(t.rates)/2]
	if len(t.rates) == trainResultCount && max(rate, medianRate) <= maxAgreeingRatio*min(rate, medianRate) {
		t.dueAt, t.interval = now+maxTrainInterval, 0
	}
	if len(t.rates) > 1 {
		e.pacer.RecordCapacity(e.startTime.Add(now), medianRate)
	}
}
