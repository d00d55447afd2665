package finality

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *cluster) flagLogAsCopy(node *testNode) {
	node.log = append(slices.Clone(node.log), GetCopyRecords()...)
}

func TestOldCopiesOfLogsWaitForTheOnlyWitness(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.startAll()
	c.runFor(2 * time.Second)
	c.stopNode(c.nodes[3])
	copies := []testNode{*c.nodes[0], *c.nodes[1]}
	c.runFor(5 * time.Second)
	c.stopAll()
	c.events = nil
	for index, node := range c.nodes[:2] {
		node.log, node.final = copies[index].log, copies[index].final
		c.flagLogAsCopy(node)
		node.chain.branch = 1
	}
	for range 2 { // The flag outlasts a restart.
		for _, index := range []int{0, 1, 3} {
			c.startNode(c.nodes[index])
		}
		c.runFor(20 * time.Second)
		for _, node := range c.nodes[:2] {
			if status := node.machine.GetStatus(); status.Statistics.CastVoteCount > 0 || !strings.Contains(status.Reason, "is a copy") {
				t.Fatalf("a signer cast %d votes in mode %s with the reason %q", status.Statistics.CastVoteCount, status.Mode, status.Reason)
			}
		}
		c.stopAll()
	}
	c.startAll()
	c.waitForMode(c.nodes[0], ModeRecovering)
	c.waitForMode(c.nodes[1], ModeRecovering)
}

func TestCurrentCopiesOfLogsVote(t *testing.T) {
	for name, test := range map[string]struct {
		copyCount, runningCount int
		isOverridden            bool
	}{
		"one copy in an exact quorum":               {copyCount: 1, runningCount: 3},
		"all logs are copies":                       {copyCount: 4, runningCount: 4},
		"two copies in an exact quorum, overridden": {copyCount: 2, runningCount: 3, isOverridden: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 4, 4)
			c.startAll()
			c.runFor(2 * time.Second)
			c.stopAll()
			for _, node := range c.nodes[:test.copyCount] {
				c.flagLogAsCopy(node)
				if test.isOverridden {
					node.log = append(node.log, GetOverrideRecords()...)
				}
			}
			for _, node := range c.nodes[:test.runningCount] {
				c.startNode(node)
			}
			c.waitForFinality(5 * time.Second)
			c.runFor(2 * time.Second)
			c.stopAll() // The flags are cleared, so an exact quorum suffices again.
			c.events = nil
			for _, node := range c.nodes[:3] {
				c.startNode(node)
			}
			c.waitForFinality(5 * time.Second)
		})
	}
}

func TestMemberThatIsNoSignerConfirmsItsCopiedLog(t *testing.T) {
	c := newCluster(t, 1, 5, 4)
	observer := c.nodes[4]
	c.flagLogAsCopy(observer)
	for _, node := range c.nodes[2:] {
		c.startNode(node)
	}
	c.runFor(5 * time.Second)
	expectEqual(t, "flag without a quorum of replies", true, observer.machine.log.isCopy)
	c.startNode(c.nodes[0])
	c.waitUntil("a cleared flag", 5*time.Second, func() bool { return !observer.machine.log.isCopy })
	expectEqual(t, "mode", ModeObserving, observer.machine.GetStatus().Mode)
}

func TestUnconfirmedEmptyLogNeedsAQuorumOrAllSigners(t *testing.T) {
	for name, flaggedCount := range map[string]int{"one empty log": 1, "a late founding": 4} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 4, 4)
			for _, node := range c.nodes[:flaggedCount] {
				c.flagLogAsCopy(node)
			}
			for _, node := range c.nodes[:3] {
				c.startNode(node)
			}
			c.runFor(10 * time.Second)
			expectEqual(t, "mode with two replies", ModeQuerying, c.nodes[0].machine.GetStatus().Mode)
			c.startNode(c.nodes[3])
			c.waitForMode(c.nodes[0], ModeVoting)
			c.waitForFinality(10 * time.Second)
		})
	}
}
