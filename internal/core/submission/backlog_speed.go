package submission

import "time"

const (
	// backlogWindow is how much of a stall's backlog, measured in the time that it took to accumulate, awaits finality at once.
	backlogWindow   = 1600 * time.Millisecond
	maxBacklogSpeed = 4
	// A healthy checkpoint is checkpointHopCount one-way delays old. Up to regularOneWayDelay, that permits maxBacklogSpeed.
	checkpointHopCount = 4
	regularOneWayDelay = 100 * time.Millisecond
)

// GetBacklogSpeed returns how many seconds of a stall's backlog a node sends per second, if its last checkpoint is
// finalityLag older than Allowance.DistanceDelay. All members together thus add a small multiple of their earlier load, whatever their number and
// sizes, and less when any resource is short (journal/decisions/network/split-backlog.md).
func GetBacklogSpeed(finalityLag time.Duration) float64 {
	return backlogWindow.Seconds() / max(finalityLag, backlogWindow/maxBacklogSpeed).Seconds()
}

func computeDistanceDelay(oneWayDelay time.Duration) time.Duration {
	return checkpointHopCount * max(0, oneWayDelay-regularOneWayDelay)
}

func (r *Router) getCheckpointAge(now time.Time) time.Duration {
	return max(0, now.Sub(r.config.Network.GetSlotTime(r.final.Slot)))
}
