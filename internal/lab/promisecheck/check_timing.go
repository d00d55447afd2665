package promisecheck

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

// The limits of docs/guarantees.md and docs/reference/configuration.md.
const (
	maxCurrentAge = 12 * time.Second
	maxPause      = 5 * time.Second
	stallTimeout  = 30 * time.Second
)

// getKnownSize returns the ledger size that the node of source reported last before that request, or 0 if it has lost its
// disk since. A node's status is polled sequentially, so the last report is enough to compare with.
func (c *checker) getKnownSize(source *origin) int64 {
	items := c.checkpointsByNode[source.node]
	index, _ := slices.BinarySearchFunc(items, source.sentAt, func(other checkpointReport, instant time.Time) int { return other.receivedAt.Compare(instant) })
	if index == 0 || !c.isRememberedBy(items[index-1].origin, source) {
		return 0
	}
	return int64(items[index-1].LedgerSize)
}

// getSizeBefore returns the largest size that any node had reported before instant.
func (c *checker) getSizeBefore(instant time.Time) int64 {
	size, isCached := c.sizesBefore[instant]
	if isCached {
		return size
	}
	for _, item := range c.checkpoints {
		if item.receivedAt.Before(instant) {
			size = max(size, int64(item.LedgerSize))
		}
	}
	c.sizesBefore[instant] = size
	return size
}

// getMinCurrentSize returns the size that was final before the node of source last started, or resumed from a long pause.
func (c *checker) getMinCurrentSize(source *origin) (size int64) {
	schedule := &c.schedules[source.node]
	for _, downtime := range schedule.downtimes {
		isNoticed := downtime.end.Sub(downtime.start) > maxPause+faultDelay || slices.ContainsFunc(schedule.starts, downtime.end.Equal)
		if isNoticed && source.sentAt.After(downtime.start.Add(faultDelay)) && source.receivedAt.After(downtime.end) {
			size = c.getSizeBefore(downtime.end.Add(-clockError))
		}
	}
	return size
}

func (c *checker) checkRollbacks() {
	for _, item := range c.checkpoints {
		knownSize := c.getKnownSize(item.origin)
		c.assertTrue(int64(item.LedgerSize) >= knownSize, item.origin, "ledger_size fell from %d to %d", knownSize, item.LedgerSize)
	}
	for _, responses := range c.responsesByID {
		for _, earlier := range responses {
			for _, later := range responses {
				isReserved := earlier.state.status == client.StatusReserved
				if (!earlier.state.status.IsTerminal() && !isReserved) || !c.isRememberedBy(earlier.origin, later.origin) || (later.state.status == "" && !later.isAbsent()) {
					continue
				}
				c.assertTrue(later.state.status == earlier.state.status || (isReserved && later.state.hasFinalPosition()), later.origin, "reported %v, and later status %q", &earlier.state, later.state.status)
			}
		}
	}
}

func (c *checker) checkStalls() {
	findStall := func(source *origin, minAge time.Duration) (interval, bool) {
		for _, stall := range c.schedules[source.node].withoutQuorum {
			if source.sentAt.After(stall.start.Add(faultDelay+minAge)) && (stall.end.IsZero() || source.receivedAt.Before(stall.end.Add(-clockError))) {
				return stall, true
			}
		}
		return interval{}, false
	}
	for _, item := range c.checkpoints {
		if stall, isStalled := findStall(item.origin, 0); isStalled {
			c.assertTrue(item.Time.Before(stall.start.Add(faultDelay)), item.origin, "a checkpoint has time %v, without a quorum since %v", c.getOffset(item.Time), c.getOffset(stall.start))
		}
	}
	for _, responses := range c.responsesByID {
		first := slices.MinFunc(responses, func(a, b *response) int { return a.sentAt.Compare(b.sentAt) })
		if stall, isStalled := findStall(first.origin, stallTimeout); isStalled && c.refusesInStall {
			c.assertTrue(!first.isAcknowledged(), first.origin, "accepted %s, without a quorum since %v", first.request.id, c.getOffset(stall.start))
		}
	}
}

func (c *checker) checkFreshness() {
	for _, item := range c.checkpoints {
		if !item.IsCurrent {
			continue
		}
		c.assertTrue(item.sentAt.Sub(item.Time) <= maxCurrentAge+clockError, item.origin, "a checkpoint of age %v is marked current", item.sentAt.Sub(item.Time))
		expected := c.getMinCurrentSize(item.origin)
		c.assertTrue(int64(item.LedgerSize) >= expected, item.origin, "size %d is marked current, but %d was final before the node returned", item.LedgerSize, expected)
	}
	for index := range c.responses {
		if item := &c.responses[index]; item.isAbsent() {
			found := c.findOutcome(item.request.id)
			c.assertTrue(item.problem.Checkpoint != nil && (found == nil || found.position >= int64(item.problem.Checkpoint.LedgerSize)),
				item.origin, "404 at checkpoint %+v for %v", item.problem.Checkpoint, found)
		}
	}
}

// checkCompletion requires the end state of every node that the schedule leaves running with a quorum.
func (c *checker) checkCompletion() {
	latest := map[int]checkpointReport{}
	for _, item := range c.checkpoints {
		if previous, isFound := latest[item.node]; !isFound || item.sentAt.After(previous.sentAt) {
			latest[item.node] = item
		}
	}
	for _, node := range c.honestNodes {
		if schedule := &c.schedules[node]; !schedule.isDown && !slices.ContainsFunc(schedule.withoutQuorum, func(stall interval) bool { return stall.end.IsZero() }) {
			item := latest[node]
			c.assertTrue(int64(item.LedgerSize) >= c.settledSize && item.Time.After(c.loadEnd), item.origin,
				"node %d ended at size %d and time %v, expected size %d and a time after %v", node, item.LedgerSize, c.getOffset(item.Time), c.settledSize, c.getOffset(c.loadEnd))
		}
	}
	for member, received := range c.streams {
		c.assertTrue(received.position >= c.settledSize, nil, "the events of member %d ended at position %d of %d", member, received.position, c.settledSize)
	}
	for _, transfer := range c.reserved {
		c.assertTrue(c.decisions[transfer.id] != nil || transfer.position >= c.settledSize, nil, "%v was never decided", transfer)
	}
	c.checkExpiryEvents()
}
