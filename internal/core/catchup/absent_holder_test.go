package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestAbsentSignerIsAskedForHistoryThatOthersMayHavePruned(t *testing.T) {
	const holder = 1
	d := newPullDriver()
	d.SetAbsentSigners([]protocol.MemberIndex{holder})
	// countRequests returns the number of requests to holder among 20 per peer, none of which gets history.
	countRequests := func(advanceFinalSlot func()) (requestCount int) {
		for range 20 * pullMemberCount {
			d.now = d.now.Add(time.Minute)
			advanceFinalSlot()
			d.PollHistory(d.now)
			for _, envelope := range d.TakeMessages() {
				if _, isForHistory := envelope.Message.(*HistoryRequest); isForHistory && envelope.Recipients[0] == holder {
					requestCount++
				}
			}
		}
		return requestCount
	}
	d.now = d.now.Add(time.Duration(d.Network.Timing.MergeDepthMs) * time.Millisecond)
	require.GreaterOrEqual(t, countRequests(func() {}), 5)
	require.Zero(t, d.peers.getAbsencePenalty(holder))

	advanceFinalSlot := func() { d.SetFinalSlot(d.now, d.Network.GetSlotAt(d.now)) }
	advanceFinalSlot()
	require.Positive(t, d.peers.getAbsencePenalty(holder), "a node that has caught up may not poll again")
	require.Zero(t, countRequests(advanceFinalSlot))
}
