package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestFloodOfRequestsNeitherDisplacesNorDelaysThoseOfAnotherPeer(t *testing.T) {
	const honestCount = 3
	for _, floodingCount := range []protocol.MemberIndex{1, 33, 100} {
		queue, honestPeer := newRequestQueue(), floodingCount
		sendFlood := func() {
			for index := range protocol.MemberIndex(2 * requestQueueLength) {
				queue.addRequest(peerRequest{index % floodingCount, &catchup.HistoryRequest{}})
			}
		}
		for slot := range protocol.Slot(honestCount) {
			sendFlood()
			require.True(t, queue.addRequest(peerRequest{honestPeer, &catchup.HistoryRequest{AfterSlot: slot}}))
		}
		sendFlood()

		var servedSlots []protocol.Slot
		for index := range requestQueueLength {
			request, isFound := queue.takeRequest()
			require.True(t, isFound)
			if request.from == honestPeer {
				servedSlots = append(servedSlots, request.message.(*catchup.HistoryRequest).AfterSlot)
				require.Less(t, index, len(servedSlots)*int(floodingCount+1))
			}
		}
		require.Equal(t, []protocol.Slot{0, 1, 2}, servedSlots, "%d flooding peers", floodingCount)
		_, isFound := queue.takeRequest()
		require.False(t, isFound)
	}
}

func TestWaitForRequestEndsWithARequestOrItsContext(t *testing.T) {
	queue := newRequestQueue()
	ctx, cancel := context.WithCancel(t.Context())
	go queue.addRequest(peerRequest{7, &catchup.HistoryRequest{}})
	request, isFound := queue.waitForRequest(ctx)
	require.True(t, isFound)
	require.EqualValues(t, 7, request.from)
	go cancel()
	_, isFound = queue.waitForRequest(ctx)
	require.False(t, isFound)
}
