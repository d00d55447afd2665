//go:build !linux

package pacedsocket

import "net"

// Poller leaves the connections to Go's poller.
type Poller struct{}

// NewPoller never fails.
func NewPoller() (*Poller, error) { return &Poller{}, nil }

// Close has no effect.
func (*Poller) Close() error { return nil }

// Conn is a plain TCP connection.
type Conn struct{ *net.TCPConn }

// AdoptSocket wraps socket.
func (*Poller) AdoptSocket(socket *net.TCPConn) (*Conn, error) { return &Conn{socket}, nil }

// SetPaced has no effect.
func (*Conn) SetPaced(bool) {}
