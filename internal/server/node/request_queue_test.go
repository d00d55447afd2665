package node

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestFloodOfRequestsNeitherDisplacesNorDelaysThoseOfAnotherPeer(t *testing.T) {
	const floodingCount, honestPeer = 33, 33
	droppedMessages := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "dropped_messages_total"}, []string{"reason"})
	d := driver{node: &node{requests: newRequestQueues(), metrics: &metrics{droppedMessages: droppedMessages}}}
	for index := range protocol.MemberIndex(floodingCount * (requestQueueLength + 1)) {
		d.EnqueueRequest(index%floodingCount, &catchup.HistoryRequest{})
	}
	d.EnqueueRequest(honestPeer, &catchup.HistoryRequest{})

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var servedPeers []protocol.MemberIndex
	require.NoError(t, d.requests.history.ServeRequests(ctx, func(request peerRequest) error {
		if servedPeers = append(servedPeers, request.from); len(servedPeers) > floodingCount {
			cancel()
		}
		return nil
	}))
	require.Contains(t, servedPeers, protocol.MemberIndex(honestPeer))
}
