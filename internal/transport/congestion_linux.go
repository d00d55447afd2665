package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCongestionControl selects BBR, which tolerates random loss and which the kernel exempts from
// slow-start restart after idle. If BBR is unavailable, the system's default stays. The net package
// has already set TCP_NODELAY.
func selectCongestionControl(conn net.Conn) {
	systemConn, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	if rawConn, err := systemConn.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
