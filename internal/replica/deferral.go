package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits of the frames that wait for the next epoch. On overflow a peer's oldest frame is dropped.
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
	frames    []deferredFrame // Oldest first.
	costBytes int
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
	queue.frames, queue.costBytes = append(queue.frames, frame), queue.costBytes+frame.getCostBytes()
	for ; queue.costBytes > maxBytes; droppedCount++ {
		queue.costBytes -= queue.frames[0].getCostBytes()
		queue.frames[0], queue.frames = deferredFrame{}, queue.frames[1:]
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
	if h.network.GetCurrentEpoch() != checkedEpoch { // The new epoch's replay may have missed this frame.
		h.scheduleReplay()
	}
}

// scheduleReplay processes the deferred frames again, outside the caller's goroutine.
func (h *peerHandler) scheduleReplay() { h.driver.StartTimer(0, h.replayDeferredFrames) }

func (h *peerHandler) replayDeferredFrames() {
	queues := h.deferred.takeQueues()
	for _, from := range slices.Sorted(maps.Keys(queues)) {
		for _, frame := range queues[from].frames {
			if h.driver.GetTime().Sub(frame.arrivalTime) > maxDeferralAge {
				h.driver.CountDrop(dropUnknownEpoch)
			} else if err := h.handleFrame(frame.arrivalTime, from, frame.Frame); err != nil {
				h.logger.Debug("invalid deferred message", "peer", from, "error", err)
				break
			}
		}
	}
}
