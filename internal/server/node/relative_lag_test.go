package node

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// lagScenario describes a primary (index 0) and its secondary (index 1). All times are in seconds.
type lagScenario struct {
	// getDelaysS returns how late checkpoints reach each node.
	getDelaysS func(timeS float64) [2]float64
	// reportDelaysS is the delay of the reports to each node.
	reportDelaysS [2]float64
	// The stall, or the secondary's fault, starts at 30 s.
	stallDurationS                         float64
	isSecondaryStopped, isSecondaryUnready bool
}

// simulateReadiness returns when each node's lag starts and ends within 90 s, and for how long both lag.
func (s lagScenario) simulateReadiness(checkpointIntervalS float64) (changeTimesS [2][]float64, bothLaggingS float64) {
	var detectors [2]lagDetector
	var reports [2][]ageReport
	stepS := ageReportInterval.Seconds()
	for step := range int(90 / stepS) {
		timeS, now := float64(step)*stepS, time.Unix(0, 0).Add(time.Duration(step)*ageReportInterval)
		for index := range protocol.MemberIndex(2) {
			if sentStep := step - 1 - int(s.reportDelaysS[index]/stepS); sentStep >= 0 && (!s.isSecondaryStopped || timeS < 30) {
				detectors[index].recordReport(now, 1-index, reports[1-index][sentStep])
			}
			checkpointS := timeS
			if s.getDelaysS != nil {
				checkpointS -= s.getDelaysS(timeS)[index]
			}
			if checkpointS > 30 && checkpointS < 30+s.stallDurationS {
				checkpointS = 30
			}
			ageS := timeS - math.Floor(checkpointS/checkpointIntervalS)*checkpointIntervalS
			report := detectors[index].recordOwnAge(now, index, time.Duration(ageS*float64(time.Second)), index == 0 || !s.isSecondaryUnready || timeS < 30)
			if reports[index] = append(reports[index], report); report.isLagging != (len(changeTimesS[index])%2 == 1) {
				changeTimesS[index] = append(changeTimesS[index], timeS)
			}
		}
		if reports[0][step].isLagging && reports[1][step].isLagging {
			bothLaggingS += stepS
		}
	}
	return changeTimesS, bothLaggingS
}

func TestNodeLagsOnlyBehindAnotherNodeThatCanPay(t *testing.T) {
	getGrowingDelaysS := func(timeS float64) [2]float64 { return [2]float64{min(0.4*timeS, 9), 0} }
	getVaryingDelaysS := func(timeS float64) [2]float64 {
		return [2]float64{min(1, timeS/3) * (1.8 + 1.3*math.Sin(timeS*2*math.Pi/14)), 0}
	}
	getTransientDelayS := func(timeS float64) float64 { return max(0, min(0.4*timeS, 14-timeS)) }
	for name, test := range map[string]struct {
		lagScenario
		expectedChangeTimesS [2][]float64
	}{
		"delayed links from other members": {lagScenario{getDelaysS: getGrowingDelaysS}, [2][]float64{{5}}},
		"all links delayed":                {lagScenario{getDelaysS: getGrowingDelaysS, reportDelaysS: [2]float64{3, 0}}, [2][]float64{{5}}},
		"varying delay":                    {lagScenario{getDelaysS: getVaryingDelaysS}, [2][]float64{{3}}},
		"varying delay and slow own link":  {lagScenario{getDelaysS: getVaryingDelaysS, reportDelaysS: [2]float64{2.5, 0}}, [2][]float64{{3}}},
		"only the own link is slow":        {lagScenario: lagScenario{reportDelaysS: [2]float64{2.5, 2.5}}},
		"shared delay":                     {lagScenario: lagScenario{getDelaysS: func(timeS float64) [2]float64 { return [2]float64{timeS / 4, timeS / 4} }}},
		"network stall":                    {lagScenario: lagScenario{stallDurationS: 20}},
		"stall as the secondary stops":     {lagScenario: lagScenario{stallDurationS: 20, isSecondaryStopped: true}},
		"secondary stops":                  {lagScenario{getDelaysS: getGrowingDelaysS, isSecondaryStopped: true}, [2][]float64{{5, 32}}},
		"secondary cannot pay":             {lagScenario{getDelaysS: getGrowingDelaysS, isSecondaryUnready: true}, [2][]float64{{5, 30}}},
		"recovery": {
			lagScenario{getDelaysS: func(timeS float64) [2]float64 { return [2]float64{getTransientDelayS(timeS), 0} }}, [2][]float64{{5, 33}},
		},
		"recovery with a slow own link": {
			lagScenario{getDelaysS: func(timeS float64) [2]float64 { return [2]float64{getTransientDelayS(timeS), 0} }, reportDelaysS: [2]float64{2.5, 0}}, [2][]float64{{4, 33}},
		},
		"one late checkpoint at the secondary during the hold": {
			lagScenario{getDelaysS: func(timeS float64) [2]float64 {
				return [2]float64{getTransientDelayS(timeS), map[bool]float64{true: 1.25}[timeS >= 24 && timeS < 25.25]}
			}}, [2][]float64{{5, 33}},
		},
		"primary lags during the secondary's hold": {
			lagScenario{getDelaysS: func(timeS float64) [2]float64 { return [2]float64{max(0, 0.4*(timeS-15)), getTransientDelayS(timeS)} }}, [2][]float64{{20}, {5, 18}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, checkpointIntervalS := range []float64{0.1, 1, 1.6, 2} {
				changeTimesS, bothLaggingS := test.simulateReadiness(checkpointIntervalS)
				require.Zero(t, bothLaggingS)
				for index, expected := range test.expectedChangeTimesS {
					require.Len(t, changeTimesS[index], len(expected), "node %d, checkpoint interval %g s", index, checkpointIntervalS)
					require.InDeltaSlice(t, expected, changeTimesS[index], 2, "node %d, checkpoint interval %g s", index, checkpointIntervalS)
				}
			}
		})
	}
}

