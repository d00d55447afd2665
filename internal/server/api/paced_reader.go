package api

import (
	"net"
	"syscall"
	"time"
)

const (
	// minPacedRequestCount is the number of requests in progress from which the reads of a connection are paced. Only
	// requests that wait for finality accumulate to it, and they take fifty times readInterval.
	minPacedRequestCount = 64
	readInterval         = 10 * time.Millisecond
	// pacedLowWatermarkBytes exceeds what single requests send in one readInterval.
	pacedLowWatermarkBytes = 64 << 10
)

// pacedReader lets the requests of a busy HTTP/2 connection share one wakeup of the process, which costs more
// than a request does (journal/request-coalescing.md).
type pacedReader struct {
	socket        *net.TCPConn
	countRequests func() int
	// drainedAt is the time of the previous read, or zero if that filled its buffer.
	drainedAt time.Time
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if delay := readInterval - time.Since(r.drainedAt); !r.drainedAt.IsZero() && delay > 0 && r.countRequests() >= minPacedRequestCount {
		r.setLowWatermark(pacedLowWatermarkBytes) // Otherwise each segment still wakes the runtime's poller.
		time.Sleep(delay)
		r.setLowWatermark(1)
	}
	sizeBytes, err := r.socket.Read(buffer)
	r.drainedAt = time.Time{}
	if sizeBytes < len(buffer) {
		r.drainedAt = time.Now()
	}
	return sizeBytes, err
}

// setLowWatermark fails only for a closed socket, which the next read reports.
func (r *pacedReader) setLowWatermark(sizeBytes int) {
	if raw, err := r.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, sizeBytes)
		})
	}
}
