package submission

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SaturatedQueueDelayMs is the queue delay from which a block says that the links can carry no more.
const SaturatedQueueDelayMs = 400

// journal/decisions/network/full-links.md has the measurements behind these values.
const (
	// Blocks may take payloadLinkShare of a link. Parity shards, packet headers, votes and repairs need the rest.
	payloadLinkShare = 0.45
	// Above tightLoadShare of that, the duplicates from needless resends could fill the links.
	tightLoadShare     = 0.25
	tightTimeoutFactor = 2
	// Above fullLoadShare, the load explains why other producers report full links.
	fullLoadShare = 0.5
	// Above maxCopyLoadShare, no duplicate fits. The promised load of 2 KB and the blocks of a lying third take up to 0.6 of the advised link.
	maxCopyLoadShare = 0.75
	// A saturated network carries less than the minimum capacity, which is then divided by saturatedCapacityDivisor.
	saturatedCapacityDivisor = 20
	// fullLinkLatency is what full links add to the base latency even without a backlog.
	fullLinkLatency = 2 * time.Second
	// While producers omit batches, all members together admit drainGain times the service rate.
	drainGain = 0.6
	// A member whose own backlog exceeds the window, or has waited maxOwnWait for a block, admits minOwnGain of its share.
	maxOwnWait = 4 * time.Second
	minOwnGain = 0.1
	// linkMessageCount messages fill a block of GetLinkBlockBytes.
	linkMessageCount = 8
	// linkStateHoldTime is how long each state outlasts its cause.
	linkStateHoldTime = 5 * time.Second
	maxDrainTime      = 8 * time.Second
)

// GetLinkBlockBytes returns the size at which the blocks of all producers fill a link like uplink, or zero if its rate is unknown.
func GetLinkBlockBytes(network *protocol.Network, epoch *protocol.Epoch, uplink protocol.Uplink) float64 {
	blockSeconds := network.GetSlotDuration().Seconds() / float64(epoch.Parameters.ProducersPerSlot)
	return payloadLinkShare * float64(uplink.BytesPerSecond) * blockSeconds
}

// linkState is what a router knows about the room on the network's links.
type linkState struct {
	uplink   protocol.Uplink
	hasDelay bool // Conditions.HasLinkDelay.
	// While isTight, a late block is probably queued, so resends wait longer and the first has no copies.
	// While isFull, which implies isTight, messages wait for links or are about to, so no resend has copies.
	// While isSaturated, honest producers omit batches or are far behind, so admissions follow the measured service rate.
	isTight, isFull, isSaturated bool
	tightAt, fullAt, saturatedAt time.Time
	// reportedAt is when more than a third of the producers last reported full links.
	reportedAt time.Time
}

func (s *linkState) recordFullLink(now time.Time) {
	s.tightAt, s.fullAt, s.isTight, s.isFull = now, now, true, true
}

// getCredibleDelay is getReportedDelay, but a report of full links needs most producers, or evidence of this node's own.
// A Byzantine third and one honest producer with a full link could otherwise cause refusals.
func (r *Router) getCredibleDelay() time.Duration {
	delay := r.getReportedDelay()
	if delay.Milliseconds() < SaturatedQueueDelayMs || r.links.hasDelay || r.getLinkLoadShare() > fullLoadShare {
		return delay
	}
	return selectQueueDelay(r.load.listProducerBlocks(), max(len(r.epoch.Producers)/2, r.countFaultyProducers()))
}

// getLinkLoadShare returns the mean block's share of GetLinkBlockBytes, or zero if the link's rate is unknown.
func (r *Router) getLinkLoadShare() float64 {
	linkBlockBytes := GetLinkBlockBytes(r.config.Network, r.epoch, r.links.uplink)
	if linkBlockBytes == 0 {
		return 0
	}
	return float64(r.getGrownLimits().scaleLimits(r.load.meanShare, wholeShare).SizeBytes) / linkBlockBytes
}

