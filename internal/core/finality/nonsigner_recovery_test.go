package finality

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func (c *cluster) waitForRecovery(node *testNode) {
	c.t.Helper()
	c.waitUntil("the end of the recovery", 5*time.Second, func() bool { return !node.machine.GetStatus().NeedsRecovery })
}

func (c *cluster) waitForEpoch(node *testNode, number uint32) {
	c.t.Helper()
	c.waitUntil("a later epoch", time.Minute, func() bool { return node.machine.epoch.Number >= number })
}

// No signer of epoch 1 has an intact log at the start, so none could recover in that epoch.
func TestNonSignersRecoverBeforeTheirEpoch(t *testing.T) {
	c := newCluster(t, 1, 8, 4)
	c.addEpoch(30, 4, 4)
	for _, node := range c.nodes[4:] {
		c.wipeNode(node)
	}
	c.startAll()
	for _, node := range c.nodes[4:] {
		c.waitForRecovery(node)
		expectEqual(t, "epoch of the first voting view", 0, node.machine.GetStatus().FirstVotingView.Epoch)
		expectEqual(t, "mode", ModeObserving, node.machine.GetStatus().Mode)
	}
	c.waitForEpoch(c.nodes[4], 1)
	c.runFor(time.Second)
	c.waitForFinality(5 * time.Second)
}

// A signer of epoch 1 that loses its disk starts in epoch 0, where it is no signer. The signers of
// epoch 0 that missed the last finalization still respond from there.
func TestSecondWipeDoesNotRecoverInAnEndedEpoch(t *testing.T) {
	c := newCluster(t, 1, 8, 4)
	c.addEpoch(30, 4, 4)
	node := c.nodes[4]
	c.wipeNode(node)
	c.startAll()
	c.waitForRecovery(node)
	c.isDropped = func(_, to protocol.MemberIndex, message protocol.Message) bool {
		return to < 3 && revealsEpochEnd(message)
	}
	c.waitForEpoch(node, 1)
	c.runFor(5 * time.Second)
	expectEqual(t, "epoch of the last vote", 1, node.machine.slotVoter.history.GetLastVote().View.Epoch)
	lastView := node.machine.GetStatus().View

	c.wipeNode(node)
	c.nodes[0].side, c.nodes[1].side, c.nodes[2].side, node.side, node.chain.branch = 1, 1, 1, 1, 1
	c.runFor(time.Second) // The messages of epoch 1 that are in flight find the node stopped.
	c.startNode(node)
	c.runFor(20 * time.Second)
	expectEqual(t, "epoch", 0, node.machine.epoch.Number)
	expectEqual(t, "reliable replies", node.machine.epoch.Quorum, len(node.machine.query.reliable))
	expectEqual(t, "needs recovery", true, node.machine.GetStatus().NeedsRecovery)

	c.isDropped, node.side = nil, 0
	c.waitForEpoch(node, 1)
	c.waitForRecovery(node)
	if actual := node.machine.GetStatus().FirstVotingView; actual.Compare(lastView) <= 0 {
		t.Fatalf("the first voting view is %s, expected more than %s", actual, lastView)
	}
	c.waitForMode(node, ModeVoting)
}

func revealsEpochEnd(message protocol.Message) bool {
	certificates, votes := splitMessage(message)
	isLast := func(statement protocol.Statement) bool {
		return statement.Kind == protocol.VoteFinalize && statement.Checkpoint.EndsEpoch()
	}
	return findHighestEpoch(message) > 0 || slices.ContainsFunc(votes, func(vote protocol.Vote) bool { return isLast(vote.Statement) }) ||
		slices.ContainsFunc(certificates, func(certificate *protocol.Certificate) bool { return isLast(certificate.Statement) })
}

// A copy of the log from after the recovery is as old as any other, so the first query as a signer must expose it.
func TestRecoveredNonSignerStillQueriesAsASigner(t *testing.T) {
	c := newCluster(t, 1, 5, 4)
	c.addEpoch(30, 1, 4)
	node := c.nodes[4]
	c.wipeNode(node)
	c.startAll()
	c.waitForRecovery(node)
	c.isDropped = func(_, to protocol.MemberIndex, message protocol.Message) bool {
		return to == 4 && message.GetType() == TypeRestartReply
	}
	c.waitForEpoch(node, 1)
	c.runFor(2 * time.Second)
	expectEqual(t, "mode", ModeQuerying, node.machine.GetStatus().Mode)
	c.isDropped = nil
	c.waitForMode(node, ModeVoting)
}

func TestNonSignerQueriesOnlyWhileRecovering(t *testing.T) {
	c := newCluster(t, 1, 6, 4)
	var queryCounts [6]int
	c.isDropped = func(from, _ protocol.MemberIndex, message protocol.Message) bool {
		if message.GetType() == TypeRestartQuery {
			queryCounts[from]++
		}
		return false
	}
	c.wipeNode(c.nodes[4])
	c.startAll()
	c.runFor(10 * time.Second)
	expectEqual(t, "queries with a lost log", 4, queryCounts[4])
	expectEqual(t, "queries with an intact log", 0, queryCounts[5])
}

func TestRestartReplyGivesANonSignerTheCurrentView(t *testing.T) {
	c := newCluster(t, 1, 5, 4)
	c.wipeNode(c.nodes[0]) // Its recovery ends the first views.
	c.startAll()
	c.waitForMode(c.nodes[0], ModeVoting)
	c.wipeNode(c.nodes[4])
	c.startNode(c.nodes[4])
	c.waitForRecovery(c.nodes[4])
	expectEqual(t, "first voting view", 2*slotvote.RecoveryViewMargin, slotvote.GetView(c.nodes[4].machine.GetStatus().FirstVotingView.Number))
}

// TestRandomWipesOfAChangingSigner wipes a member that is a signer only in odd epochs. The cluster
// fails if it contradicts a vote, which a new branch after each wipe provokes.
func TestRandomWipesOfAChangingSigner(t *testing.T) {
	testtier.RequireFull(t)
	for seed := range *seedCount {
		c := newCluster(t, seed, 8, 7)
		for epoch := 1; epoch <= 5; epoch++ {
			c.addEpoch(protocol.Slot(6*epoch+c.random.IntN(5)), epoch%2, 7)
		}
		c.addAdversary(3).echoesVotes = true
		honestNodes, node := slices.Delete(slices.Clone(c.nodes), 3, 4), c.nodes[7]
		c.startAll()
		for range 30 {
			c.lossPercent = c.random.IntN(3) * 15
			sideCount := 1 + c.random.IntN(3)/2
			for _, honestNode := range honestNodes {
				honestNode.side = c.random.IntN(sideCount)
			}
			if c.random.IntN(2) == 0 {
				c.wipeNode(node)
				node.chain.branch++
				c.startNode(node)
			}
			c.runFor(c.drawDuration(2 * time.Second))
		}
		c.lossPercent = 0
		for _, honestNode := range honestNodes {
			honestNode.side, honestNode.chain.branch = 0, 0
		}
		c.waitForFinality(90 * time.Second)
	}
}
