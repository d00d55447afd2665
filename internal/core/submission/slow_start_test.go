package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	coldWindowBytes = 32 << 10
	longRoundTrip   = 600 * time.Millisecond
)

// windowedPeers has the same send window to every producer.
type windowedPeers struct {
	*harness
	windowBytes int
}

func (p *windowedPeers) GetSendWindow(protocol.MemberIndex) int { return p.windowBytes }

func newWindowedHarness(windowBytes int) *windowedPeers {
	peers := &windowedPeers{newHarness(), windowBytes}
	peers.minRoundTripTime, peers.router.config.Peers = longRoundTrip, peers
	return peers
}

func TestFileStartsWithMessagesThatFitTheSendWindows(t *testing.T) {
	h := newWindowedHarness(coldWindowBytes)
	getLargestMessage := func() (sizeBytes int) {
		h.runFor(time.Millisecond)
		for _, sent := range h.router.dispatches {
			sizeBytes = max(sizeBytes, sent.usage.SizeBytes)
		}
		return sizeBytes
	}
	h.submitTransfers(5000, 2000)
	require.InDelta(t, 5*coldWindowBytes/2, getLargestMessage(), coldWindowBytes/2, "two round trips carry three windows")
	h.windowBytes = 1 << 20
	require.Greater(t, getLargestMessage(), 512<<10)
	require.Zero(t, requireDrained(t, h.harness).ResentBytes)
}

func TestFileDrainsThroughWindowsThatNeverGrow(t *testing.T) {
	h := newWindowedHarness(1448)
	h.submitTransfers(500, 2000)
	require.Zero(t, requireDrained(t, h.harness).ResentBytes)
}

func TestSendDeadlineAllowsForTheSlowStart(t *testing.T) {
	getLeadTime := func(windowBytes int) time.Duration {
		h := newWindowedHarness(windowBytes)
		found, isFound := h.router.findRoute(h.now, usage{SizeBytes: 7 * coldWindowBytes}, h.router.getRoom(), 0, nil, false, false)
		require.True(t, isFound)
		return h.router.history.getStartTime(found.slot).Sub(found.sendDeadline)
	}
	require.Less(t, getLeadTime(1<<20), longRoundTrip)
	require.Greater(t, getLeadTime(coldWindowBytes), 5*longRoundTrip/2)
	require.Equal(t, maxSlowStartTime, getLeadTime(1448), "a collapsed window under packet loss")
}

func TestBatchInALargeBlockIsNotBypassedDuringTheSlowStart(t *testing.T) {
	measureResendDelay := func(windowBytes int) time.Duration {
		h := newWindowedHarness(1 << 20)
		for producer := range protocol.MemberIndex(50) {
			h.faults[producer] = faultPrivate
		}
		h.submitTransfers(200, 2000)
		for len(h.router.inclusions) == 0 {
			if h.runFor(10 * time.Millisecond); h.router.GetStatistics().SentBytes > 0 {
				h.windowBytes = windowBytes
			}
		}
		includedAt := h.now
		for h.router.GetStatistics().BypassedBatchCount == 0 {
			require.Less(t, h.now.Sub(includedAt), 8*time.Second)
			h.runFor(10 * time.Millisecond)
		}
		return h.now.Sub(includedAt)
	}
	require.GreaterOrEqual(t, measureResendDelay(coldWindowBytes)-measureResendDelay(1<<20), 3*longRoundTrip)
}
