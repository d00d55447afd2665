package promisecheck

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

// The limits of docs/guarantees.md and docs/configuration.md.
const (
	maxCurrentAge = 12 * time.Second
	maxPause      = 5 * time.Second
	stallTimeout  = 30 * time.Second
)

func (c *checker) checkRollbacks() {
	// By node, the checkpoints in order of arrival. A node's status is polled sequentially, so the
	// last one that arrived before a request is enough to compare with.
	received := make([][]checkpointReport, c.nodeCount)
	for _, item := range c.checkpoints {
		received[item.node] = append(received[item.node], item)
	}
	for _, items := range received {
		slices.SortFunc(items, func(a, b checkpointReport) int { return a.receivedAt.Compare(b.receivedAt) })
		for _, item := range items {
			index, _ := slices.BinarySearchFunc(items, item.sentAt, func(other checkpointReport, instant time.Time) int { return other.receivedAt.Compare(instant) })
			if index > 0 && c.isRememberedBy(items[index-1].origin, item.origin) {
				c.assertTrue(item.LedgerSize >= items[index-1].LedgerSize, item.origin, "ledger_size fell from %d to %d", items[index-1].LedgerSize, item.LedgerSize)
			}
		}
	}
	for _, answers := range c.answersByID {
		for _, earlier := range answers {
			for _, later := range answers {
				if !earlier.state.status.IsTerminal() || !c.isRememberedBy(earlier.origin, later.origin) || (later.state.status == "" && !later.hasCode(client.CodeNotFound)) {
					continue
				}
				isNewAttempt := earlier.state.status == client.StatusExpired && later.state.expiresAtMs > earlier.state.expiresAtMs
				c.assertTrue(later.state.status == earlier.state.status || isNewAttempt, later.origin, "reported %v, and later status %q", &earlier.state, later.state.status)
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
	for _, answers := range c.answersByID {
		first := slices.MinFunc(answers, func(a, b *answer) int { return a.sentAt.Compare(b.sentAt) })
		if stall, isStalled := findStall(first.origin, stallTimeout); isStalled && c.refusesInStall {
			c.assertTrue(!first.isAcknowledged(), first.origin, "accepted %s, without a quorum since %v", first.request.id, c.getOffset(stall.start))
		}
	}
}

func (c *checker) checkFreshness() {
	// finalSizes caches the largest size that any node had reported before an instant.
	finalSizes := map[time.Time]uint64{}
	getSizeBefore := func(instant time.Time) uint64 {
		if _, isCached := finalSizes[instant]; !isCached {
			finalSizes[instant] = 0
			for _, item := range c.checkpoints {
				if item.receivedAt.Before(instant) {
					finalSizes[instant] = max(finalSizes[instant], item.LedgerSize)
				}
			}
		}
		return finalSizes[instant]
	}
	for _, item := range c.checkpoints {
		if !item.IsCurrent {
			continue
		}
		c.assertTrue(item.sentAt.Sub(item.Time) <= maxCurrentAge+clockError, item.origin, "a checkpoint of age %v is marked current", item.sentAt.Sub(item.Time))
		for _, downtime := range c.schedules[item.node].downtimes {
			if downtime.end.Sub(downtime.start) > maxPause+faultDelay && item.sentAt.After(downtime.start.Add(faultDelay)) && item.receivedAt.After(downtime.end) {
				expected := getSizeBefore(downtime.end.Add(-clockError))
				c.assertTrue(item.LedgerSize >= expected, item.origin, "size %d is marked current, but %d was final before the node returned at %v", item.LedgerSize, expected, c.getOffset(downtime.end))
			}
		}
	}
	for index := range c.answers {
		if item := &c.answers[index]; item.hasCode(client.CodeNotFound) {
			found := c.entriesByID[item.request.id]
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
		c.assertTrue(c.streams[node].position >= c.settledSize, nil, "the events of member %d ended at position %d of %d", node, c.streams[node].position, c.settledSize)
	}
	c.checkExpiryEvents()
}