// updateLinkState takes the result of getCredibleDelay. A saturation lasts as long as the overload that it started.
func (r *Router) updateLinkState(now time.Time, reportedDelay time.Duration) {
	links := &r.links
	if reportedDelay.Milliseconds() >= SaturatedQueueDelayMs {
		links.reportedAt = now
	}
	if links.reportedAt.Equal(now) || (links.isSaturated && now.Before(r.allowance.LimitedUntil)) {
		links.saturatedAt = now
		links.recordFullLink(now)
	}
	if links.uplink = protocol.GetUplink(r.config.Peers); r.epoch.IsSubscriber(r.config.Self) || (r.config.IsSecondary && r.epoch.IsVersion4()) {
		links.uplink = protocol.Uplink{} // It carries no whole blocks, so it shows nothing about the links that do.
	}
	if loadShare := r.getLinkLoadShare(); links.hasDelay || loadShare > maxCopyLoadShare {
		links.recordFullLink(now)
	} else if loadShare > tightLoadShare {
		links.tightAt = now
	}
	if links.hasDelay || links.isSaturated {
		r.uploadMargin.recordHighLoad(now)
	}
	links.isTight, links.isSaturated = now.Sub(links.tightAt) < linkStateHoldTime, now.Sub(links.saturatedAt) < linkStateHoldTime
	links.isFull = now.Sub(links.fullAt) < linkStateHoldTime
}

// getLinkMessageShare returns the share of limits that one message should take on tight links. A round waits for the upload
// of its largest block, so a large member spreads its load over the blocks of the round.
func (r *Router) getLinkMessageShare(limits BlockLimits) int {
	linkBlockBytes := GetLinkBlockBytes(r.config.Network, r.epoch, r.links.uplink)
	if !r.links.isTight || linkBlockBytes == 0 {
		return wholeShare
	}
	sizeBytes := max(linkBlockBytes/linkMessageCount, r.window.admissionRate/r.getBlockRate())
	return int(sizeBytes) * wholeShare / limits.SizeBytes
}

// getOwnWait returns the age of the oldest batch that a block has omitted, or zero if there is none.
func (r *Router) getOwnWait(now time.Time) (wait time.Duration) {
	for _, dispatches := range [][]*dispatch{r.dispatches, r.resends} {
		for _, awaited := range dispatches {
			if awaited.roundCount > 0 && len(awaited.handles) > 0 {
				wait = max(wait, now.Sub(awaited.handles[0].trackedAt))
			}
		}
	}
	return wait
}

// hasLinkBacklog reports whether full links still hold up operations, which wait in the routers, where no block shows them.
// Byzantine producers can omit batches at any time, so an omission counts only for maxDrainTime after a report.
func (r *Router) hasLinkBacklog(now time.Time) bool {
	reportAge := now.Sub(r.links.reportedAt)
	return reportAge == 0 || (reportAge < maxDrainTime && r.getOwnWait(now) > 0)
}

// limitToOwnBacklog lowers a member's fair share while its own pending operations would take longer than windowSeconds
// at that rate, or wait for blocks. The backlog of a large member drains later than that of the others.
func (r *Router) limitToOwnBacklog(now time.Time, costPerSecond, windowSeconds float64) float64 {
	freeCost := costPerSecond*windowSeconds - r.getPendingCost()
	waitGain := min(1, 2-2*r.getOwnWait(now).Seconds()/maxOwnWait.Seconds())
	return max(minOwnGain*costPerSecond, min(waitGain*costPerSecond, freeCost/pacingTime.Seconds()))
}

// promoteOldestBatches moves the batches with the oldest references to the front, until they take half of targetBytes, and
// returns by how much they exceed that half. Equal shares alone would put a large member's batches last in every small block.
// A sender chooses its references, so the other half stays in equal shares.
func promoteOldestBatches(candidates []candidateBatch, targetBytes int) (excessBytes int) {
	totalBytes := 0
	for _, candidate := range candidates {
		totalBytes += candidate.entry.usage.SizeBytes
	}
	if totalBytes <= targetBytes {
		return 0
	}
	slices.SortStableFunc(candidates, func(a, b candidateBatch) int {
		return cmp.Compare(a.entry.batch.Reference.Slot, b.entry.batch.Reference.Slot)
	})
	for excessBytes = -targetBytes / 2; excessBytes < 0; candidates = candidates[1:] {
		excessBytes += candidates[0].entry.usage.SizeBytes
	}
	slices.SortStableFunc(candidates, func(a, b candidateBatch) int { return cmp.Compare(a.share, b.share) })
	return excessBytes
}

// isLimitedByLink reports whether block says that its producer's link is full, while this node sees tight links too.
// Otherwise that producer is slow or Byzantine, and better avoided.
func (r *Router) isLimitedByLink(block *protocol.Block) bool {
	return block.QueueDelayMs >= SaturatedQueueDelayMs && r.links.isTight
}
