package catchup

import "time"

// Broadcast costs a node over 1.5 bytes in each direction per payload byte. A node whose link cannot carry that
// leaves the broadcast, and pulls each certified block once (journal/decisions/network/slow-links.md).
const (
	// With at most caughtUpRootCount certified blocks missing, the node leaves pull mode.
	caughtUpRootCount = 2
	// With pullModeRootCount certified blocks missing, the node enters pull mode.
	pullModeRootCount = 5
	// A node that enters pull mode again within pullModeHoldTime stays in it for that long.
	pullModeHoldTime = 30 * time.Second
	// It returns earlier if no certificate has arrived for pullModeStallTime, because the quorum may need its vote.
	pullModeStallTime = 1500 * time.Millisecond
	// On a long path, the round trips of the requests alone keep certified blocks missing. So a node that shows no queue in its link or
	// CPU leaves pull mode after pullModeTrialTime, and stays with the broadcast for broadcastTrialTime.
	pullModeTrialTime  = 3 * time.Second
	broadcastTrialTime = 8 * time.Second
	// A link is slow above slowLinkExcessDelay. Large Byzantine blocks on a distant network cause less.
	slowLinkExcessDelay = 500 * time.Millisecond
)

type pullMode struct {
	isActive bool
	// hasSlowLink is set for two hold times after linkQueuedAt, because pull mode itself empties the link's queue.
	hasSlowLink  bool
	linkQueuedAt time.Time
	lacksCPU     bool
	// missingCount is the number of certified blocks above the final one that the node lacks.
	missingCount int
	// certifiedAt is when the last certificate of a missing block arrived.
	certifiedAt, endedAt, heldUntil time.Time
	startedAt, broadcastTrialEnd    time.Time
}

func (f *Fetcher) updatePullMode(now time.Time) {
	m := &f.pullMode
	if f.link.getExcessDelay(now) > slowLinkExcessDelay {
		m.linkQueuedAt = now
	}
	m.hasSlowLink = now.Sub(m.linkQueuedAt) < 2*pullModeHoldTime
	m.missingCount = 0
	for _, certified := range f.certifiedRoots {
		if f.isPending(certified.block) && certified.block.referenceSlot > f.history.finalSlot {
			m.missingCount++
		}
	}
	isStalled := now.Sub(m.certifiedAt) >= pullModeStallTime
	hasCaughtUp := m.missingCount <= caughtUpRootCount && !now.Before(m.heldUntil)
	hasQueue := m.hasSlowLink || m.lacksCPU
	switch {
	case m.isActive && (hasCaughtUp || isStalled):
		m.isActive, m.endedAt = false, now
	case m.isActive && !hasQueue && m.missingCount > caughtUpRootCount && now.Sub(m.startedAt) >= pullModeTrialTime:
		m.isActive, m.broadcastTrialEnd = false, now.Add(broadcastTrialTime)
	case !m.isActive && !isStalled && m.missingCount >= pullModeRootCount && (hasQueue || !now.Before(m.broadcastTrialEnd)):
		m.isActive, m.startedAt = true, now
		f.statistics.PullModeCount++
		if now.Sub(m.endedAt) < pullModeHoldTime {
			m.heldUntil = now.Add(pullModeHoldTime)
		}
	}
}

// SetCPUShortage sets whether messages wait for this node's CPU. SetExcessQueueDelay also covers late blocks, which pull mode itself causes.
func (f *Fetcher) SetCPUShortage(lacksCPU bool) { f.pullMode.lacksCPU = lacksCPU }

// NeedsBroadcast reports whether the node has any use for live blocks.
func (f *Fetcher) NeedsBroadcast() bool { return !f.isHistoryOnly && !f.pullMode.isActive }

// isUnhedged reports whether entry gets one request at a time: many peers have it, and copies would only lengthen this
// node's queues. Missing certified blocks alone do not show that, because Byzantine votes can complete their certificates.
func (f *Fetcher) isUnhedged(entry *pendingBlock) bool {
	m := &f.pullMode
	isLimitedByLink := m.hasSlowLink && (m.isActive || m.missingCount >= caughtUpRootCount)
	return entry.isCertifiedAncestor && (f.isHistoryOnly || isLimitedByLink || (m.isActive && f.requestDelay > 0))
}
