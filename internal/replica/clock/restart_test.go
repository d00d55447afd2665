package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

func (n *testNode) restartProcess() { n.Clock = clock.New(n) }

func TestRollingRestartDoesNotConfirmAStepOfTheWallClocks(t *testing.T) {
	c := newCluster(t, 7, make([]time.Duration, 7)...)
	c.runFor(time.Second)
	setWallOffsets(c.nodes, time.Hour)
	for _, node := range c.nodes {
		node.restartProcess()
		c.runFor(2 * time.Second)
	}
	c.assertNodes(c.nodes, 3*time.Second, 1) // The step slews the time.
}

func TestRestartOfOverAThirdAtOnceEndsALagOfTheTime(t *testing.T) {
	const lag = -time.Hour
	c := newCluster(t, 4, lag, lag, lag, lag)
	c.elapsed = 2 * time.Hour // After genesis, also with the lag.
	c.runFor(time.Second)
	setWallOffsets(c.nodes, 0)
	c.nodes[0].restartProcess()
	c.nodes[1].restartProcess()
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		require.Less(t, node.getError().Abs(), time.Second)
	}
}

func TestTimeThatIsAheadAtUpToAThirdOfTheSignersIsNotCorroborated(t *testing.T) {
	c := newCluster(t, 7, time.Hour, time.Hour, 0, 0, 0, 0, 0)
	c.editSamples = func(samples []clock.Sample) []clock.Sample { return samples[:5] } // No quorum can correct the first two.
	c.runFor(10 * time.Second)
	for index, node := range c.nodes[:5] {
		require.Equal(t, index >= 2, node.IsCorroborated(), "member %d", index)
	}
	c.editSamples = nil
	c.runFor(time.Second)
	require.True(t, c.nodes[0].IsCorroborated())
	c.assertNodes(c.nodes[:2], time.Second, 1)
}

func TestSignersThatStartedInAPartitionDoNotFollowALaterForwardStep(t *testing.T) {
	c := newCluster(t, 4, 0, 0, 0, 0)
	c.runFor(time.Second)
	c.certifiedSlot = c.network.GetSlotAt(c.getTrueTime())
	c.editSamples = func(samples []clock.Sample) []clock.Sample { return samples[:2] }
	c.nodes[0].restartProcess()
	c.nodes[1].restartProcess()
	c.runFor(12 * time.Second)
	setWallOffsets(c.nodes[:3], time.Hour)
	c.runFor(6 * time.Second)
	c.editSamples = nil
	c.runFor(10 * time.Second)
	c.assertNodes(c.nodes, 2*time.Second, 0)
}

func TestSignerStepsBackOnlyIfItsQuorumHasNoOtherCommonTime(t *testing.T) {
	const lag = 40 * time.Second
	for name, test := range map[string]struct {
		runningCount, expectedStepCount int
		expectedError                   time.Duration
	}{
		"the late signers complete its quorum": {3, 1, -lag},
		"another signer has its time":          {4, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 0, 0, 0, 0)
			c.runFor(time.Second)
			c.certifiedSlot = c.network.GetSlotAt(c.getTrueTime())
			c.editSamples = func([]clock.Sample) []clock.Sample { return nil }
			c.runFor(lag + 5*time.Second)
			setWallOffsets(c.nodes[:2], -lag)
			for _, node := range c.nodes {
				node.restartProcess()
			}
			c.runFor(5 * time.Second)
			setWallOffsets(c.nodes[:2], 0)
			c.nodes = c.nodes[:test.runningCount]
			c.editSamples = nil
			c.runFor(6 * time.Second)
			require.Equal(t, test.expectedStepCount, c.nodes[2].stepCount)
			require.InDelta(t, test.expectedError, c.nodes[2].getError(), float64(time.Second))
			for index, node := range c.nodes {
				require.InDelta(t, test.expectedError, node.getError(), float64(time.Second), "member %d", index)
				require.True(t, node.IsCorroborated(), "member %d", index)
			}
		})
	}
}
