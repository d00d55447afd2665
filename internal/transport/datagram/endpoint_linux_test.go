package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const waitTimeout = 20 * time.Second

// connectEndpoints returns an active session between two sockets that are bound to listenIP, and the messages that it delivers.
func connectEndpoints(t testing.TB, listenIP net.IP, peerIP string, usesSegmentation bool) (*Session, <-chan []byte) {
	var endpoints [2]*Endpoint
	for index := range endpoints {
		config := newTestConfig(time.Now())
		config.Address = &net.UDPAddr{IP: listenIP}
		endpoint, err := Listen(config)
		if err != nil && listenIP.Equal(net.IPv6loopback) {
			t.Skipf("the machine has no IPv6: %v", err)
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
		endpoints[index], endpoint.socket.usesSegmentation = endpoint, endpoint.socket.usesSegmentation && usesSegmentation
	}
	received := make(chan []byte, 64)
	var session *Session
	for index, endpoint := range endpoints {
		var err error
		session, err = endpoint.OpenSession(SessionConfig{
			Export: newTestExporter("secret"), IsTLSClient: index == 0,
			Address:        netip.AddrPortFrom(netip.MustParseAddr(peerIP), uint16(endpoints[1-index].socket.conn.LocalAddr().(*net.UDPAddr).Port)),
			HandleMessage:  func(_ Class, payload []byte) { received <- payload },
			HasRole:        func() bool { return true },
			HandleFallback: func(Class, []byte) {},
			HandleError:    func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		t.Cleanup(session.Close)
	}
	// With this round trip, a pause of a loaded machine does not fail the path.
	session.endpoint.updateEngine(func(time.Duration) { session.roundTrip = time.Hour })
	session.SetSending(true)
	require.Eventually(t, func() bool { return session.GetState() == StateActive }, waitTimeout, time.Millisecond)
	return session, received
}

func TestMessagesCrossRealSockets(t *testing.T) {
	for name, test := range map[string]struct {
		listenIP         net.IP
		peerIP           string
		usesSegmentation bool
	}{
		"IPv4":                 {net.IPv4(127, 0, 0, 1), "127.0.0.1", true},
		"IPv6":                 {net.IPv6loopback, "::1", true},
		"IPv4 on a dual stack": {nil, "127.0.0.1", true},
		"without segmentation": {net.IPv4(127, 0, 0, 1), "127.0.0.1", false},
	} {
		t.Run(name, func(t *testing.T) {
			session, received := connectEndpoints(t, test.listenIP, test.peerIP, test.usesSegmentation)
			for _, sizeBytes := range []int{1, 5000, 100_000} {
				require.NoError(t, session.SendMessage(NewMessage(ClassBulk, payloadPattern[:sizeBytes]), time.Now()))
				select {
				case payload := <-received:
					require.True(t, bytes.Equal(payloadPattern[:sizeBytes], payload), "the message of %d bytes differs", sizeBytes)
				case <-time.After(waitTimeout):
					t.Fatalf("the message of %d bytes did not arrive within %s", sizeBytes, waitTimeout)
				}
			}
			require.Zero(t, readCounter(t, session.engine.metrics.sendErrors))
		})
	}
}

// Without checksums, the kernel refuses a segmented write and accepts single packets, as it does below their MTU.
func TestRefusedSegmentedWriteIsRepeatedAsSinglePackets(t *testing.T) {
	session, received := connectEndpoints(t, net.IPv4(127, 0, 0, 1), "127.0.0.1", true)
	rawConn, err := session.endpoint.socket.conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
	}))
	require.NoError(t, session.SendMessage(NewMessage(ClassBulk, payloadPattern[:100_000]), time.Now()))
	require.Eventually(t, func() bool { return len(received) == 1 }, waitTimeout, time.Millisecond)
	require.Zero(t, readCounter(t, session.engine.metrics.sendErrors))
}
