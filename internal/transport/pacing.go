package transport

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

const (
	// maxUnpacedBytes covers a certificate or an empty block. Such a write neither waits for the uplink nor measures it.
	maxUnpacedBytes = 8 << 10
	// A TCP segment of segmentSizeBytes has segmentHeaderBytes of TCP and IP headers.
	segmentSizeBytes   = 1448
	segmentHeaderBytes = 52
	// Before minRoundTripSegments of a burst, the kernel's smoothed round trip is that of earlier, delayed acknowledgments.
	minRoundTripSegments = 16
	// deliverySampleInterval is the time between two readings of a socket with undelivered data.
	deliverySampleInterval = 10 * time.Millisecond
)

// GetUplink implements protocol.UplinkView.
func (t *Transport) GetUplink() protocol.Uplink {
	now := time.Now()
	rate, lateness := t.pacer.GetRate(now), t.pacer.GetLateness(now)
	if t.endpoint != nil { // Datagrams yield to a queue before it is long enough for the pacer to notice.
		datagramRate, datagramLateness := t.endpoint.GetUplink()
		rate, lateness = cmp.Or(rate, datagramRate), max(lateness, datagramLateness)
	}
	return protocol.Uplink{BytesPerSecond: int(rate), Lateness: lateness}
}

// getDueTime returns the rank of a frame on a full uplink. Far peers come first, so that all copies of a block arrive together.
// A frame is never due before it was queued, or any wait would count as lateness of the link.
func (p *peer) getDueTime(entry queuedFrame) time.Time {
	const maxLead = 300 * time.Millisecond // A peer can inflate its round trip.
	return p.transport.startTime.Add(entry.queuedAt + entry.slack - min(time.Duration(p.liveRoundTripNs.Load())/2, maxLead, entry.slack))
}

// writePaced writes data as fast as the uplink carries it, or at once if dueAt is zero.
func (s *socket) writePaced(data []byte, dueAt time.Time) error {
	t := s.transport
	isPaced := !dueAt.IsZero() && len(data) > maxUnpacedBytes
	for quantum := range slices.Chunk(data, t.pacer.GetQuantumBytes(time.Now())) {
		wireBytes := len(quantum) + (len(quantum)/segmentSizeBytes+1)*segmentHeaderBytes
		if isPaced {
			startTime := time.Now()
			if err := t.pacer.WaitForBytes(t.ctx, dueAt, wireBytes); err != nil {
				return err
			}
			t.metrics.uplinkWaitSeconds.Add(time.Since(startTime).Seconds())
			t.deliveries.watchSocket(s)
		} else {
			t.pacer.ChargeBytes(time.Now(), wireBytes)
		}
		if err := s.SetWriteDeadline(time.Now().Add(t.timing.writeTimeout)); err != nil {
			return err
		}
		sizeBytes, err := s.Conn.Write(quantum)
		if s.metrics.sentBytes.Add(float64(sizeBytes)); err != nil {
			return err
		}
	}
	return nil
}

// deliverySampler reports the progress of TCP connections to the pacer. Its goroutine runs only while one has undelivered data.
type deliverySampler struct {
	mutex   sync.Mutex
	sockets []*socket
}

// sampledState is the part of a socket that deliverySampler.mutex guards.
type sampledState struct {
	peer *peer
	// hasNewData is set from a write until the next sample.
	isWatched, hasNewData bool
	// firstCount is the deliveredCount at which the watch began.
	deliveredCount, firstCount uint32
}

// watchSocket must precede a write.
func (d *deliverySampler) watchSocket(s *socket) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if s.sampled.hasNewData = true; s.sampled.isWatched {
		return
	}
	state, isKnown := readTCPState(s.Conn)
	if !isKnown {
		return
	}
	s.sampled.isWatched, s.sampled.deliveredCount, s.sampled.firstCount = true, state.deliveredCount, state.deliveredCount
	if d.sockets = append(d.sockets, s); len(d.sockets) == 1 {
		s.transport.goroutines.Go(d.sampleSockets)
	}
}

// sampleSockets returns once every socket is idle or closed.
func (d *deliverySampler) sampleSockets() {
	for sampledAt, isBusy := time.Now(), true; isBusy; {
		time.Sleep(deliverySampleInterval)
		d.mutex.Lock()
		interval := time.Since(sampledAt)
		d.sockets = slices.DeleteFunc(d.sockets, func(s *socket) bool {
			state, isKnown := readTCPState(s.Conn)
			if isKnown {
				s.sampled.reportDelivery(time.Now(), state, interval)
			}
			s.sampled.isWatched, s.sampled.hasNewData = s.sampled.hasNewData || state.hasUndeliveredData, false
			return !s.sampled.isWatched
		})
		sampledAt, isBusy = sampledAt.Add(interval), len(d.sockets) > 0
		d.mutex.Unlock()
	}
}

func (s *sampledState) reportDelivery(now time.Time, state tcpState, interval time.Duration) {
	if state.deliveredCount-s.firstCount < minRoundTripSegments {
		state.roundTrip = 0
	}
	if count := state.deliveredCount - s.deliveredCount; count > 0 {
		// The kernel keeps its minimum for 5 minutes, so a longer route would count as a queue. That of the probes lasts about 6 s.
		minRoundTrip := max(state.minRoundTrip, time.Duration(s.peer.liveRoundTripNs.Load()))
		s.peer.transport.pacer.RecordDelivery(now, uplink.Delivery{
			Peer: int(s.peer.index), SizeBytes: int(count) * (state.segmentSizeBytes + segmentHeaderBytes),
			RoundTrip: state.roundTrip, MinRoundTrip: minRoundTrip, Interval: interval,
		})
	}
	s.deliveredCount = state.deliveredCount
}
