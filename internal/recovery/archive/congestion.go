package archive

import "time"

// Most downloads are copies that only history.archive = "all" asks for. With 400 members they are half of all traffic, so they wait
// while payments are slow (journal/measurements/plain-members-at-scale.md). A keeper's share never waits.
const (
	// maxConsensusQueueDelay is the wait of messages for this node above which it counts as short of CPU time or bandwidth.
	maxConsensusQueueDelay = 150 * time.Millisecond
	// congestionTickCount is the length of a pause, in tick intervals.
	congestionTickCount = 5
	// After stallTickCount ticks without a new entry, the downloads resume. The holders may be failing, and the backlog is finite.
	stallTickCount = 30
)

// ReportConditions takes the state of consensus after one of its steps. It does not block.
func (s *Service) ReportConditions(isFinalityOverdue bool, queueDelay time.Duration) {
	if isFinalityOverdue || queueDelay > maxConsensusQueueDelay {
		s.hasCongestionReport.Store(true)
	}
}

// congestionState has when a downloader last saw a report of congestion, and when it first saw ledgerSize.
type congestionState struct {
	reportedAt, grownAt time.Time
	ledgerSize          uint64
}

// deferIfCongested returns the part of others, which are outside the node's share, that it downloads now.
func (d *downloader) deferIfCongested(others Ranges) Ranges {
	state := &d.congestion
	if d.hasCongestionReport.Swap(false) {
		state.reportedAt = time.Now()
	}
	if ledgerSize := d.getLedgerSize(); ledgerSize != state.ledgerSize {
		state.ledgerSize, state.grownAt = ledgerSize, time.Now()
	}
	if time.Since(state.reportedAt) >= congestionTickCount*d.tickInterval || time.Since(state.grownAt) >= stallTickCount*d.tickInterval {
		return others
	}
	// The parents pause too, so this time must not count toward maxParentWait.
	segmentSize := d.Network.Timing.GetSegmentEntryCount()
	for segment := range d.awaitedSince {
		if len(others.intersectRanges(getSegmentRange(d.Network.Timing, segment*segmentSize))) > 0 {
			delete(d.awaitedSince, segment)
		}
	}
	return nil
}
