package finality

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

var seedCount = flag.Uint64("seeds", 60, "the number of seeds of TestRandomFaults")

func (c *cluster) stopAll() {
	for _, node := range c.nodes {
		c.stopNode(node)
	}
}

func (c *cluster) wipeNode(node *testNode) {
	c.stopNode(node)
	node.log, node.final = nil, nil
}

func (c *cluster) waitForMode(node *testNode, mode Mode) {
	c.t.Helper()
	c.waitUntil("mode "+mode.String(), 5*time.Second, func() bool { return node.machine.GetStatus().Mode == mode })
}

func TestPowerLossOnAllNodes(t *testing.T) {
	c := newCluster(t, 1, 5, 4)
	c.addEpoch(40, 1, 4)
	c.addEpoch(80, 0, 4)
	c.startAll()
	for range 100 {
		c.runFor(c.drawDuration(300 * time.Millisecond))
		c.stopAll()
		c.events = nil
		c.startAll()
		c.waitForFinality(3 * time.Second)
		expectEqual(t, "detected rollbacks", 0, c.sumStatistic(func(s Statistics) uint64 { return s.UnloggedOwnVoteCount }))
	}
}

func TestLogAheadOfTheLedger(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.addEpoch(5, 0, 4)
	c.addEpoch(10, 0, 4)
	c.startAll()
	c.runFor(10 * time.Second)
	c.stopNode(c.nodes[0])
	c.stopNode(c.nodes[1])
	c.nodes[0].final = nil
	c.startNode(c.nodes[0]) // Its vote is required, and its log is complete.
	c.runFor(time.Second)
	c.waitForFinality(5 * time.Second)
	expectEqual(t, "first voting view", protocol.View{}, c.nodes[0].machine.GetStatus().FirstVotingView)
}

func TestLostLogsRecover(t *testing.T) {
	for name, getLog := range map[string]func(backup [][]byte) [][]byte{
		"missing":           func([][]byte) [][]byte { return nil },
		"empty":             func([][]byte) [][]byte { return [][]byte{} },
		"old":               func(backup [][]byte) [][]byte { return backup },
		"initialized again": func([][]byte) [][]byte { return GetInitialLog() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 4, 4)
			c.startAll()
			c.runFor(2 * time.Second)
			node := c.nodes[0]
			backup, oldFinal := node.log, node.final
			c.runFor(10 * time.Second)
			lastView := node.machine.view
			c.stopNode(node)
			node.log, node.final, node.chain.branch = getLog(backup), oldFinal, 1
			c.startNode(node)
			c.waitForMode(node, ModeRecovering)
			c.waitForMode(node, ModeVoting)
			firstVotingView := node.machine.GetStatus().FirstVotingView
			if firstVotingView.Number <= lastView {
				t.Fatalf("the first voting view is %s, expected more than %d", firstVotingView, lastView)
			}
			c.waitUntil("a synced vote", time.Second, func() bool {
				for key := range c.syncedVotes[0] {
					// A view then has one position per slot.
					key.view.Number = slotvote.PackPosition(slotvote.GetView(key.view.Number), 0)
					if key == (voteKey{protocol.VoteNotarize, firstVotingView}) {
						return true
					}
				}
				return false
			})
			c.stopNode(node)
			c.stopNode(c.nodes[1])
			node.chain.branch = 0
			c.startNode(node)
			expectEqual(t, "first voting view after a restart", firstVotingView, node.machine.GetStatus().FirstVotingView)
			c.runFor(time.Second)
			c.waitForFinality(5 * time.Second)
		})
	}
}

