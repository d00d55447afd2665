package datagram

import (
	"bytes"
	"container/heap"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

// modelNetwork runs engines in virtual time. A packet passes its sender's uplink, a lossy path and its recipient's downlink.
type modelNetwork struct {
	t          testing.TB
	now        time.Duration
	events     eventHeap
	eventCount int
	random     *rand.Rand
	hosts      []*modelHost

	lossRatio float64
	jitter    time.Duration
	// dropsPacket, unless nil, is a filter on the path.
	dropsPacket func(from, to int, packet []byte) bool
}

type modelEvent struct {
	dueAt    time.Duration
	sequence int
	run      func()
}

type eventHeap []modelEvent

func (h *eventHeap) Len() int       { return len(*h) }
func (h *eventHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(event any) { *h = append(*h, event.(modelEvent)) }
func (h *eventHeap) Less(i, j int) bool {
	left, right := &(*h)[i], &(*h)[j]
	return left.dueAt < right.dueAt || (left.dueAt == right.dueAt && left.sequence < right.sequence)
}

func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// modelLink is a drop-tail queue. The zero value has no limit.
type modelLink struct {
	rateMbit                  float64
	bufferDelay, idleAt       time.Duration
	passedBytes, droppedBytes int
}

func (l *modelLink) admitPacket(now time.Duration, sizeBytes int) (departsAt time.Duration, isAdmitted bool) {
	if l.idleAt-now > l.bufferDelay {
		l.droppedBytes += sizeBytes
		return 0, false
	}
	l.passedBytes, l.idleAt = l.passedBytes+sizeBytes, max(l.idleAt, now)
	if l.rateMbit > 0 {
		l.idleAt += time.Duration(float64(sizeBytes) * 8000 / l.rateMbit)
	}
	return l.idleAt, true
}

func (l *modelLink) getDropRatio() float64 {
	return float64(l.droppedBytes) / float64(l.droppedBytes+l.passedBytes)
}

type modelHost struct {
	*Endpoint
	network          *modelNetwork
	index            int
	uplink, downlink modelLink
	paths            map[int]*modelPath
	scheduledAt      time.Duration
	batch            sendBatch
}

// modelPath is one host's side of a session.
type modelPath struct {
	*Session
	delay, lastArrivalAt time.Duration
	// latencies and receivedBytes describe the received messages.
	latencies     []time.Duration
	receivedBytes int
	fallbackCount int
	lacksRole     bool
	err           error
}

func newModelNetwork(t testing.TB, hostCount int) *modelNetwork {
	n := &modelNetwork{t: t, random: rand.New(rand.NewPCG(1, 0))}
	for index := range hostCount {
		h := &modelHost{network: n, index: index, paths: map[int]*modelPath{}, scheduledAt: unscheduled}
		h.Endpoint = &Endpoint{
			engine:    newEngine(newTestConfig(modelStartTime), modelStartTime, rand.New(rand.NewPCG(2, uint64(index)))),
			getUptime: func() time.Duration { return n.now + h.getClockOffset() },
			runTask:   func(task func()) { task() },
		}
		n.hosts = append(n.hosts, h)
	}
	return n
}

// newStarNetwork connects host 0 to peerCount others, with one-way delays from minDelay to maxDelay, and waits for the probes.
func newStarNetwork(t testing.TB, peerCount int, minDelay, maxDelay time.Duration) *modelNetwork {
	n := newModelNetwork(t, 1+peerCount)
	for index := range peerCount {
		n.connectHosts(0, 1+index, minDelay+(maxDelay-minDelay)*time.Duration(index)/time.Duration(peerCount))
	}
	n.runFor(2*maxDelay + time.Second)
	return n
}

func (h *modelHost) getClockOffset() time.Duration {
	return time.Duration(h.index) * 7_654_321 * time.Microsecond
}

var modelStartTime = time.Unix(1_800_000_000, 0)

func (h *modelHost) getTime() time.Time { return modelStartTime.Add(h.getUptime()) }

func newTestConfig(startTime time.Time) Config {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "bytes_total"})
	return Config{Pacer: uplink.NewPacer(startTime), SentBytes: counter, ReceivedBytes: counter, GetMaxFaultyCount: func() int { return 0 }}
}

func newTestExporter(secret string) Exporter {
	return func(label string, context []byte, sizeBytes int) ([]byte, error) {
		return hkdf.Key(sha256.New, []byte(secret), context, label, sizeBytes)
	}
}

