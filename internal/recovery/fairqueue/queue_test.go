package fairqueue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestCostlyPeersDelayAnotherByOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const costlyCount, honest, cost = 100, protocol.MemberIndex(100), time.Second
		queue, served := New[protocol.MemberIndex](2), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		defer func() {
			cancel()
			time.Sleep(cost)
		}()
		for peer := range protocol.MemberIndex(costlyCount) {
			require.Equal(t, []bool{true, true, false}, []bool{queue.AddRequest(peer, peer), queue.AddRequest(peer, peer), queue.AddRequest(peer, peer)})
		}
		go func() {
			_ = queue.ServeRequests(ctx, func(peer protocol.MemberIndex) error {
				if peer == honest {
					served <- struct{}{}
				} else {
					time.Sleep(cost)
					queue.AddRequest(peer, peer)
				}
				return nil
			})
		}()
		time.Sleep(costlyCount*cost + cost/2)
		for range 50 {
			startTime := time.Now()
			require.True(t, queue.AddRequest(honest, honest))
			<-served
			require.LessOrEqual(t, time.Since(startTime), cost)
		}
	})
}
