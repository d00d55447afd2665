package labnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func newTestEmulator(conditions Conditions) *Emulator {
	emulator := &Emulator{conditions: conditions}
	emulator.loadStart.Store(&conditions.LoadStart)
	return emulator
}

// connectPeer returns both ends of a connection that member 0 dialed.
func connectPeer(t testing.TB, emulator *Emulator, peer protocol.MemberIndex) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = emulator.Dial(t.Context(), peer, listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestDelays(t *testing.T) {
	for from := range 10 {
		for to := range 10 {
			if GetDelay(NetworkWAN, from, to) != GetDelay(NetworkWAN, to, from) || GetDelay(NetworkLAN, from, to) != 0 {
				t.Errorf("unexpected delays between members %d and %d", from, to)
			}
		}
	}
	actual := [...]time.Duration{GetDelay(NetworkWAN, 0, 5), GetDelay(NetworkWAN, 8, 4), GetDelay(NetworkHarsh, 0, 5), GetDelay(NetworkHarsh, 0, 1)}
	if expected := [...]time.Duration{10e6, 130e6, 10e6, 300e6}; actual != expected {
		t.Errorf("delays %v, expected %v", actual, expected)
	}
}

func TestConnectionDelaysSetupAndBothDirections(t *testing.T) {
	startedAt := time.Now()
	dialed, accepted := connectPeer(t, newTestEmulator(Conditions{Network: NetworkWAN, LossPercent: 1}), 1)
	go func() {
		_, _ = io.Copy(accepted, accepted)
		accepted.Close()
	}()
	expected := make([]byte, 8<<20) // More than the window.
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		for part := range slices.Chunk(expected, 100_000) {
			_, _ = dialed.Write(part)
		}
	}()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(dialed, actual[:1])
	if elapsed := time.Since(startedAt); err != nil || elapsed < 180*time.Millisecond {
		t.Errorf("the first byte returned after %v, error %v; expected two round trips of 90 ms", elapsed, err)
	}
	if _, err := io.ReadFull(dialed, actual[1:]); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the echoed stream differs; error %v", err)
	}
}

func TestCloseFollowsTheDataInFlight(t *testing.T) {
	dialed, accepted := connectPeer(t, newTestEmulator(Conditions{Network: NetworkWAN}), 5)
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error %v, expected a timeout", err)
	}
	_, err := io.WriteString(dialed, "last")
	require.NoError(t, errors.Join(err, dialed.Close()))
	if actual, err := io.ReadAll(accepted); err != nil || string(actual) != "last" {
		t.Errorf("received %q, error %v", actual, err)
	}
	if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error %v, expected %v", err, net.ErrClosed)
	}
}

func TestPartitionHoldsDataAndDialsUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loadStart := time.Now()
		emulator := newTestEmulator(Conditions{Network: NetworkHarsh, LoadStart: loadStart, Faults: []Fault{
			{AtSeconds: 1, Action: ActionPartition, Sides: [][]int{{0, 2}, {1}}},
			{AtSeconds: 30, Action: ActionPartition, Sides: [][]int{{0}, {1, 2}}},
			{AtSeconds: 60, Action: ActionHeal},
		}})
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := emulator.Dial(ctx, 1, "127.0.0.1:0"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error %v, expected a silent timeout", err)
		}
		for index, expected := range []time.Duration{4300e6, 4600e6, 60_300e6} {
			queue := newDelayQueue(emulator.newLink(3 - index))
			require.NoError(t, queue.putData([]byte{1}))
			if _, err := queue.takeData(1); err != nil || time.Since(loadStart) != expected {
				t.Errorf("member %d received data at %v, error %v; expected %v", 3-index, time.Since(loadStart), err, expected)
			}
		}
	})
}

func TestWindowBoundsMemoryAndAllows50MBPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, acceptedBytes := newDelayQueue(&link{delay: harshDelay}), 0
		queue.writer.deadline = time.Now().Add(time.Minute)
		for data := make([]byte, 64<<10); queue.putData(data) == nil; {
			acceptedBytes += len(data)
		}
		if acceptedBytes < 15e6 || acceptedBytes > 20e6 {
			t.Errorf("the window of a 300 ms link holds %d bytes, expected 15 to 20 MB", acceptedBytes)
		}
	})
}

func TestLossDelaysOnlyLinksBetweenRegions(t *testing.T) {
	emulator := newTestEmulator(Conditions{Network: NetworkWAN, LossPercent: 50})
	remote, local := emulator.newLink(1), emulator.newLink(5)
	if remote.drawTransitTime(1<<20) < 3*remote.delay || local.drawTransitTime(1<<20) != local.delay {
		t.Error("expected a retransmission between regions and none within one")
	}
}

func BenchmarkHarshLink(b *testing.B) {
	dialed, accepted := connectPeer(b, newTestEmulator(Conditions{Network: NetworkHarsh}), 1)
	data := make([]byte, 256<<10)
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	go func() {
		for range b.N {
			_, _ = dialed.Write(data)
		}
	}()
	_, err := io.CopyN(io.Discard, accepted, int64(b.N*len(data)))
	require.NoError(b, err)
}