func (n *modelNetwork) connectHosts(left, right int, delay time.Duration) {
	for _, ends := range [][2]int{{left, right}, {right, left}} {
		h, path := n.hosts[ends[0]], &modelPath{delay: delay}
		var err error
		path.Session, err = h.OpenSession(SessionConfig{
			Export: newTestExporter(fmt.Sprint(left, right)), IsTLSClient: ends[0] == left, Peer: ends[1],
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(ends[1])),
			HandleMessage: func(_ Class, payload []byte) {
				if !bytes.Equal(payload[8:], payloadPattern[8:len(payload)]) {
					n.t.Errorf("a message of %d bytes is corrupt", len(payload))
				}
				path.latencies = append(path.latencies, n.now-time.Duration(binary.BigEndian.Uint64(payload)))
				path.receivedBytes += len(payload)
			},
			HasRole:        func() bool { return !path.lacksRole },
			HandleFallback: func(Class, []byte) { path.fallbackCount++ },
			HandleError:    func(err error) { path.err = err },
		})
		require.NoError(n.t, err)
		h.paths[ends[1]] = path
		path.SetSending(true)
		h.scheduleSender()
	}
}

var payloadPattern = func() []byte {
	pattern := make([]byte, MaxMessageSizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return pattern
}()

// newTimedMessage returns a message of at least 8 bytes that starts with the current time.
func (n *modelNetwork) newTimedMessage(class Class, sizeBytes int) *Message {
	payload := bytes.Clone(payloadPattern[:sizeBytes])
	binary.BigEndian.PutUint64(payload, uint64(n.now))
	return NewMessage(class, payload)
}

func (n *modelNetwork) sendMessage(from, to int, class Class, sizeBytes int) error {
	defer n.hosts[from].scheduleSender()
	return n.hosts[from].paths[to].SendMessage(n.newTimedMessage(class, sizeBytes), n.hosts[from].getTime())
}

// broadcastMessage sends one message from host 0 to all others.
func (n *modelNetwork) broadcastMessage(class Class, sizeBytes int) {
	message := n.newTimedMessage(class, sizeBytes)
	for index := 1; index < len(n.hosts); index++ {
		require.NoError(n.t, n.hosts[0].paths[index].SendMessage(message, n.hosts[0].getTime()))
	}
	n.hosts[0].scheduleSender()
}

// exchangeVotes runs the small messages that a session carries from its start, and from which it learns the random loss.
func (n *modelNetwork) exchangeVotes(duration time.Duration) {
	for endsAt := n.now + duration; n.now < endsAt; n.runFor(100 * time.Millisecond) {
		for index := 1; index < len(n.hosts); index++ {
			require.NoError(n.t, n.sendMessage(0, index, ClassControl, 150))
			require.NoError(n.t, n.sendMessage(index, 0, ClassControl, 150))
		}
	}
}

// saturatePath keeps messages waiting on a path.
func (n *modelNetwork) saturatePath(from, to int) {
	n.repeatEvery(10*time.Millisecond, func() {
		for path := n.hosts[from].paths[to]; path.GetState() == StateActive && len(path.queues[bulkQueue]) < 2+int(path.controller.GetRate()/1e7); {
			require.NoError(n.t, n.sendMessage(from, to, ClassBulk, 140_000))
		}
	})
}

func (n *modelNetwork) scheduleEvent(dueAt time.Duration, run func()) {
	n.eventCount++
	n.events = append(n.events, modelEvent{dueAt, n.eventCount, run})
	heap.Fix(&n.events, len(n.events)-1)
}

func (n *modelNetwork) repeatEvery(interval time.Duration, run func()) {
	run()
	n.scheduleEvent(n.now+interval, func() { n.repeatEvery(interval, run) })
}

func (n *modelNetwork) runFor(duration time.Duration) {
	endsAt := n.now + duration
	for len(n.events) > 0 && n.events[0].dueAt < endsAt {
		event := n.events[0]
		heap.Pop(&n.events)
		n.now = event.dueAt
		event.run()
	}
	n.now = endsAt
}

// resetStatistics starts a measurement.
func (n *modelNetwork) resetStatistics() {
	for _, h := range n.hosts {
		h.uplink.passedBytes, h.uplink.droppedBytes, h.downlink.passedBytes, h.downlink.droppedBytes = 0, 0, 0, 0
		for _, path := range h.paths {
			path.latencies, path.receivedBytes = nil, 0
		}
	}
}

// listLatencies returns the latencies of all received messages, in ascending order.
func (n *modelNetwork) listLatencies() (latencies []time.Duration) {
	for _, h := range n.hosts {
		for _, path := range h.paths {
			latencies = append(latencies, path.latencies...)
		}
	}
	slices.Sort(latencies)
	return latencies
}

func (n *modelNetwork) getLatencyPercentile(percent int) time.Duration {
	latencies := n.listLatencies()
	return latencies[(len(latencies)-1)*percent/100]
}

func (n *modelNetwork) getGoodputMbit(duration time.Duration) float64 {
	receivedBytes := 0
	for _, h := range n.hosts {
		for _, path := range h.paths {
			receivedBytes += path.receivedBytes
		}
	}
	return convertToMbit(receivedBytes, duration)
}

func convertToMbit(sizeBytes int, duration time.Duration) float64 {
	return float64(sizeBytes) / duration.Seconds() / ratecontrol.BytesPerMegabit
}

// scheduleSender does what the timer of Endpoint.sendPackets does.
func (h *modelHost) scheduleSender() {
	const wakeLatency = 20 * time.Microsecond
	n := h.network
	dueAt := max(n.now, h.engine.wakeAt-h.getClockOffset()) + wakeLatency
	if dueAt >= h.scheduledAt {
		return
	}
	h.scheduledAt = dueAt
	n.scheduleEvent(dueAt, func() {
		if h.scheduledAt != dueAt {
			return
		}
		h.scheduledAt = unscheduled
		h.updateEngine(func(now time.Duration) { h.engine.writeBatch(&h.batch, now) })
		for run, data := range h.batch.drainRuns {
			for packet := range slices.Chunk(bytes.Clone(data), run.packetSizeBytes) {
				h.transmitPacket(n.hosts[run.address.Port()], packet)
			}
		}
		h.scheduleSender()
	})
}

func (h *modelHost) transmitPacket(recipient *modelHost, packet []byte) {
	n, path := h.network, h.paths[recipient.index]
	departsAt, isAdmitted := h.uplink.admitPacket(n.now, len(packet)+networkOverheadBytes)
	if !isAdmitted || n.random.Float64() < n.lossRatio || (n.dropsPacket != nil && n.dropsPacket(h.index, recipient.index, packet)) {
		return
	}
	path.lastArrivalAt = max(path.lastArrivalAt, departsAt+path.delay+time.Duration(n.random.Float64()*float64(n.jitter)))
	n.scheduleEvent(path.lastArrivalAt, func() {
		if arrivesAt, isAdmitted := recipient.downlink.admitPacket(n.now, len(packet)+networkOverheadBytes); isAdmitted {
			n.scheduleEvent(arrivesAt, func() { recipient.receivePacket(packet) })
		}
	})
}

func (h *modelHost) receivePacket(packet []byte) {
	h.updateEngine(func(now time.Duration) { h.engine.handlePacket(packet, now, now) })
	h.scheduleSender()
}

// cubicFlow is a bulk TCP transfer with the window of RFC 9438, through one link.
type cubicFlow struct {
	network                       *modelNetwork
	link                          *modelLink
	roundTrip, reducedAt          time.Duration
	window, maxWindow, renoWindow float64 // In segments. maxWindow is zero during the slow start.
	inFlightCount, deliveredBytes int
}

func (n *modelNetwork) startCubicFlow(link *modelLink, roundTrip time.Duration) *cubicFlow {
	flow := &cubicFlow{network: n, link: link, roundTrip: roundTrip, window: 10}
	flow.sendSegments()
	return flow
}

func (f *cubicFlow) sendSegments() {
	const segmentSizeBytes, beta, scale = 1500, 0.7, 0.4
	for n := f.network; float64(f.inFlightCount) < f.window; f.inFlightCount++ {
		sentAt := n.now
		_, isAdmitted := f.link.admitPacket(sentAt, segmentSizeBytes)
		n.scheduleEvent(f.link.idleAt+f.roundTrip, func() {
			switch f.inFlightCount--; {
			case !isAdmitted && sentAt > f.reducedAt:
				f.maxWindow, f.window, f.renoWindow, f.reducedAt = f.window, max(2, beta*f.window), max(2, beta*f.window), n.now
			case !isAdmitted || sentAt <= f.reducedAt:
			case f.maxWindow == 0:
				f.window++
			default:
				f.renoWindow += 3 * (1 - beta) / (1 + beta) / f.window
				target := f.maxWindow + scale*math.Pow((n.now-f.reducedAt).Seconds()-math.Cbrt(f.maxWindow*(1-beta)/scale), 3)
				f.window += min(max(max(target, f.renoWindow)-f.window, 0)/f.window, 0.5)
			}
			if isAdmitted {
				f.deliveredBytes += segmentSizeBytes
			}
			f.sendSegments()
		})
	}
}

func readCounter(t testing.TB, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}

// getSentRatio returns the bytes of kind that h has sent per byte of first transmissions of data.
func (h *modelHost) getSentRatio(kind packetKind) float64 {
	return readCounter(h.network.t, h.engine.metrics.sentBytes[kind]) / readCounter(h.network.t, h.engine.metrics.sentBytes[dataPacket])
}
