package simulator

import (
	"cmp"
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

// linkQueueDelay is the size of the queue in front of a downlink. A longer backlog waits at the senders, where votes pass it.
const linkQueueDelay = 100 * time.Millisecond

// On an uplink, a message waits for those of its own and of the earlier classes. That approximates the transport's order by slack.
const (
	uplinkVotes   = iota
	uplinkBatches // And relayed shards.
	uplinkBlocks
	uplinkHistory
	uplinkClassCount
)

// getLinkMbit returns zero if the node has no rate.
func (n *simulatedNode) getLinkMbit() float64 {
	linkMbit := n.LinkMbit
	if int(n.member) >= max(n.ProducerCount, n.SignerCount) {
		linkMbit = cmp.Or(n.PlainLinkMbit, linkMbit)
	}
	return cmp.Or(n.degradation.MbitPerSecond, linkMbit)
}

// getLinkTime returns how long sizeBytes occupy the node's uplink or downlink.
func (n *simulatedNode) getLinkTime(sizeBytes int) time.Duration {
	return time.Duration(math.Round(8000 * float64(sizeBytes) / cmp.Or(n.getLinkMbit(), defaultLinkMbit)))
}

// GetUplink implements protocol.UplinkView, like a transport that has measured the rate exactly.
func (n *simulatedNode) GetUplink() protocol.Uplink {
	uplink := protocol.Uplink{BytesPerSecond: int(n.getLinkMbit() * 1e6 / 8)}
	if n.process != nil && uplink.BytesPerSecond > 0 {
		uplink.Lateness = max(0, n.process.uplinks[uplinkBlocks].busyUntil-n.elapsed-replica.OwnBlockSlack)
	}
	return uplink
}

func (p *process) selectUplinkClass(message protocol.Message, lane int) int {
	switch {
	case lane == laneControl:
		return uplinkVotes
	case lane == laneHistory:
		return uplinkHistory
	case p.getLinkMbit() > 0 && replica.GetSlack(p.member, message) < replica.OwnBlockSlack:
		return uplinkBatches
	}
	return uplinkBlocks
}

// reserveUplink returns when a message that is ready at readyAt has left, or false if the queue is too long.
func (p *process) reserveUplink(class int, readyAt, sendTime time.Duration) (sentAt time.Duration, isQueued bool) {
	if p.uplinks[class].busyUntil > readyAt+maxQueueTime {
		return 0, false
	}
	for laterClass := class + 1; laterClass < uplinkClassCount; laterClass++ {
		p.uplinks[laterClass].reserveTime(readyAt, sendTime)
	}
	return p.uplinks[class].reserveTime(readyAt, sendTime), true
}

// downloadFrame passes a frame through the node's downlink, which all senders share. On an idle downlink, the frame has
// arrived while its sender uploaded it.
func (n *simulatedNode) downloadFrame(from *simulatedNode, frame *sharedFrame, lane int) {
	receiveFrame := func() { n.process.runNow(func(p *process) { p.receiveFrame(from, frame) }) }
	if n.getLinkMbit() == 0 {
		receiveFrame()
		return
	}
	if n.downlink.busyUntil > n.elapsed+maxQueueTime && lane != laneControl {
		return
	}
	downloadTime := n.getLinkTime(frame.sizeBytes)
	delay := n.downlink.reserveTime(n.elapsed-min(downloadTime, from.getLinkTime(frame.sizeBytes)), downloadTime) - n.elapsed
	if lane == laneControl {
		delay = min(delay, linkQueueDelay)
	}
	n.runAfter(delay, receiveFrame)
}
