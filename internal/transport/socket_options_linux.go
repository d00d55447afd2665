package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// initialWindowBytes is the receive window of a new connection. It costs memory only while data is unread.
const initialWindowBytes = 2 << 20

// enlargeReceiveWindow runs before connect or listen. The default window of 64 KiB makes a shard or
// a batch on a rarely used connection take several round trips (journal/measurements/cluster-runs.md). Raising the
// low-water mark grows the buffer; unlike SO_RCVBUF, it keeps autotuning and needs no sysctl.
func enlargeReceiveWindow(_, _ string, rawConn syscall.RawConn) (err error) {
	controlErr := rawConn.Control(func(descriptor uintptr) {
		for _, sizeBytes := range []int{initialWindowBytes, 1} {
			err = errors.Join(err, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes))
		}
	})
	return errors.Join(controlErr, err)
}

// selectCongestionControl selects BBR, which tolerates random loss and which the kernel exempts from
// slow-start restart after idle. If BBR is unavailable, the system's default stays. The net package
// has already set TCP_NODELAY.
func selectCongestionControl(conn syscall.Conn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	return errors.Join(controlErr, err)
}