func TestOverrideResumesAStalledRecovery(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.startAll()
	c.runFor(2 * time.Second)
	c.stopNode(c.nodes[0])
	c.stopNode(c.nodes[1])
	c.runFor(time.Second)
	c.startNode(c.nodes[0]) // Member 0 votes in the stalled view without completing a quorum.
	c.isDropped = func(_, to protocol.MemberIndex, message protocol.Message) bool {
		return message.GetType() == TypeVotes && to != 2
	}
	c.nodes[0].chain.branch = 1
	c.runFor(5 * time.Second)
	c.wipeNode(c.nodes[0])
	c.wipeNode(c.nodes[1])
	c.isDropped, c.nodes[0].chain.branch = nil, 0
	c.startAll()
	c.runFor(5 * time.Second)
	slot := c.highestFinal.Slot
	c.runFor(time.Minute)
	expectEqual(t, "final slot", slot, c.highestFinal.Slot)
	if status := c.nodes[0].machine.GetStatus(); status.Mode != ModeRecovering || !strings.Contains(status.Reason, "operator override") {
		t.Fatalf("mode %s has the reason %q", status.Mode, status.Reason)
	}
	c.stopNode(c.nodes[0])
	c.nodes[0].log = append(c.nodes[0].log, GetOverrideRecords()...)
	c.startNode(c.nodes[0])
	c.waitForFinality(8 * time.Second)
	c.runFor(viewChangeInterval) // Member 1 needs a second view change.
	c.waitForMode(c.nodes[1], ModeVoting)
}

func TestRecoveryAcrossAnEpochBoundary(t *testing.T) {
	for step := range 40 {
		c := newCluster(t, uint64(step), 5, 5)
		c.addEpoch(4, 0, 5)
		c.startAll()
		c.runFor(400*time.Millisecond + time.Duration(step)*25*time.Millisecond)
		c.wipeNode(c.nodes[0])
		c.nodes[0].chain.branch = 1
		c.startNode(c.nodes[0])
		c.waitForMode(c.nodes[0], ModeVoting)
		c.waitForFinality(5 * time.Second)
	}
}

// TestRandomFaults mixes loss, partitions, power losses, lost logs, Byzantine members and epoch changes. The
// cluster checks safety throughout, and finality must resume when the faults end.
func TestRandomFaults(t *testing.T) {
	testtier.RequireFull(t)
	for seed := range *seedCount {
		c := newCluster(t, seed, 9, 7)
		c.addEpoch(protocol.Slot(3+c.random.IntN(15)), 2, 7)
		c.addEpoch(protocol.Slot(20+c.random.IntN(15)), 1, 7)
		byzantineMembers := c.addAdversary([]int{3, 4}[:seed%3]...)
		byzantineMembers.echoesVotes, byzantineMembers.splitsNominations = true, true
		honestNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.isByzantine })
		c.startAll()
		for range 40 {
			c.injectRandomFault(honestNodes)
			c.runFor(c.drawDuration(2 * time.Second))
		}
		c.lossPercent, c.maxDelay = 0, 150*time.Millisecond
		for _, node := range honestNodes {
			node.side, node.chain.isBlocked = 0, false
		}
		// With two Byzantine members, recovery completes only if they vote: it needs views without the recovering signer.
		if len(byzantineMembers.byzantineMembers) < 2 || seed%2 == 1 {
			c.startAll()
			c.waitForFinality(90 * time.Second)
		}
	}
}

func (c *cluster) injectRandomFault(honestNodes []*testNode) {
	node := honestNodes[c.random.IntN(len(honestNodes))]
	switch c.random.IntN(10) {
	case 0:
		c.lossPercent, c.maxDelay = c.random.IntN(3)*15, time.Duration(20+c.random.IntN(700))*time.Millisecond
	case 1:
		sideCount := 1 + c.random.IntN(2)
		for _, node := range honestNodes {
			node.side = c.random.IntN(sideCount)
		}
	case 2:
		for _, node := range honestNodes {
			node.chain.branch, node.chain.isBlocked = byte(c.random.IntN(2)), c.random.IntN(8) == 0
		}
	case 3:
		c.stopNode(node)
	case 4:
		c.stopAll()
		c.startAll()
	case 5:
		if c.seed%2 == 0 {
			c.wipeNode(c.nodes[2])
			c.startNode(c.nodes[2])
		}
	default:
		for _, node := range honestNodes {
			node.side = 0
		}
		c.startAll()
	}
}

func TestSameSeedGivesTheSameLogs(t *testing.T) {
	run := func() (logs []byte) {
		c := newCluster(t, 7, 7, 7)
		c.startAll()
		for range 30 {
			c.injectRandomFault(c.nodes)
			c.runFor(time.Second)
		}
		for _, node := range c.nodes {
			logs = append(logs, slices.Concat(node.log...)...)
		}
		return logs
	}
	expectEqual(t, "logs are equal", true, slices.Equal(run(), run()))
}
