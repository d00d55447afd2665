//go:build !linux

package transport

import "syscall"

// enlargeReceiveWindow keeps the system's default window.
func enlargeReceiveWindow(_, _ string, _ syscall.RawConn) error { return nil }

// selectCongestionControl keeps the system's default, because only Linux offers BBR per socket.
func selectCongestionControl(syscall.Conn) error { return nil }
