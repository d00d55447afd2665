package finality

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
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
	if slotCount := int(10_000 / c.genesis.Timing.SlotMs); viewCount < slotCount-1 || member.final.Checkpoint.Slot+3 < c.highestFinal.Slot {
		c.fail("finalized %d views; a plain member is at slot %d of %d", viewCount, member.final.Checkpoint.Slot, c.highestFinal.Slot)
	}
	if maxCount := 2 * (viewCount + 2); member.receivedCertificateCount > maxCount {
		t.Fatalf("a plain member received %d certificates, expected at most %d", member.receivedCertificateCount, maxCount)
	}
	if len(signer.log) > 80 || signer.machine.GetStatistics().CompactionCount == 0 {
		t.Fatalf("the vote log has %d records after %d views", len(signer.log), viewCount)
	}
	expectEqual(t, "log records of a plain member", 1, len(member.log))
	expectEqual(t, "heard signers", 25, len(signer.machine.GetStatus().HeardSigners))
}

func TestRegionsWithoutLiveSignersAreServed(t *testing.T) {
	// Region 4 has no signer, and the only one of region 0 stays stopped. Every member is a holder.
	c := newClusterFromGenesis(t, 1, protocoltest.NewFixture(15, 15, 4).Genesis)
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
	// Without any certificate, a node waits for a view's timeout and protocol.IdleInterval, which are 3.6 s, and then for the response.
	for _, test := range []struct {
		omittedKinds []protocol.VoteKind
		timeout      time.Duration
	}{
		{[]protocol.VoteKind{protocol.VoteFinalize}, 2 * time.Second},
		{[]protocol.VoteKind{protocol.VoteFinalize, protocol.VoteNotarize}, 4 * time.Second},
	} {
		for seed := range uint64(10) {
			c := newCluster(t, seed, 5, 4)
			c.omittedKinds = test.omittedKinds
			c.startAll()
			for range 5 {
				c.waitForFinality(test.timeout)
			}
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

func TestFinalityResumesOnceSignersHaveTheAnchorBlock(t *testing.T) {
	c := newCluster(t, 1, 4, 4)
	c.startAll()
	c.waitForFinality(2 * time.Second)
	for _, node := range c.nodes[:2] {
		node.chain.isBlocked = true
	}
	c.nodes[3].side = 1
	c.runFor(3 * time.Minute)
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
	c.splitCandidates()
	c.startAll()
	c.waitForFinality(2 * time.Minute)
	if delayBound := c.nodes[0].machine.GetStatus().DelayBound; delayBound <= minDelayBound {
		t.Fatalf("the delay bound is %s, expected a raise", delayBound)
	}
	c.maxDelay = 150 * time.Millisecond
	for _, node := range c.nodes {
		node.chain.branch = 0
	}
	c.runFor(40 * time.Second)
	expectEqual(t, "delay bound", minDelayBound, c.nodes[0].machine.GetStatus().DelayBound)
}

func TestNominatorsEndAPermanentSplit(t *testing.T) {
	for _, byzantineIndexes := range [][]int{nil, {0, 1, 2}} {
		c := newCluster(t, 1, 10, 10)
		c.addAdversary(byzantineIndexes...).splitsNominations = true
		c.splitCandidates()
		c.startAll()
		for c.elapsed < 2*time.Minute {
			c.waitForFinality(12 * time.Second)
		}
	}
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
