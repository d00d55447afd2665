package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// The history lane connects on demand, as every lane does after a restart or a partition.
func TestIdleUnauthenticatedConnectionsDoNotDelayPeers(t *testing.T) {
	const idleConnectionCount = maxInboundHandshakeCount + 8
	cluster := newTestCluster(t, 4, 4, 4)
	sender, receiver := cluster.startNode(0), cluster.startNode(1)
	for range idleConnectionCount {
		for _, node := range []*testNode{sender, receiver} {
			conn, err := net.Dial("tcp", node.listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
		}
	}
	startTime, maxDelay := time.Now(), cluster.timing.handshakeTimeout/3
	sender.sendPayload(LaneHistory, 1, []byte("history"))
	receiver.expectMessage(t, 0, "history")
	if delay := time.Since(startTime); delay > maxDelay {
		t.Errorf("the message arrived after %s, expected at most %s", delay.Round(time.Millisecond), maxDelay)
	}
}

func TestOneHostCannotEvictAnothersHandshake(t *testing.T) {
	set, evictedCount := newHandshakeSet(4), 0
	set.addHandshake(&pendingHandshake{netip.MustParseAddr("127.0.0.1"), func() { t.Error("the only handshake of a host was evicted") }})
	for range 10 {
		set.addHandshake(&pendingHandshake{netip.MustParseAddr("127.0.0.2"), func() { evictedCount++ }})
	}
	if evictedCount != 7 {
		t.Errorf("%d handshakes were evicted, expected 7", evictedCount)
	}
}
