package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The router finds the send windows by this type assertion.
var _ protocol.SendWindowView = (*Transport)(nil)

// The sockets are real. Only their round trips are replaced, since those of loopback are below minManagedRoundTrip.
func TestConnectionOnALongPathReturnsToBBRStartup(t *testing.T) {
	cluster := newTestCluster(t, 2, 2, 2)
	// The accepting side has an unwrapped socket.
	sender, receiver := cluster.startNode(0, disableDial), cluster.startNode(1)
	waitUntilConnected(t, sender, receiver, 2)
	p := sender.membership.Load().findPeer(1)
	readState := func() tcpState {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		require.NotNil(t, p.links[LaneBlock].active)
		state, isKnown := readTCPState(p.links[LaneBlock].active.socket.Conn)
		require.True(t, isKnown)
		return state
	}
	if !readState().usesBBR {
		t.Skip("the kernel does not offer BBR")
	}
	payload := make([]byte, 8<<20)
	waitUntil(t, "BBR has left its startup", func() bool {
		sender.sendPayload(LaneBlock, 1, payload)
		receiver.receiveMessage(t)
		return !readState().isInStartup
	})
	require.Zero(t, sender.GetSendWindow(1), "the window of a short path does not limit a batch")

	p.mutex.Lock()
	p.readTCPState = func(conn net.Conn) (tcpState, bool) {
		state, isKnown := readTCPState(conn)
		state.roundTrip, state.minRoundTrip, state.retransmittedCount = 600*time.Millisecond, 600*time.Millisecond, 0
		return state, isKnown
	}
	p.mutex.Unlock()
	waitUntil(t, "BBR is in its startup, and the window is known", func() bool {
		sender.sendPayload(LaneBlock, 1, []byte("small"))
		receiver.expectMessage(t, 0, "small")
		state := readState()
		return state.usesBBR && state.isInStartup && sender.GetSendWindow(1) > 0
	})
}
