package clock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

const year = 365 * 24 * time.Hour

type testNode struct {
	*clock.Clock
	cluster    *testCluster
	wallOffset time.Duration
	stepCount  int
}

func (n *testNode) GetWallTime() time.Time        { return n.cluster.getTrueTime().Add(n.wallOffset) }
func (n *testNode) GetElapsedTime() time.Duration { return n.cluster.elapsed }
func (n *testNode) getError() time.Duration       { return n.GetTime().Sub(n.cluster.getTrueTime()) }

type testCluster struct {
	t       *testing.T
	network *protocol.Network
	nodes   []*testNode
	elapsed time.Duration
	// certifiedSlot is that of the last checkpoint.
	certifiedSlot protocol.Slot
	// editSamples, if set, changes what a member measures.
	editSamples func([]clock.Sample) []clock.Sample
}

// newCluster starts one node per wall clock offset. The first signerCount are signers.
func newCluster(t *testing.T, signerCount int, wallOffsets ...time.Duration) *testCluster {
	c := &testCluster{t: t, network: protocol.NewNetwork(protocoltest.NewFixture(len(wallOffsets), 4, signerCount).Genesis)}
	for _, offset := range wallOffsets {
		node := &testNode{cluster: c, wallOffset: offset}
		node.Clock = clock.New(node)
		c.nodes = append(c.nodes, node)
	}
	return c
}

func (c *testCluster) getTrueTime() time.Time { return c.network.StartTime.Add(c.elapsed) }

// runFor also requires that each node's time advances at nearly the elapsed time's rate between steps.
func (c *testCluster) runFor(duration time.Duration) {
	previousTimes := make([]time.Time, len(c.nodes))
	for end := c.elapsed + duration; c.elapsed < end; c.elapsed += clock.UpdateInterval {
		for index, node := range c.nodes {
			var samples []clock.Sample
			for peerIndex, peer := range c.nodes {
				samples = append(samples, clock.Sample{Member: protocol.MemberIndex(peerIndex), Offset: peer.GetReportedTime().Sub(node.GetReferenceTime())})
			}
			if c.editSamples != nil {
				samples = c.editSamples(samples)
			}
			err := node.Synchronize(c.network, protocol.MemberIndex(index), c.certifiedSlot, samples)
			advance := node.GetTime().Sub(previousTimes[index])
			if !previousTimes[index].IsZero() && (advance-clock.UpdateInterval).Abs() > clock.UpdateInterval/20 {
				c.t.Fatalf("the time of member %d advanced by %s in %s", index, advance, clock.UpdateInterval)
			}
			if err != nil {
				node.stepCount++
				node.StartRun(c.network, c.certifiedSlot)
			}
			previousTimes[index] = node.GetTime()
		}
	}
}

func (c *testCluster) assertNodes(nodes []*testNode, maxError time.Duration, expectedStepCount int) {
	c.t.Helper()
	for index, node := range nodes {
		if node.getError().Abs() > maxError || node.stepCount != expectedStepCount {
			c.t.Errorf("node %d has the error %s after %d steps, expected at most %s after %d", index, node.getError(), node.stepCount, maxError, expectedStepCount)
		}
	}
}

func setWallOffsets(nodes []*testNode, offset time.Duration) {
	for _, node := range nodes {
		node.wallOffset = offset
	}
}

func TestSmallOffsetsConvergeOnTheSignersMedian(t *testing.T) {
	const ms = time.Millisecond
	c := newCluster(t, 7, -800*ms, -50*ms, -20*ms, 0, 10*ms, 50*ms, 800*ms, 700*ms, 700*ms)
	c.runFor(20 * time.Second)
	c.assertNodes(c.nodes, 0, 0)
}

func TestStepOfEveryWallClockOnlySlewsTheTime(t *testing.T) {
	for _, offset := range []time.Duration{year, -year} {
		c := newCluster(t, 4, 0, 0, 0, 0, 0)
		c.runFor(time.Second)
		setWallOffsets(c.nodes, offset)
		c.runFor(time.Minute)
		c.assertNodes(c.nodes, 3*time.Second, 0)
		if actual := c.nodes[0].GetWallClockOffset(); (actual + offset).Abs() > 4*time.Second {
			t.Errorf("reported wall clock offset %s, expected about %s", actual, -offset)
		}
		if node := c.nodes[0]; node.GetEarliestTime().After(node.GetWallTime()) || node.GetEarliestTime().After(node.GetTime()) {
			t.Errorf("the earliest time %s is after one of the clocks", node.GetEarliestTime())
		}
		setWallOffsets(c.nodes, 0)
		c.runFor(time.Minute + time.Second)
		c.assertNodes(c.nodes, 0, 0)
	}
}

