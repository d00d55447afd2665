package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits of the frames that wait for the next epoch. On overflow a peer's oldest frame is dropped, but
// a finality message only if no other frame remains, since one shard can exceed the peer's share.
const (
	maxDeferredBytes          = 32 << 20 // Shared equally between the peers.
	minDeferredFrameCostBytes = 1 << 10
	maxDeferralAge            = 5 * time.Second
)

type deferredFrame struct {
	Frame
	arrivalTime time.Time
}

func (f deferredFrame) getCostBytes() int { return max(f.GetSizeBytes(), minDeferredFrameCostBytes) }

type deferredQueue struct {
	finalityFrames, otherFrames []deferredFrame // Oldest first.
	costBytes                   int
}

func (q *deferredQueue) evictFrame() {
	frames := &q.otherFrames
	if len(q.otherFrames) == 0 {
		frames = &q.finalityFrames
	}
	q.costBytes -= (*frames)[0].getCostBytes()
	(*frames)[0] = deferredFrame{}
	*frames = (*frames)[1:]
}

// deferredFrames holds votes and shards of an epoch that this node has not reached. Nodes enter an
// epoch at different times, so the first ones' messages would otherwise wait for a retransmission.
type deferredFrames struct {
	mutex  sync.Mutex
	queues map[protocol.MemberIndex]*deferredQueue
}

func newDeferredFrames() *deferredFrames {
	return &deferredFrames{queues: map[protocol.MemberIndex]*deferredQueue{}}
}

// addFrame returns the number of frames that it dropped to stay within maxBytes for the peer.
func (d *deferredFrames) addFrame(from protocol.MemberIndex, frame deferredFrame, maxBytes int) (droppedCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	queue := d.queues[from]
	if queue == nil {
		queue = &deferredQueue{}
		d.queues[from] = queue
	}
	if frame.GetType().GetRange() == protocol.FirstFinalityMessageType {
		queue.finalityFrames = append(queue.finalityFrames, frame)
	} else {
		queue.otherFrames = append(queue.otherFrames, frame)
	}
	queue.costBytes += frame.getCostBytes()
	for ; queue.costBytes > maxBytes; droppedCount++ {
		queue.evictFrame()
	}
	return droppedCount
}

func (d *deferredFrames) takeQueues() map[protocol.MemberIndex]*deferredQueue {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	queues := d.queues
	d.queues = map[protocol.MemberIndex]*deferredQueue{}
	return queues
}

// deferFrame holds a frame that was too early for checkedEpoch.
func (h *peerHandler) deferFrame(from protocol.MemberIndex, frame deferredFrame, checkedEpoch *protocol.Epoch) {
	droppedCount := h.deferred.addFrame(from, frame, maxDeferredBytes/len(h.network.GetPeerEpoch().Peers))
	for range droppedCount {
		h.driver.CountDrop(dropUnknownEpoch)
	}
	// The new epoch's replay may have missed this frame.
	if next := h.next.Load(); next != nil {
		next.scheduleReplay()
	} else if h.network.GetCurrentEpoch() != checkedEpoch {
		h.scheduleReplay()
	}
}

// adoptDeferredFrames replays the frames of previous, which never enters the epoch for which they wait. h has handled no frame yet.
func (h *peerHandler) adoptDeferredFrames(previous *peerHandler) {
	h.deferred = previous.deferred
	previous.next.Store(h)
	h.scheduleReplay()
}

// scheduleReplay processes the deferred frames again, outside the caller's goroutine.
func (h *peerHandler) scheduleReplay() { h.driver.StartTimer(0, h.replayDeferredFrames) }

func (h *peerHandler) replayDeferredFrames() {
	queues := h.deferred.takeQueues()
	for _, from := range slices.Sorted(maps.Keys(queues)) {
		for _, frame := range slices.Concat(queues[from].finalityFrames, queues[from].otherFrames) {
			if h.driver.GetTime().Sub(frame.arrivalTime) > maxDeferralAge {
				h.driver.CountDrop(dropUnknownEpoch)
			} else if err := h.handleFrame(frame.arrivalTime, from, frame.Frame); err != nil {
				h.logger.Debug("invalid deferred message", "peer", from, "error", err)
				break
			}
		}
	}
}
