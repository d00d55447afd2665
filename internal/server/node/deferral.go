package node

import (
	"context"
	"sync"
	"sync/atomic"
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
	messageType protocol.MessageType
	payload     []byte
	arrivalTime time.Time
}

func (f deferredFrame) getCostBytes() int { return max(len(f.payload), minDeferredFrameCostBytes) }

type deferredQueue struct {
	frames    []deferredFrame // Oldest first.
	costBytes int
}

// deferredFrames holds votes and shards of an epoch that this node has not reached. Nodes enter an
// epoch at different times, so the first ones' messages would otherwise wait for a retransmission.
type deferredFrames struct {
	mutex       sync.Mutex
	queues      map[protocol.MemberIndex]*deferredQueue
	epochNumber atomic.Uint32
	hasNewEpoch chan struct{}
}

func newDeferredFrames() *deferredFrames {
	return &deferredFrames{queues: map[protocol.MemberIndex]*deferredQueue{}, hasNewEpoch: make(chan struct{}, 1)}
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

// setEpochNumber reports the core's epoch. It never blocks.
func (d *deferredFrames) setEpochNumber(number uint32) {
	if d.epochNumber.Swap(number) != number {
		select {
		case d.hasNewEpoch <- struct{}{}:
		default:
		}
	}
}

func (i *inbound) deferFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) {
	droppedCount := i.deferred.addFrame(from, deferredFrame{messageType, payload, time.Now()}, maxDeferredBytes/len(i.network.GetPeerEpoch().Peers))
	i.metrics.droppedMessages.WithLabelValues("unknown_epoch").Add(float64(droppedCount))
}

// runEpochChanges processes the deferred frames whenever the core has entered an epoch.
func (n *node) runEpochChanges(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.inbound.deferred.hasNewEpoch:
		}
		if err := n.checkMembership(); err != nil {
			return err
		}
		for from, queue := range n.inbound.deferred.takeQueues() {
			for _, frame := range queue.frames {
				if time.Since(frame.arrivalTime) > maxDeferralAge {
					n.inbound.countDrop("unknown_epoch")
				} else if err := n.inbound.handleFrame(from, frame.messageType, frame.payload); err != nil {
					n.Logger.Debug("invalid deferred message", "peer", from, "error", err)
					break
				}
			}
		}
	}
}
