package submission

import "time"

const (
	maxBacklogSpeed = 4
	// Each backlogSpeedStep of queue delay lowers the speed by one.
	backlogSpeedStep = 20 * time.Millisecond
)

// GetBacklogSpeed returns how many seconds of a stall's backlog a node sends per second. All members together thus
// add a small multiple of their earlier load, whatever their number and sizes (journal/split-backlog.md).
func (a Allowance) GetBacklogSpeed() int {
	return max(1, maxBacklogSpeed-int(a.QueueDelay/backlogSpeedStep))
}
