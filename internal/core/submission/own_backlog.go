package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A batch that waits in the transport misses its slot, and its resend lengthens that queue. So the backlog stays in the
// router, which reports one that drains too slowly (journal/bugs/resends-collapse-full-uplink.md).
const (
	// The router sends nothing while its earlier messages occupy the uplink for maxUplinkBacklog.
	maxUplinkBacklog = 500 * time.Millisecond
	// From busyUplinkBacklog on, the router's messages count as the cause of the uplink's lateness.
	busyUplinkBacklog = 200 * time.Millisecond
	// packetOverheadPercent covers the headers. The uplink's lateness corrects for parity and other traffic.
	packetOverheadPercent = 10

	// New work is refused once the router has lacked room for minBlockedTime, while its backlog needs over maxBacklogDrainTime.
	minBlockedTime      = 2 * time.Second
	maxBacklogDrainTime = 6 * time.Second
	drainTimeConstant   = 1500 * time.Millisecond
)

// ownBacklog describes the node's operations that are in no block.
type ownBacklog struct {
	uplink protocol.Uplink
	// The uplink has carried the first chargedCount of Router.envelopes, and all earlier ones, at uplinkIdleAt.
	uplinkIdleAt time.Time
	chargedCount int
	// lacksRoom is set if the blocks or the uplink had no room for a message in this Advance. blockedAt is zero unless
	// that has left work unsent in every Advance since then.
	lacksRoom bool
	blockedAt time.Time
	// drainRate is a moving average of the cost per second that leaves cost.
	cost, drainRate float64
}

func (b *ownBacklog) getUploadTime(sizeBytes int) time.Duration {
	return b.uplink.GetUploadTime(sizeBytes * (100 + packetOverheadPercent) / 100)
}

// chargeUplink adds the new messages of this Advance, and returns for how long all messages still occupy the uplink.
func (r *Router) chargeUplink() time.Duration {
	b, now := &r.backlog, r.advancedAt
	backlog := min(max(0, b.uplinkIdleAt.Sub(now)), routingHorizon) // The clock may have been set back.
	for _, envelope := range r.envelopes[b.chargedCount:] {
		if r.isOwnProducer(envelope.Recipients[0]) {
			continue
		}
		if backlog >= busyUplinkBacklog {
			backlog = max(backlog, b.uplink.Lateness)
			r.links.recordFullLink(now)
		}
		for _, batch := range envelope.Message.(*BatchMessage).Batches {
			backlog += b.getUploadTime(batch.GetSizeBytes())
		}
	}
	b.uplinkIdleAt, b.chargedCount = now.Add(backlog), len(r.envelopes)
	return backlog
}

// finishAdvance records whether the Advance at now has left work for which there was no room.
func (r *Router) finishAdvance(now time.Time) {
	b := &r.backlog
	r.chargeUplink()
	hasUnsentWork := len(r.resends) > 0 || (r.newUsage != usage{} && r.sendDeadline.IsZero())
	if !b.lacksRoom || !hasUnsentWork || r.isStalled(now) {
		b.blockedAt, r.allowance.DrainTime = time.Time{}, 0
	} else if b.blockedAt.IsZero() {
		b.blockedAt = now
	}
	b.chargedCount, b.lacksRoom = 0, false
}

// updateOwnBacklog sets Allowance.DrainTime. The node has admitted addedCost in the elapsed time since the previous call.
func (r *Router) updateOwnBacklog(now time.Time, addedCost float64, elapsed time.Duration) {
	b, cost := &r.backlog, r.newUsage.getCost()
	for _, waiting := range slices.Concat(r.dispatches, r.resends, r.exemptResends, r.deferred.dispatches) {
		cost += waiting.usage.getCost()
	}
	b.drainRate = updateAverage(b.drainRate, (b.cost+addedCost-cost)/elapsed.Seconds(), elapsed, drainTimeConstant)
	b.cost, b.uplink, r.allowance.DrainTime = cost, protocol.GetUplink(r.config.Peers), 0
	if b.blockedAt.IsZero() {
		return
	}
	drainTime := b.getUploadTime(r.newUsage.SizeBytes)
	if now.Sub(b.blockedAt) >= minBlockedTime {
		drainTime = max(drainTime, time.Duration(min(cost/max(1, b.drainRate), time.Hour.Seconds())*float64(time.Second)))
	}
	if drainTime > maxBacklogDrainTime {
		r.allowance.DrainTime = drainTime
	}
}