func TestByzantineThirdAndPlainMembersShiftNoHonestNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newCluster(t, 7, make([]time.Duration, 20)...)
	c.runFor(time.Second)
	c.editSamples = func(samples []clock.Sample) []clock.Sample {
		offset := []time.Duration{year, -year, 900 * time.Millisecond}[c.elapsed/time.Minute%3]
		for index := range samples {
			if index >= 5 {
				samples[index].Offset += offset
			}
		}
		return samples[random.IntN(6):] // Any number of the honest signers is unreachable.
	}
	for range 180 {
		c.runFor(time.Second)
		c.assertNodes(c.nodes[:5], 250*time.Millisecond, 0)
		c.assertNodes(c.nodes[7:], 250*time.Millisecond, 0)
	}
}

func TestWrongStartNeedsAQuorumOrTheRepairedWallClock(t *testing.T) {
	c := newCluster(t, 7, year, year, year, year, 0, 0, 0)
	c.runFor(time.Minute)
	c.assertNodes(c.nodes[4:], 250*time.Millisecond, 0)
	setWallOffsets(c.nodes, 0)
	c.runFor(10 * time.Second)
	c.assertNodes(c.nodes[:4], 0, 1)

	c = newCluster(t, 4, year, 0, 0, 0)
	c.runFor(time.Second)
	c.editSamples = func([]clock.Sample) []clock.Sample { return nil }
	c.runFor(time.Minute)
	c.assertNodes(c.nodes[:1], 0, 1)
}

func TestSamplesWithinTheirErrorBoundCauseNoStep(t *testing.T) {
	for _, sampleError := range []time.Duration{950 * time.Millisecond, -950 * time.Millisecond} {
		c := newCluster(t, 4, 0, sampleError/5, sampleError/5, sampleError/5)
		c.editSamples = func(samples []clock.Sample) []clock.Sample {
			for index := range samples {
				samples[index].Offset, samples[index].MaxError = samples[index].Offset+sampleError, sampleError.Abs()
			}
			return samples
		}
		c.runFor(2 * time.Second)
		c.assertNodes(c.nodes, 300*time.Millisecond, 0)
	}
}

// Of 10 signers, the plain member stays connected to 2. It measures further ones only if its clock asks for them.
func TestPlainMemberAsksForSamplesUntilItsTimeIsConfirmed(t *testing.T) {
	const signerCount = 10
	for name, startOffset := range map[string]time.Duration{"a wrong start": 10 * time.Minute, "a later step": 0} {
		c, measuredCount := newCluster(t, signerCount, append(make([]time.Duration, signerCount), startOffset)...), 2
		member := c.nodes[signerCount]
		c.editSamples = func(samples []clock.Sample) []clock.Sample { return samples[:measuredCount] }
		for range 4 {
			c.runFor(time.Second)
			measuredCount += member.GetMissingSampleCount()
		}
		if measuredCount != 4 {
			t.Errorf("%s: %d signers are measured, expected 4", name, measuredCount)
		}
		measuredCount, member.wallOffset = 2, 10*time.Minute
		c.runFor(10 * time.Second)
		if member.getError().Abs() > 250*time.Millisecond || member.GetMissingSampleCount() > 0 {
			t.Errorf("%s: the error is %s with %d missing samples, expected neither", name, member.getError(), member.GetMissingSampleCount())
		}
	}
}

// A node is not ready without a measured offset, so one that reaches no signer needs the time of a producer.
func TestProducersGiveTheSignerOffsetButCorrectNoClock(t *testing.T) {
	const signerCount, producerIndex, plainMemberIndex = 2, 3, 4
	for peerIndex, expectedOffset := range map[int]time.Duration{producerIndex: time.Hour, plainMemberIndex: 0} {
		c := newCluster(t, signerCount, 0, 0, 0, 0, 0, -time.Hour)
		c.editSamples = func(samples []clock.Sample) []clock.Sample { return samples[peerIndex : peerIndex+1] }
		c.runFor(time.Second)
		member := c.nodes[len(c.nodes)-1]
		if offset, isMeasured := member.GetSignerOffset(); offset != expectedOffset || isMeasured != (peerIndex == producerIndex) {
			t.Errorf("with a sample of member %d, the offset is %s and isMeasured is %t, expected %s", peerIndex, offset, isMeasured, expectedOffset)
		}
		if member.stepCount != 0 {
			t.Errorf("with a sample of member %d, the time made %d steps, expected 0", peerIndex, member.stepCount)
		}
	}
}
