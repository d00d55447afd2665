// Package loopback reserves ports for the nodes of devnets and tests.
package loopback

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const (
	// Devnets take ports from firstPort up to the kernel's ephemeral range, so that no outgoing
	// connection can take the port of a node that is down.
	firstPort                 = 10_000
	defaultFirstEphemeralPort = 32_768
	// minPortCount ports are used even where the ephemeral range overlaps them.
	minPortCount = 4096
	// portReleaseTimeout lets the nodes of a killed supervisor exit before their ports count as taken.
	portReleaseTimeout = 3 * time.Second
	pollInterval       = 20 * time.Millisecond
)

// PortReservations keeps other devnets off ports, whether or not a node listens on them. The lock on
// a port is a socket, which the kernel releases with the process.
type PortReservations struct {
	locks map[string]net.PacketConn
	// candidates starts at a random port, so that a stopped devnet's ports are unlikely to be taken.
	candidates []int
}

// NewPortReservations returns an empty set.
func NewPortReservations() *PortReservations {
	firstEphemeralPort := defaultFirstEphemeralPort
	if data, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(data), &firstEphemeralPort) // The default stays if the file is malformed.
	}
	portCount := max(minPortCount, firstEphemeralPort-firstPort)
	start, candidates := rand.N(portCount), make([]int, portCount)
	for index := range candidates {
		candidates[index] = firstPort + (start+index)%portCount
	}
	return &PortReservations{locks: map[string]net.PacketConn{}, candidates: candidates}
}

// ReserveFreeAddress reserves any free port of 127.0.0.1.
func (r *PortReservations) ReserveFreeAddress() (string, error) {
	err := errors.New("all are reserved")
	for len(r.candidates) > 0 {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(r.candidates[0]))
		r.candidates = r.candidates[1:]
		if err = r.ReserveAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no loopback port from %d up is free: %w", firstPort, err)
}

// ReserveAddress fails if address is reserved, or is in use for TCP or UDP.
func (r *PortReservations) ReserveAddress(address string) error {
	lock, err := lockPort(address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	r.locks[address] = lock
	return listener.Close()
}

// lockPort leaves the UDP port free on Linux, where a node binds it for its datagrams.
func lockPort(address string) (net.PacketConn, error) {
	if runtime.GOOS != "linux" {
		return net.ListenPacket("udp", address)
	}
	// An abstract socket has no file, and belongs to the network namespace, as the port does.
	lock, err := net.ListenPacket("unixgram", "@lindqvist-port-"+address[strings.LastIndex(address, ":")+1:])
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, conn.Close()
}

// ReserveStoredAddress reserves an address that a configuration file fixes.
func (r *PortReservations) ReserveStoredAddress(ctx context.Context, address string) error {
	for deadline := time.Now().Add(portReleaseTimeout); r.locks[address] == nil; {
		err := r.ReserveAddress(address)
		if err == nil {
			break
		}
		if time.Now().After(deadline) || ctx.Err() != nil {
			return fmt.Errorf("address %s is in use; stop the process that holds it: %w", address, err)
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// ReleaseAll ends every reservation.
func (r *PortReservations) ReleaseAll() {
	for _, lock := range r.locks {
		lock.Close()
	}
}
