package signerhealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSummaryOmitsOutdatedFailures(t *testing.T) {
	const finalSlot, quorum = 100, 3
	now, isConnected := time.Now(), true
	tracker := &Tracker{StartTime: now, IsConnected: func(protocol.MemberIndex) bool { return isConnected }}
	passSamples := func(count int) {
		for range count {
			now = now.Add(SampleInterval)
			tracker.RecordSampleTime(now)
			tracker.RecordOwnState(true, finalSlot)
		}
	}
	requireSummary := func(expected string, headSlot protocol.Slot, description string) {
		t.Helper()
		require.Equal(t, expected, fmt.Sprint(tracker.SummarizeSigners(now, []protocol.MemberIndex{0, 1, 2, 3}, quorum, headSlot)), description)
	}
	passSamples(lagSampleCount)
	tracker.RecordReport(now, 1, &Report{FinalSlot: finalSlot})
	requireSummary("{[{1 not_voting}] 0 0}", finalSlot+1, "a quorum remains")
	tracker.RecordReport(now, 2, &Report{IsVoting: true, FinalSlot: finalSlot - 1})
	requireSummary("{[{1 not_voting} {2 lagging}] 0 -1}", finalSlot, "finality stands still")
	requireSummary("{[] 2 0}", finalSlot+1, "finality advances")

	now, isConnected = now.Add(time.Minute), false
	requireSummary("{[] 3 1}", finalSlot, "before the first sample after a pause")
	passSamples(2)
	requireSummary("{[] 3 1}", finalSlot, "after a pause")
	passSamples(int(resumeDuration / SampleInterval))
	requireSummary("{[{1 unreachable} {2 unreachable} {3 unreachable}] 0 -2}", finalSlot, "cut off")
	requireSummary("{[{1 unreachable} {2 unreachable} {3 unreachable}] 0 0}", finalSlot+1, "certificates arrive through other peers")
}
