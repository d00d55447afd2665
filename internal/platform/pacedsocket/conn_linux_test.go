package pacedsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const testTimeout = 20 * time.Second

func newTestPoller(t *testing.T, interval time.Duration) *Poller {
	poller, err := newPoller(interval)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, poller.Close()) })
	return poller
}

func newConnectedPair(t *testing.T, poller *Poller) (adopted *Conn, peer net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.AcceptTCP()
	require.NoError(t, err)
	adopted, err = poller.AdoptSocket(socket)
	require.NoError(t, err)
	t.Cleanup(func() {
		adopted.Close()
		peer.Close()
	})
	return adopted, peer
}

// transferByte returns the error of the read.
func transferByte(t *testing.T, sender, receiver net.Conn, timeout time.Duration) error {
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	_, err = receiver.Read(make([]byte, 16))
	return err
}

// newDelayedPair returns a paced connection with one unread byte, whose poller has begun an interval of an hour.
func newDelayedPair(t *testing.T) (adopted *Conn, peer net.Conn) {
	adopted, peer = newConnectedPair(t, newTestPoller(t, time.Hour))
	adopted.SetPaced(true)
	var err error
	for attemptCount := 0; attemptCount < 5 && err == nil; attemptCount++ { // The first poll is not delayed.
		err = transferByte(t, peer, adopted, 50*time.Millisecond)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, adopted.SetDeadline(time.Now().Add(testTimeout)))
	return adopted, peer
}

func TestConnMeetsTheContractOfNetConn(t *testing.T) {
	testtier.RequireFull(t)
	for name, isPaced := range map[string]bool{"immediate": false, "paced": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			poller := newTestPoller(t, pollInterval)
			nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
				adopted, peer := newConnectedPair(t, poller)
				adopted.SetPaced(isPaced)
				return adopted, peer, func() { adopted.Close(); peer.Close() }, nil
			})
		})
	}
}

func TestPacedInputArrivesDuringAndAfterAnInterval(t *testing.T) {
	adopted, peer := newConnectedPair(t, newTestPoller(t, time.Millisecond))
	adopted.SetPaced(true)
	for index := range 40 {
		time.Sleep(time.Duration(index) * 100 * time.Microsecond)
		require.NoError(t, transferByte(t, peer, adopted, testTimeout))
	}
}

func TestPacingDelaysNoOtherConnectionAndLosesNoInput(t *testing.T) {
	delayed, _ := newDelayedPair(t)
	other, otherPeer := newConnectedPair(t, delayed.poller)
	require.NoError(t, transferByte(t, otherPeer, other, testTimeout))
	delayed.SetPaced(false)
	_, err := delayed.Read(make([]byte, 16))
	require.NoError(t, err)
}

func TestLargeWriteEndsPacing(t *testing.T) {
	delayed, peer := newDelayedPair(t)
	expected := make([]byte, 16<<20) // It exceeds the socket buffers.
	rand.Read(expected)
	go func() {
		_, _ = delayed.Write(expected)
		_ = delayed.CloseWrite()
	}()
	actual, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "received %d of %d bytes", len(actual), len(expected))
}

func TestEndOfInputFollowsTheDataOfTheSameEvent(t *testing.T) {
	delayed, peer := newDelayedPair(t)
	require.NoError(t, peer.Close())
	delayed.SetPaced(false)
	actual, err := io.ReadAll(delayed)
	require.NoError(t, err)
	require.Equal(t, []byte{1}, actual)
	require.NoError(t, delayed.Close())
	require.Empty(t, delayed.poller.connections)
}
