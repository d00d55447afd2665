package finality

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func expectEqual[T comparable](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func (c *cluster) sumStatistic(getValue func(Statistics) uint64) (sum uint64) {
	for _, node := range c.nodes {
		if node.machine != nil {
			sum += getValue(node.machine.GetStatistics())
		}
	}
	return sum
}

// splitCandidates makes the regular candidates of even and odd members differ in every view.
func (c *cluster) splitCandidates() {
	for _, node := range c.nodes {
		node.chain.branch = byte(node.index % 2)
	}
}

func TestHealthyNetworkNeedsNoRepair(t *testing.T) {
	c := newCluster(t, 1, 60, 25)
	c.startAll()
	c.waitForFinality(2 * time.Second)
	countRepairs := func(s Statistics) uint64 {
		return s.SkippedViewCount + s.TieBreakViewCount + s.RetransmittedVoteCount + s.CertificateRequestCount + s.DoubleVoteCount
	}
	member, signer := c.nodes[59], c.nodes[0]
	repairCount, startSlot := c.sumStatistic(countRepairs), c.highestFinal.Slot
	member.receivedCertificateCount, signer.sentMessageCount = 0, 0
	c.runFor(10 * time.Second)
	expectEqual(t, "repairs", repairCount, c.sumStatistic(countRepairs))
	viewCount := int(c.highestFinal.Slot - startSlot)
	if viewCount < 60 || member.final.Checkpoint.Slot+3 < c.highestFinal.Slot {
		c.fail("finalized %d views; a plain member is at slot %d of %d", viewCount, member.final.Checkpoint.Slot, c.highestFinal.Slot)
	}
	if maxCount := 2 * regionForwarderCount * (viewCount + 2); member.receivedCertificateCount > maxCount {
		t.Fatalf("a plain member received %d certificates, expected at most %d", member.receivedCertificateCount, maxCount)
	}
	if len(signer.log) > 80 || signer.machine.GetStatistics().CompactionCount == 0 {
		t.Fatalf("the vote log has %d records after %d views", len(signer.log), viewCount)
	}
	expectEqual(t, "log records of a plain member", 1, len(member.log))
	expectEqual(t, "heard signers", 25, len(signer.machine.GetStatus().HeardSigners))
}

func TestRegionsWithoutLiveSignersAreServed(t *testing.T) {
	c := newCluster(t, 1, 15, 4) // Region 4 has no signer, and the only one of region 0 stays stopped.
	c.isDropped = func(_, _ protocol.MemberIndex, message protocol.Message) bool {
		return message.GetType() == TypeCertificateRequest
	}
	for _, node := range c.nodes[1:] {
		c.startNode(node)
	}
	for range 5 {
		c.waitForFinality(2 * time.Second)
	}
}

func TestPlainMemberPullsWhatIsNotForwarded(t *testing.T) {
	for _, droppedKinds := range []map[protocol.VoteKind]bool{
		{protocol.VoteFinalize: true},
		{protocol.VoteFinalize: true, protocol.VoteNotarize: true},
	} {
		c := newCluster(t, 1, 5, 4)
		isRequested := false
		c.isDropped = func(from, to protocol.MemberIndex, message protocol.Message) bool {
			if from == 4 && !isRequested {
				isRequested = true
				c.schedule(c.maxDelay, func() { isRequested = false })
			}
			certificates, _ := splitMessage(message)
			return to == 4 && !isRequested && droppedKinds[certificates[0].Kind]
		}
		c.startAll()
		for range 5 {
			c.waitForFinality(3 * time.Second)
		}
	}
}

func TestSignersStartAtDifferentTimes(t *testing.T) {
	c := newCluster(t, 1, 7, 7)
	for _, node := range c.nodes[:4] {
		c.startNode(node)
		c.runFor(time.Minute)
		expectEqual(t, "mode without a quorum", ModeQuerying, node.machine.GetStatus().Mode)
	}
	for _, node := range c.nodes[4:] {
		c.startNode(node)
		c.waitForFinality(2 * time.Second)
		c.runFor(5 * time.Second)
		expectEqual(t, "mode of a late signer", ModeVoting, node.machine.GetStatus().Mode)
	}
}

func TestSignersWithoutTheAnchorBlockSkip(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.startAll()
	c.waitForFinality(2 * time.Second)
	for _, node := range c.nodes[:2] {
		node.chain.isBlocked = true
	}
	c.nodes[3].side = 1
	// The chain of skip certificates becomes longer than one reply, and the last signer misses all of it.
	c.waitUntil("20 skipped views", 3*time.Minute, func() bool { return c.nodes[0].machine.GetStatistics().SkippedViewCount >= 20 })
	c.stopNode(c.nodes[2])
	c.nodes[0].chain.isBlocked, c.nodes[1].chain.isBlocked, c.nodes[3].side = false, false, 0
	c.waitForFinality(30 * time.Second)
}

func TestHourWithoutQuorumHasBoundedCost(t *testing.T) {
	c := newCluster(t, 1, 6, 5)
	c.startAll()
	c.waitForFinality(2 * time.Second)
	c.nodes[0].side, c.nodes[1].side = 1, 1
	c.runFor(10 * time.Second)
	signer := c.nodes[2]
	signer.sentMessageCount = 0
	recordCount, status := len(signer.log), signer.machine.GetStatus()
	c.runFor(time.Hour)
	if messagesPerSecond := signer.sentMessageCount / 3600; messagesPerSecond > 10 {
		t.Fatalf("a signer sent %d messages per second, expected at most 10", messagesPerSecond)
	}
	expectEqual(t, "log records", recordCount, len(signer.log))
	expectEqual(t, "view", status.View, signer.machine.GetStatus().View)
	expectEqual(t, "delay bound", status.DelayBound, signer.machine.GetStatus().DelayBound)
	expectEqual(t, "heard signers", 3, len(signer.machine.GetStatus().HeardSigners))
	c.nodes[0].side, c.nodes[1].side = 0, 0
	c.waitForFinality(3 * time.Second)
}

func TestDelayBoundRisesOnASlowNetworkAndRecovers(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.maxDelay = 2500 * time.Millisecond // PeerView keeps reporting 300 ms round trips.
	c.startAll()
	c.waitForFinality(2 * time.Minute)
	if delayBound := c.nodes[0].machine.GetStatus().DelayBound; delayBound <= minDelayBound {
		t.Fatalf("the delay bound is %s, expected a raise", delayBound)
	}
	c.maxDelay = 150 * time.Millisecond
	c.runFor(40 * time.Second)
	expectEqual(t, "delay bound", minDelayBound, c.nodes[0].machine.GetStatus().DelayBound)
}

// A skip after a quorum of disagreeing votes, or after a third of skip votes, would fail every view.
func TestInvalidVotesTriggerNoSkip(t *testing.T) {
	c := newCluster(t, 1, 10, 10)
	c.addAdversary(0, 1, 2).castsInvalidVotes = true
	c.startAll()
	c.runFor(20 * time.Second)
	expectEqual(t, "skip votes", 0, c.sumStatistic(func(s Statistics) uint64 { return s.EarlySkipCount + s.TimeoutCount }))
	c.waitForFinality(time.Second)
}

// A local trigger for tie-break views would switch the signer whose view of finality lags.
func TestOneLaggingSignerStartsNoTieBreakView(t *testing.T) {
	c := newCluster(t, 1, 7, 7)
	c.isDropped = func(_, to protocol.MemberIndex, message protocol.Message) bool {
		certificates, votes := splitMessage(message)
		return to == 0 && (len(votes) > 0 || (len(certificates) > 0 && certificates[0].Kind == protocol.VoteFinalize))
	}
	c.startAll()
	c.runFor(20 * time.Second)
	_, hasRequested := c.syncedVotes[0][voteKey{protocol.VoteTieBreak, protocol.View{Number: tieBreakWindowViewCount}}]
	expectEqual(t, "the lagging signer cast tie_break", true, hasRequested)
	expectEqual(t, "tie-break views", 0, c.sumStatistic(func(s Statistics) uint64 { return s.TieBreakViewCount }))
}

func TestTieBreakViewsEndAPermanentSplit(t *testing.T) {
	c := newCluster(t, 1, 7, 7)
	c.splitCandidates()
	c.startAll()
	c.waitForFinality(4 * time.Second)
	for c.nodes[0].machine.view < 2*tieBreakWindowViewCount+30 { // Each window ends with a new split.
		c.waitForFinality(4 * time.Second)
	}
}

// With nominations only in the view after a skipped one, a late notarization made signers disagree
// about the rule of every view.
func TestLateNotarizationsDoNotStallFinality(t *testing.T) {
	c := newCluster(t, 1, 10, 10)
	byzantineMembers := c.addAdversary(0, 1, 2)
	byzantineMembers.releasesLateNotarizations, byzantineMembers.splitsNominations = true, true
	c.splitCandidates()
	c.startAll()
	for c.elapsed < 2*time.Minute {
		c.waitForFinality(8 * time.Second)
	}
	if byzantineMembers.lateNotarizationCount == 0 {
		t.Fatal("the adversary released no notarization")
	}
}

// Without demotion, a third of the tie-break views would keep failing.
func TestSplittingNominatorsAreDemoted(t *testing.T) {
	c := newCluster(t, 1, 10, 10)
	c.addAdversary(0, 1, 2).splitsNominations = true
	c.splitCandidates()
	c.startAll()
	machine := c.nodes[5].machine
	c.waitUntil("3 demotions", time.Minute, func() bool { return len(machine.GetStatus().DemotedSigners) == 3 })
	for _, member := range machine.GetStatus().DemotedSigners {
		expectEqual(t, "a demoted signer is Byzantine", true, c.nodes[member].isByzantine)
	}
	skippedCount := machine.GetStatistics().SkippedViewCount
	c.waitUntil("the end of the window", tieBreakWindowViewCount*2*time.Minute/256, func() bool { return machine.view >= tieBreakWindowViewCount-2 })
	expectEqual(t, "skipped views", skippedCount, machine.GetStatistics().SkippedViewCount)
}

func TestEpochsReplaceTheWholeCommittee(t *testing.T) {
	c := newCluster(t, 1, 9, 4)
	c.addEpoch(5, 4, 4)
	c.addEpoch(10, 0, 7)
	c.startAll()
	c.waitUntil("slot 7", 5*time.Second, func() bool { return c.highestFinal.Slot >= 7 })
	expectEqual(t, "mode of a former signer", ModeObserving, c.nodes[0].machine.GetStatus().Mode)
	expectEqual(t, "mode of a new signer", ModeVoting, c.nodes[4].machine.GetStatus().Mode)
	c.waitUntil("slot 12", 5*time.Second, func() bool { return c.highestFinal.Slot >= 12 })
	c.waitForFinality(time.Second)
	expectEqual(t, "epoch of a plain member", 2, c.nodes[8].final.View.Epoch)
	expectEqual(t, "mode of a returning signer", ModeVoting, c.nodes[0].machine.GetStatus().Mode)
}
