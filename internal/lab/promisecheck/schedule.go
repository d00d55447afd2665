package promisecheck

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

// faultDelay bounds how long after its scheduled time a fault takes effect, and clockError how
// far the clocks of nodes and clients differ.
const (
	faultDelay = 3 * time.Second
	clockError = time.Second
)

type interval struct{ start, end time.Time }

// nodeSchedule is what the fault schedule implies for one node. Faults that are applied from
// outside only add outages, so every interval remains valid.
type nodeSchedule struct {
	// withoutQuorum are the intervals in which the node reaches fewer than a quorum of signers.
	withoutQuorum []interval
	// downtimes are the intervals in which its process is killed or paused.
	downtimes          []interval
	diskLosses, starts []time.Time
	isDown             bool
}

// losesDisk reports whether the node's disk was wiped or rolled back between start and end.
func (s *nodeSchedule) losesDisk(start, end time.Time) bool {
	return slices.ContainsFunc(s.diskLosses, func(loss time.Time) bool {
		return start.Before(loss.Add(faultDelay)) && end.After(loss.Add(-clockError))
	})
}

// findKeyChange returns when the schedule first revokes or replaces the payment key of member, or the zero time.
func (r *record) findKeyChange(member int) time.Time {
	for _, fault := range r.faults {
		if (fault.Action == labnet.ActionRevoke || fault.Action == labnet.ActionRotate) && slices.Contains(fault.Members, member) {
			return r.loadStart.Add(fault.GetOffset())
		}
	}
	return time.Time{}
}

// updateIntervals opens or closes the last of intervals. An open interval has a zero end.
func updateIntervals(intervals []interval, isActive bool, now time.Time) []interval {
	if isOpen := len(intervals) > 0 && intervals[len(intervals)-1].end.IsZero(); isActive && !isOpen {
		return append(intervals, interval{start: now})
	} else if !isActive && isOpen {
		intervals[len(intervals)-1].end = now
	}
	return intervals
}

func buildSchedules(r *record) []nodeSchedule {
	schedules := make([]nodeSchedule, r.nodeCount)
	var sides [][]int
	for _, fault := range r.faults {
		now := r.loadStart.Add(fault.GetOffset())
		if fault.Action == labnet.ActionPartition || fault.Action == labnet.ActionHeal {
			sides = fault.Sides
		}
		for _, member := range fault.Members {
			if fault.LosesData() {
				schedules[member].diskLosses = append(schedules[member].diskLosses, now)
			}
			if fault.Action == labnet.ActionRestart {
				schedules[member].starts = append(schedules[member].starts, now)
			}
			if fault.StopsNodes() || fault.StartsNodes() {
				schedules[member].isDown = fault.StopsNodes()
			}
		}
		isBridged := len(slices.Concat(sides...)) < r.nodeCount // A member on no side relays between them.
		for node := range schedules {
			reachableCount := 0
			for signer := range r.signerCount {
				isSameSide := func(side []int) bool { return slices.Contains(side, node) && slices.Contains(side, signer) }
				if !schedules[signer].isDown && (isBridged || slices.ContainsFunc(sides, isSameSide)) {
					reachableCount++
				}
			}
			schedule := &schedules[node]
			schedule.withoutQuorum = updateIntervals(schedule.withoutQuorum, 3*reachableCount <= 2*r.signerCount, now)
			schedule.downtimes = updateIntervals(schedule.downtimes, schedule.isDown, now)
		}
	}
	return schedules
}
