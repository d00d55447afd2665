package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// blockedHandler counts the frames that wait in it.
type blockedHandler struct {
	frameCount atomic.Int64
	released   chan struct{}
	release    func()
}

func newBlockedHandler() *blockedHandler {
	h := &blockedHandler{released: make(chan struct{})}
	h.release = sync.OnceFunc(func() { close(h.released) })
	return h
}

func (h *blockedHandler) handleFrame(protocol.MessageType, []byte) error {
	h.frameCount.Add(1)
	<-h.released
	return nil
}

func (h *blockedHandler) adjustConfig(config *Config) {
	config.Handle = func(_ protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
		return h.handleFrame(messageType, payload)
	}
}

// waitForConnection returns the active connection of the block lane to member, once that is not previous.
func (n *testNode) waitForConnection(t *testing.T, member protocol.MemberIndex, previous *connection) (active *connection) {
	p := n.membership.Load().findPeer(member)
	waitUntil(t, "the block lane has a new connection", func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		active = p.links[LaneBlock].active
		return active != nil && active != previous
	})
	return active
}

func TestReconnectionsAddNoFramesToABlockedHandler(t *testing.T) {
	t.Parallel()
	handler := newBlockedHandler()
	defer handler.release()
	sender, recipient := startDatagramPair(t, keepConfig, handler.adjustConfig)
	var sending, receiving *connection
	for range 3 * maxHandledFrameCount {
		sending, receiving = sender.waitForConnection(t, 1, sending), recipient.waitForConnection(t, 0, receiving)
		sender.sendPayload(LaneBlock, 1, []byte("payload"))
		waitUntil(t, "the frame has arrived", receiving.isHandling.Load)
		receiving.peer.closeConnection(receiving, errors.New("replaced"))
	}
	waitUntil(t, "the handler has frames", func() bool { return handler.frameCount.Load() >= maxHandledFrameCount })
	require.EqualValues(t, maxHandledFrameCount, handler.frameCount.Load())

	handler.release()
	waitUntil(t, "a new connection delivers", func() bool {
		sender.sendPayload(LaneBlock, 1, []byte("payload"))
		return handler.frameCount.Load() > maxHandledFrameCount
	})
}

func TestClosedDatagramSessionsAddNoFramesToABlockedHandler(t *testing.T) {
	t.Parallel()
	handler := newBlockedHandler()
	defer handler.release()
	_, recipient := startDatagramPair(t, keepConfig, handler.adjustConfig)
	var receiving *connection
	var returnCount atomic.Int64
	const sessionCount = 3 * maxHandledFrameCount
	for range sessionCount {
		closed := recipient.waitForConnection(t, 0, receiving)
		closed.peer.closeConnection(closed, errors.New("replaced"))
		go func() {
			closed.handleDatagramFrame(0, encodeFrame(testMessage{payload: []byte("payload")}))
			returnCount.Add(1)
		}()
		receiving = closed
	}
	waitUntil(t, "each frame is handled or dropped", func() bool { return handler.frameCount.Load()+returnCount.Load() == sessionCount })
	require.EqualValues(t, maxHandledFrameCount, handler.frameCount.Load())
}

func TestHandoffSessionsAddNoFramesToABlockedHandler(t *testing.T) {
	t.Parallel()
	cluster, handler := newTestCluster(t, 4, 4, 4), newBlockedHandler()
	defer handler.release()
	cluster.startNode(0, func(config *Config) {
		config.IsReplacedKey, config.HandleHandoff = func(protocol.PublicKey) bool { return true }, handler.handleFrame
	})
	sender := cluster.startNode(1, func(config *Config) { config.IdentitySeed = protocoltest.GetSeed(1, "replaced") })
	takeMessages := func() []protocol.Message { return []protocol.Message{testMessage{payload: []byte("payload")}} }
	for range maxHandledFrameCount {
		require.NoError(t, sender.SendHandoff(t.Context(), 0, takeMessages))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.Error(t, sender.SendHandoff(ctx, 0, takeMessages), "the recipient confirmed a further session")
}
