package labnet

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	segmentSizeBytes = 1448
	// A direction holds minWindowSizeBytes plus what maxBytesPerSecond puts in flight. Beyond that
	// its writer blocks, as it would on a full TCP window.
	minWindowSizeBytes = 1 << 20
	maxBytesPerSecond  = 56_000_000
	// chunkOverheadBytes is charged per chunk, so that the window bounds memory for tiny writes too.
	chunkOverheadBytes = 64
)

// outage is a partition of one link, relative to the start of the load.
type outage struct{ start, end time.Duration }

// link is the emulated path between two members.
type link struct {
	// delay and a random part of jitter are emulated. The real network adds hostDelay.
	delay, jitter, hostDelay time.Duration
	degradations             []degradedPeriod
	lossRatio                float64
	outages                  []outage // In ascending order.
	loadStart                *atomic.Pointer[time.Time]
}

// getOutageEnd returns the end of the partition that covers instant, or else instant.
func (l *link) getOutageEnd(instant time.Time) time.Time {
	for _, outage := range l.outages {
		loadStart := l.loadStart.Load()
		if offset := instant.Sub(*loadStart); !loadStart.IsZero() && outage.start <= offset && offset < outage.end {
			instant = instant.Add(outage.end - offset)
		}
	}
	return instant
}

// DrawLossRoundTripCount returns the round trips that packet loss adds to one write. A lost segment costs one, for the
// fast retransmission. The last segment costs two, because only a tail loss probe reveals its loss. No
// retransmission is lost and no window limits the write, so real TCP is slower (journal/bugs/crashed-third-with-real-loss.md).
// drawRatio returns a uniform value in [0, 1).
func DrawLossRoundTripCount(lossRatio float64, sizeBytes int, drawRatio func() float64) int {
	switch {
	case lossRatio == 0:
	case drawRatio() < lossRatio:
		return 2
	case drawRatio() >= math.Pow(1-lossRatio, float64((sizeBytes-1)/segmentSizeBytes)):
		return 1
	}
	return 0
}

// drawTransitTime returns the delay of one write.
func (l *link) drawTransitTime(sizeBytes int) time.Duration {
	delay, lossRatio := l.getConditions()
	roundTripTime := 2 * (delay + l.hostDelay)
	if l.jitter > 0 {
		delay += rand.N(l.jitter)
	}
	return delay + time.Duration(DrawLossRoundTripCount(lossRatio, sizeBytes, rand.Float64))*roundTripTime
}

// getConditions returns the emulated delay and loss under the current degradation.
func (l *link) getConditions() (delay time.Duration, lossRatio float64) {
	if len(l.degradations) == 0 {
		return l.delay, l.lossRatio
	}
	degradation := findDegradation(l.degradations, l.loadStart.Load())
	delay = l.delay + time.Duration(degradation.DelayMs)*time.Millisecond
	if degradation.DoublesDelay {
		delay += l.delay + l.hostDelay
	}
	return delay, max(l.lossRatio, degradation.LossPercent/100)
}

// chunk is data in flight, or the error that ends the stream.
type chunk struct {
	data  []byte
	err   error
	dueAt time.Time
}

// delayQueue is one direction of a connection. It is first in, first out, so a late chunk holds up
// all that follow. It has one reader and one writer at a time.
type delayQueue struct {
	link *link

	mutex          sync.Mutex
	chunks         []chunk
	sizeBytes      int
	reader, writer queueEnd
}

// queueEnd is the state of the goroutine at one end of a delayQueue, under the queue's mutex.
type queueEnd struct {
	wakeup   sync.Cond
	timer    *time.Timer
	deadline time.Time
	err      error // Fails every further call at this end.
}

func newDelayQueue(link *link) *delayQueue {
	q := &delayQueue{link: link}
	for _, end := range []*queueEnd{&q.reader, &q.writer} {
		end.wakeup.L = &q.mutex
		end.timer = time.AfterFunc(math.MaxInt64, func() { q.updateEnd(end, func() {}) })
		end.timer.Stop()
	}
	return q
}

// updateEnd runs update under the mutex, and has the goroutine at end check its conditions again.
func (q *delayQueue) updateEnd(end *queueEnd, update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	update()
	end.wakeup.Broadcast()
}

func (e *queueEnd) checkUsable(now time.Time) error {
	if e.err == nil && !e.deadline.IsZero() && !now.Before(e.deadline) {
		return os.ErrDeadlineExceeded
	}
	return e.err
}

// waitUntil waits for a wakeup, the deadline, or instant unless that is zero.
func (e *queueEnd) waitUntil(instant time.Time) {
	if instant.IsZero() || (!e.deadline.IsZero() && e.deadline.Before(instant)) {
		instant = e.deadline
	}
	if !instant.IsZero() {
		e.timer.Reset(time.Until(instant))
		defer e.timer.Stop()
	}
	e.wakeup.Wait()
}

// putData enqueues a copy of data, once the window has room.
func (q *delayQueue) putData(data []byte) error {
	data = bytes.Clone(data)
	delay, _ := q.link.getConditions()
	windowSizeBytes := minWindowSizeBytes + int(delay.Seconds()*maxBytesPerSecond)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		now := time.Now()
		if err := q.writer.checkUsable(now); err != nil {
			return err
		}
		if q.sizeBytes < windowSizeBytes {
			q.appendLocked(chunk{data: data, dueAt: now.Add(q.link.drawTransitTime(len(data)))})
			return nil
		}
		q.writer.waitUntil(time.Time{})
	}
}

// endStream refuses further data, and delivers err after the data in flight, or in its place.
func (q *delayQueue) endStream(err error, discardsData bool) {
	q.updateEnd(&q.writer, func() {
		if discardsData {
			q.chunks, q.sizeBytes = nil, 0
		}
		q.writer.err = err
		q.appendLocked(chunk{err: err, dueAt: time.Now().Add(q.link.delay)})
	})
}

func (q *delayQueue) appendLocked(next chunk) {
	q.chunks, q.sizeBytes = append(q.chunks, next), q.sizeBytes+len(next.data)+chunkOverheadBytes
	if len(q.chunks) == 1 {
		q.reader.wakeup.Broadcast()
	}
}

// takeData waits for the first chunk and returns at most maxSizeBytes of it. What a partition has
// held up arrives one delay after its end, like a retransmission.
func (q *delayQueue) takeData(maxSizeBytes int) ([]byte, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for {
		now := time.Now()
		if err := q.reader.checkUsable(now); err != nil {
			return nil, err
		}
		if len(q.chunks) == 0 {
			q.reader.waitUntil(time.Time{})
			continue
		}
		first := &q.chunks[0]
		if dueAt := q.link.getOutageEnd(first.dueAt.Add(-q.link.delay)).Add(q.link.delay); now.Before(dueAt) {
			q.reader.waitUntil(dueAt)
			continue
		}
		if first.err != nil {
			return nil, first.err
		}
		data := first.data[:min(maxSizeBytes, len(first.data))]
		first.data, q.sizeBytes = first.data[len(data):], q.sizeBytes-len(data)
		if len(first.data) == 0 {
			*first, q.chunks, q.sizeBytes = chunk{}, q.chunks[1:], q.sizeBytes-chunkOverheadBytes
		}
		q.writer.wakeup.Broadcast()
		return data, nil
	}
}
