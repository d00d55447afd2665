package transport

import (
	"sync/atomic"
	"time"
)

// queueEntryOverheadBytes is charged per frame, so that the byte limits bound tiny frames too.
const queueEntryOverheadBytes = 64

type queuedFrame struct {
	frame    []byte // Shared between recipients, and immutable.
	queuedAt time.Duration
	slack    time.Duration // That of Transport.SendWithSlack.
}

// sendQueue is the bounded FIFO of one link.
type sendQueue struct {
	limits     *laneLimits
	totalBytes *atomic.Int64 // Shared by all queues of a transport.
	entries    []queuedFrame
	sizeBytes  int
}

func (q *sendQueue) isEmpty() bool { return len(q.entries) == 0 }

// pushFrame reports whether the limits admit entry.
func (q *sendQueue) pushFrame(entry queuedFrame) bool {
	sizeBytes := len(entry.frame) + queueEntryOverheadBytes
	if q.sizeBytes+sizeBytes > q.limits.maxQueuedBytes ||
		(q.sizeBytes >= reservedQueueBytes && q.totalBytes.Load()+int64(sizeBytes) > maxTotalQueuedBytes) {
		return false
	}
	q.entries = append(q.entries, entry)
	q.addSize(sizeBytes)
	return true
}

// popFrame removes the oldest frame of a non-empty queue.
func (q *sendQueue) popFrame() []byte {
	frame := q.entries[0].frame
	q.entries[0] = queuedFrame{}
	if len(q.entries) == 1 {
		q.entries = q.entries[:0] // Reuses the entry, so a link with one frame at a time never allocates.
	} else {
		q.entries = q.entries[1:]
	}
	q.addSize(-len(frame) - queueEntryOverheadBytes)
	return frame
}

// dropStale removes the frames that are older than the lane's limit, and returns their number.
func (q *sendQueue) dropStale(now time.Duration) int {
	count := 0
	for ; !q.isEmpty() && now-q.entries[0].queuedAt > q.limits.maxQueueAge; count++ {
		q.popFrame()
	}
	return count
}

func (q *sendQueue) clearFrames() {
	q.entries = nil
	q.addSize(-q.sizeBytes)
}

func (q *sendQueue) addSize(deltaBytes int) {
	q.sizeBytes += deltaBytes
	q.totalBytes.Add(int64(deltaBytes))
}
