package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minStartupGain separates BBR's pacing gain in its startup, 2.89, from those of its other modes, in units of 1/256.
	minStartupGain = 2 << 8
	// tcpRecoveryState is TCP_CA_Recovery. The only higher state is that after a retransmission timeout.
	tcpRecoveryState = 3
)

// controlSocket runs control with the descriptor of conn, unless conn is closed or no socket.
func controlSocket(conn net.Conn, control func(descriptor int)) {
	systemConn, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	rawConn, err := systemConn.SyscallConn()
	if err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

func readTCPState(conn net.Conn) (state tcpState, isKnown bool) {
	controlSocket(conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if isKnown = err == nil; !isKnown {
			return
		}
		state = tcpState{
			roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			windowSegments: int(info.Snd_cwnd), segmentSizeBytes: int(info.Snd_mss),
			sentCount: info.Data_segs_out, retransmittedCount: info.Total_retrans, isRecovering: info.Ca_state >= tcpRecoveryState,
			deliveredCount: info.Delivered, hasUndeliveredData: info.Unacked > 0 || info.Notsent_bytes > 0,
		}
		// CUBIC and Reno report nothing. BBR's gain is zero until its first acknowledgment.
		if bbr, err := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO); err == nil {
			state.usesBBR, state.isInStartup = bbr.Min_rtt != 0, bbr.Pacing_gain == 0 || bbr.Pacing_gain >= minStartupGain
		}
	})
	return state, isKnown
}

// restartCongestionControl returns BBR to its startup, with the current window. The kernel ignores the selection of the
// algorithm that is in use, and every process may select Reno.
func restartCongestionControl(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		for _, algorithm := range [...]string{"reno", "bbr"} {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
		}
	})
}