func TestPrimaryStaysReadyIfDelayedReportsMakeBothNodesLagInAStall(t *testing.T) {
	const reportDelayS = 2.5
	changeTimesS, bothLaggingS := lagScenario{stallDurationS: 60, reportDelaysS: [2]float64{reportDelayS, reportDelayS}}.simulateReadiness(0.1)
	require.LessOrEqual(t, bothLaggingS, reportDelayS+ageReportInterval.Seconds())
	require.Len(t, changeTimesS[0], 2)
}

// delayedConnection reads from a pipe that receives the data of Conn after a delay.
type delayedConnection struct {
	net.Conn
	reader *io.PipeReader
}

func newDelayedConnection(conn net.Conn, delayNs *atomic.Int64) net.Conn {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	reader, writer := io.Pipe()
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 1<<16); ; {
			sizeBytes, err := conn.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:sizeBytes]...), time.Now().Add(time.Duration(delayNs.Load()))}
		}
	}()
	go func() {
		defer writer.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueTime))
			_, _ = writer.Write(next.data) // Fails only after Close.
		}
	}()
	return delayedConnection{conn, reader}
}

func (c delayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c delayedConnection) Close() error {
	c.reader.Close()
	return c.Conn.Close()
}

// startClusterWithDelayedPrimary delays the data that testPlainMember's primary receives from other members and from its secondary.
func startClusterWithDelayedPrimary(t *testing.T, memberDelayNs, secondaryDelayNs *atomic.Int64) *testCluster {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	config := c.nodes[testPlainMember].config
	// A signer with a queued frame would dial the restarted node, and its connection would get secondaryDelayNs.
	c.unreachableFromSigners.Store(protocol.MemberIndex(testPlainMember), true)
	config.Hooks.WrapListener = func(listener net.Listener) net.Listener { return delayedListener{listener, secondaryDelayNs} }
	config.Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
		conn, err := c.dialMember(ctx, peer, address)
		if err != nil {
			return nil, err
		}
		if peer == testSecondary {
			return newDelayedConnection(conn, secondaryDelayNs), nil
		}
		return newDelayedConnection(conn, memberDelayNs), nil
	}
	c.nodes[testPlainMember].stopNode()
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	return c
}

type delayedListener struct {
	net.Listener
	delayNs *atomic.Int64
}

func (l delayedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newDelayedConnection(conn, l.delayNs), nil
}

// raiseDelayUntilPrimaryLags raises delayNs gradually to at most 3 s, so that no connection times out.
func (c *testCluster) raiseDelayUntilPrimaryLags(delayNs *atomic.Int64) {
	t, primary := c.t, c.nodes[testPlainMember]
	for deadline := time.Now().Add(3 * testTimeout); ; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "/readyz does not fail at only the primary, with a warning about its lag")
		delayNs.Store(min(delayNs.Load()+int64(25*time.Millisecond), int64(3*time.Second)))
		status, err := primary.GetStatus(t.Context())
		require.NoError(t, err)
		if slices.Contains(status.Warnings, errRelativeLag.Error()) &&
			getReadinessStatus(t, primary) == http.StatusServiceUnavailable && getReadinessStatus(t, c.nodes[testSecondary]) == http.StatusOK {
			return
		}
	}
}

func (c *testCluster) waitUntilPrimaryPassesReadiness(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); getReadinessStatus(c.t, c.nodes[testPlainMember]) != http.StatusOK; time.Sleep(50 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "/readyz still fails after %s", timeout)
	}
}

func TestPrimaryBehindDelayedLinksFailsReadinessUntilTheyRecover(t *testing.T) {
	var delayNs atomic.Int64
	c := startClusterWithDelayedPrimary(t, &delayNs, &delayNs)
	c.raiseDelayUntilPrimaryLags(&delayNs)
	delayNs.Store(0)
	recoveredAt := time.Now()
	c.waitUntilPrimaryPassesReadiness(2 * testTimeout)
	require.Greater(t, time.Since(recoveredAt), lagHoldDuration/2, "a brief recovery of the links would move the clients back")
}

func TestLaggingPrimaryWithAFastOwnLinkFailsReadinessButPays(t *testing.T) {
	var delayNs atomic.Int64
	c := startClusterWithDelayedPrimary(t, &delayNs, new(atomic.Int64))
	c.raiseDelayUntilPrimaryLags(&delayNs)
	results, err := c.nodes[testPlainMember].SubmitTransfers(t.Context(), []client.TransferRequest{newTestTransfer()}, client.Options{Wait: true})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, results[0].Status)
	c.nodes[testSecondary].stopNode()
	c.waitUntilPrimaryPassesReadiness(lagHoldDuration / 2)
}

func TestSlowOwnLinkDoesNotEndTheHoldAfterALag(t *testing.T) {
	var memberDelayNs, secondaryDelayNs atomic.Int64
	c := startClusterWithDelayedPrimary(t, &memberDelayNs, &secondaryDelayNs)
	for secondaryDelayNs.Add(int64(25*time.Millisecond)) < int64(2500*time.Millisecond) {
		time.Sleep(50 * time.Millisecond)
	}
	c.raiseDelayUntilPrimaryLags(&memberDelayNs)
	memberDelayNs.Store(0)
	for deadline := time.Now().Add(lagHoldDuration / 2); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		require.Equal(t, http.StatusServiceUnavailable, getReadinessStatus(t, c.nodes[testPlainMember]))
	}
}
