package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOnlyANodeWhoseOwnLinksAreDelayedLags(t *testing.T) {
	for name, test := range map[string]struct {
		delays               linkDelays
		checkpointAge        time.Duration
		wasLagging, expected bool
	}{
		"all links":                        {linkDelays{delayCounts{9, 9}, delayCounts{1, 1}}, 3 * time.Second, false, true},
		"a third reports short delays":     {linkDelays{delayCounts{9, 6}, delayCounts{1, 1}}, 3 * time.Second, false, true},
		"slow finality everywhere":         {linkDelays{delayCounts{9, 0}, delayCounts{1, 0}}, 12 * time.Second, false, false},
		"a third and the other node":       {linkDelays{delayCounts{9, 3}, delayCounts{1, 1}}, 12 * time.Second, false, false},
		"links that both nodes share":      {linkDelays{delayCounts{9, 9}, delayCounts{1, 0}}, 12 * time.Second, true, false},
		"no other running node":            {linkDelays{delayCounts{9, 9}, delayCounts{}}, 12 * time.Second, true, false},
		"a recent checkpoint":              {linkDelays{delayCounts{9, 9}, delayCounts{1, 1}}, time.Second, false, false},
		"a recent checkpoint during a lag": {linkDelays{delayCounts{9, 9}, delayCounts{1, 1}}, time.Second, true, true},
	} {
		require.Equal(t, test.expected, test.delays.isLagging(test.wasLagging, test.checkpointAge), name)
	}
}

func TestHoldAfterALagEndsWhenTheOtherNodeLags(t *testing.T) {
	ownDelays, otherNodeDelays := linkDelays{delayCounts{9, 9}, delayCounts{1, 1}}, linkDelays{delayCounts{9, 0}, delayCounts{1, 1}}
	noDelays := linkDelays{ownNodes: delayCounts{1, 0}}
	var lag linkLag
	for second, step := range []struct {
		delays        linkDelays
		checkpointAge time.Duration
		expected      bool
	}{
		{ownDelays, 3 * time.Second, true},
		{otherNodeDelays, 3 * time.Second, true}, // A rising delay can show on the link to the other node first.
		{otherNodeDelays, 3 * time.Second, true},
		{noDelays, time.Second, true},
		{otherNodeDelays, time.Second, true},
		{otherNodeDelays, time.Second, false},
		{noDelays, time.Second, false},
		{ownDelays, 3 * time.Second, true},
	} {
		lag.recordDelays(time.Unix(int64(second), 0), step.delays, step.checkpointAge)
		require.Equal(t, step.expected, lag.hasDelayedLinks, "second %d", second)
	}
}

// delayedConnection reads from a pipe that receives the data of Conn after a delay.
type delayedConnection struct {
	net.Conn
	reader *io.PipeReader
}

func newDelayedConnection(conn net.Conn, delayNs *atomic.Int64) net.Conn {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	reader, writer := io.Pipe()
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 1<<16); ; {
			sizeBytes, err := conn.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:sizeBytes]...), time.Now().Add(time.Duration(delayNs.Load()))}
		}
	}()
	go func() {
		defer writer.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueTime))
			_, _ = writer.Write(next.data) // Fails only after Close.
		}
	}()
	return delayedConnection{conn, reader}
}

func (c delayedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c delayedConnection) Close() error {
	c.reader.Close()
	return c.Conn.Close()
}

type delayedListener struct {
	net.Listener
	delayNs *atomic.Int64
}

func (l delayedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newDelayedConnection(conn, l.delayNs), nil
}

func TestPrimaryBehindDelayedLinksFailsReadinessUntilTheyRecover(t *testing.T) {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	var delayNs atomic.Int64
	config := c.nodes[testPlainMember].config
	config.Hooks.WrapListener = func(listener net.Listener) net.Listener { return delayedListener{listener, &delayNs} }
	config.Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
		conn, err := c.dialMember(ctx, peer, address)
		if err != nil {
			return nil, err
		}
		return newDelayedConnection(conn, &delayNs), nil
	}
	c.nodes[testPlainMember].stopNode()
	primary := c.startNode(testPlainMember, config)
	c.nodes[testPlainMember] = primary
	c.waitUntilReady()
	// The delay grows gradually, so that no connection times out.
	for deadline := time.Now().Add(3 * testTimeout); ; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "/readyz does not fail at only the primary, with a warning about its links")
		delayNs.Store(min(delayNs.Load()+int64(25*time.Millisecond), int64(3*time.Second)))
		status, err := primary.GetStatus(t.Context())
		require.NoError(t, err)
		if strings.Contains(strings.Join(status.Warnings, ""), errDelayedLinks.Error()) &&
			getReadinessStatus(t, primary) == http.StatusServiceUnavailable && getReadinessStatus(t, c.nodes[testSecondary]) == http.StatusOK {
			break
		}
	}
	delayNs.Store(0)
	recoveredAt := time.Now()
	for deadline := time.Now().Add(2 * testTimeout); getReadinessStatus(t, primary) != http.StatusOK; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "/readyz still fails without a delay")
	}
	require.Greater(t, time.Since(recoveredAt), lagHoldDuration/2, "a brief recovery of the links would move the clients back")
}
