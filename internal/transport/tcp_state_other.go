//go:build !linux

package transport

import "net"

// readTCPState knows only Linux's sockets.
func readTCPState(net.Conn) (state tcpState, isKnown bool) { return state, false }

func restartCongestionControl(net.Conn) {}
