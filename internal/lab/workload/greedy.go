package workload

import "time"

// GreedySegment is an interval in which Traffic.GreedyMember offers additional transfers at a constant rate.
type GreedySegment struct {
	Start, End    time.Duration
	RatePerSecond float64
	MemoSizeBytes uint16
	IsOverdraft   bool
}

// appendGreedy adds the greedy transfers that are scheduled before end.
func (g *generator) appendGreedy(end time.Duration) {
	for _, segment := range g.traffic.GreedySegments {
		if g.nextGreedyAt >= segment.End {
			continue
		}
		amount := uint64(1)
		if segment.IsOverdraft {
			amount = overdraftAmount
		}
		interval := max(1, time.Duration(float64(time.Second)/segment.RatePerSecond))
		for g.nextGreedyAt = max(g.nextGreedyAt, segment.Start); g.nextGreedyAt < segment.End; g.nextGreedyAt += interval {
			if g.nextGreedyAt >= end {
				return
			}
			g.appendTransfer(g.nextGreedyAt, KindGreedy, g.traffic.GreedyMember, 0, amount)
			g.Requests[len(g.Requests)-1].MemoSizeBytes = segment.MemoSizeBytes
		}
	}
}
