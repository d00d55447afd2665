package httpserver

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type mockSocket struct{ *net.TCPConn }

func (mockSocket) Close() error  { return nil }
func (mockSocket) SetPaced(bool) {}

func newMockListener() limitedListener {
	return limitedListener{table: newConnectionTable(promauto.With(nil), MaxConnectionCount)}
}

func TestBurstOfConnectionsWithATokenIsNotEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, handlerDelay = 2000, 50 * time.Millisecond
		listener := newMockListener()
		var group sync.WaitGroup
		for range connectionCount {
			group.Go(func() {
				accepted := listener.newConnection(mockSocket{})
				accepted.setActive(true)
				time.Sleep(handlerDelay)
				assert.NoError(t, accepted.BeginRequest(nil))
			})
		}
		group.Wait()
		require.Equal(t, connectionCount, listener.table.busy.Len())
	})
}

func TestActiveConnectionsWithoutATokenDelayANewOneByAtMostTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, startTime := newMockListener(), time.Now()
		for range maxActiveAnonymousCount {
			require.Nil(t, listener.newConnection(mockSocket{}).setActive(true))
		}
		closed := listener.newConnection(mockSocket{})
		time.AfterFunc(time.Millisecond, func() { closed.Close() })
		require.Nil(t, closed.setActive(true))
		require.Equal(t, time.Millisecond, time.Since(startTime), "Close ends the wait")
		for range maxActiveAnonymousCount {
			require.NotNil(t, listener.newConnection(mockSocket{}).setActive(true))
			require.Equal(t, authenticationTimeout, time.Since(startTime))
			require.Equal(t, maxActiveAnonymousCount, listener.table.activeAnonymous.Len())
		}
	})
}
