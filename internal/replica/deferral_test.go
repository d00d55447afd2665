package replica

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestDeferredFramesAreBoundedPerPeer(t *testing.T) {
	const maxBytes = 4 * minDeferredFrameCostBytes
	deferred, droppedCount := newDeferredFrames(), 0
	deferred.addFrame(1, deferredFrame{Frame: EncodedFrame{Payload: []byte{0}}}, maxBytes)
	for index := range byte(10) {
		droppedCount += deferred.addFrame(2, deferredFrame{Frame: EncodedFrame{Payload: []byte{index}}}, maxBytes)
	}
	droppedCount += deferred.addFrame(3, deferredFrame{Frame: EncodedFrame{Payload: make([]byte, maxBytes+1)}}, maxBytes)
	queues := deferred.takeQueues()
	if droppedCount != 7 || len(queues[1].otherFrames) != 1 || len(queues[2].otherFrames) != 4 || queues[2].otherFrames[0].Frame.(EncodedFrame).Payload[0] != 6 || len(queues[3].otherFrames) != 0 {
		t.Fatalf("expected 1, the newest 4 and 0 frames after 7 drops, actual %+v, %+v and %+v after %d", queues[1], queues[2], queues[3], droppedCount)
	}
}

func TestDeferredShardsEvictNoVote(t *testing.T) {
	const maxFrameCount = 4
	deferred := newDeferredFrames()
	for _, messageType := range []protocol.MessageType{protocol.FirstFinalityMessageType, protocol.FirstBroadcastMessageType} {
		for range maxFrameCount + 1 {
			deferred.addFrame(1, deferredFrame{Frame: EncodedFrame{Type: messageType}}, maxFrameCount*minDeferredFrameCostBytes)
		}
	}
	queue := deferred.takeQueues()[1]
	if len(queue.finalityFrames) != maxFrameCount || len(queue.otherFrames) != 0 {
		t.Errorf("%d votes and %d shards remain, expected %d and 0", len(queue.finalityFrames), len(queue.otherFrames), maxFrameCount)
	}
}
