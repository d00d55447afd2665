package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// connectedBelow reaches the members below its value.
type connectedBelow protocol.MemberIndex

func (end connectedBelow) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, member < protocol.MemberIndex(end)
}

// With 100 signers, 33 of the 50 producers can be Byzantine.
func TestReportsNeedMoreProducersThanSignersCanBeFaulty(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(100, 50, 100).Genesis)
	for name, testCase := range map[string]struct {
		reporterCount, runningCount, connectedCount protocol.MemberIndex
		isBelieved                                  bool
	}{
		"all liars":                       {33, 50, 50, false},
		"one honest producer too":         {34, 50, 50, true},
		"a majority beside 8 crashes":     {26, 42, 42, true},
		"liars that close their sessions": {33, 50, 10, false},
	} {
		now := network.GetSlotTime(100)
		router := &Router{
			config: RouterConfig{Network: network, Self: 99, Peers: connectedBelow(testCase.connectedCount)}, epoch: network.GetCurrentEpoch(), history: newProducerHistory(network, now),
		}
		for offset := range testCase.runningCount {
			producer := testCase.runningCount - 1 - offset // The reporters come last.
			header := &protocol.Header{Producer: producer, Slot: 100}
			arrivalTime := now
			if producer < testCase.reporterCount {
				header.QueueDelayMs, arrivalTime = SaturatedQueueDelayMs, now.Add(3*time.Second)
			}
			router.load.recordBlock(network, &protocol.Block{Header: header}, getBlockLimits(network), 0)
			router.history.recordBlock(arrivalTime, header, 0)
		}
		for producer := range testCase.reporterCount {
			router.HandleQuotaNotice(now, QuotaNotice{producer, QuotaMessage{Delay: time.Hour}})
		}
		require.Equal(t, testCase.isBelieved, router.getReportedDelay() > 0, "%s: queue delay", name)
		require.Equal(t, testCase.isBelieved, router.getCredibleDelay() > 0, "%s: full links", name)
		require.Equal(t, testCase.isBelieved, router.allowance.OverQuotaUntil.After(now), "%s: quota", name)
		require.Equal(t, testCase.reporterCount > 33, router.history.blockTimeout == maxBlockTimeout, "%s: block timeout", name)
	}
}

func TestQuotaNoticesOfMostConnectedProducersCauseRefusals(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(100, 50, 100).Genesis)
	for reporterCount, isOverQuota := range map[protocol.MemberIndex]bool{16: false, 17: true} {
		now := network.GetSlotTime(100)
		router := &Router{config: RouterConfig{Network: network, Self: 99, Peers: connectedBelow(25)}, epoch: network.GetCurrentEpoch(), history: newProducerHistory(network, now)}
		for producer := range reporterCount {
			router.HandleQuotaNotice(now, QuotaNotice{producer, QuotaMessage{Delay: time.Hour}})
		}
		require.Equal(t, isOverQuota, router.allowance.OverQuotaUntil.After(now), "%d notices, with 25 of 50 producers down", reporterCount)
	}
}
