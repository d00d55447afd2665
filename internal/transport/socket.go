package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxRecordSizeBytes = 16 << 10  // The plaintext of one TLS record.
	maxWriteSizeBytes  = 256 << 10 // The ciphertext from which a system call is made without waiting for more.
)

// socket is the net.Conn under a TLS session. It counts bytes, and collects the records of one
// write, for each of which crypto/tls would otherwise make a system call.
type socket struct {
	net.Conn
	transport    *Transport
	metrics      *laneMetrics // Nil during the handshake.
	lastReadAtNs atomic.Int64

	mutex   sync.Mutex // crypto/tls also writes alerts and key updates from the reader goroutine.
	pending *[]byte    // Receives the writes, unless nil.
	dueAt   time.Time  // That of pending.

	sampled sampledState
}

func newSocket(t *Transport, conn net.Conn) *socket {
	if systemConn, isSocket := conn.(syscall.Conn); isSocket {
		_ = selectCongestionControl(systemConn) // Listen has logged whether this fails.
	}
	return &socket{Conn: conn, transport: t}
}

func (s *socket) Read(buffer []byte) (int, error) {
	sizeBytes, err := s.Conn.Read(buffer)
	if sizeBytes > 0 && s.metrics != nil {
		s.lastReadAtNs.Store(int64(s.transport.getUptime()))
		s.metrics.receivedBytes.Add(float64(sizeBytes))
	}
	return sizeBytes, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		return s.Conn.Write(data)
	}
	if *s.pending = append(*s.pending, data...); len(*s.pending) >= maxWriteSizeBytes {
		return len(data), s.flushLocked()
	}
	return len(data), nil
}

// coalesceWrites runs write with its output collected in buffer, and then sends that output.
func (s *socket) coalesceWrites(buffer *[]byte, dueAt time.Time, write func() error) error {
	s.mutex.Lock()
	s.pending, s.dueAt, *buffer = buffer, dueAt, (*buffer)[:0]
	s.mutex.Unlock()
	err := write()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && len(*buffer) > 0 {
		err = s.flushLocked()
	}
	s.pending = nil
	return err
}

func (s *socket) flushLocked() error {
	err := s.writePaced(*s.pending, s.dueAt)
	*s.pending = (*s.pending)[:0]
	return err
}

// closeSocket closes the socket. After a failure it discards unsent data, which the kernel would
// otherwise deliver when a partition ends, minutes late.
func (s *socket) closeSocket(hasFailed bool) {
	if conn, isTCP := s.Conn.(interface{ SetLinger(seconds int) error }); isTCP && hasFailed {
		_ = conn.SetLinger(0) // Fails only if the socket is already closed.
	}
	s.Close()
}

// writeBuffers is the memory of one running writer. An idle connection holds none.
type writeBuffers struct {
	frames     [][]byte
	plaintext  []byte // The incomplete record that precedes frames.
	ciphertext []byte
	// dueAt orders the write on a full uplink. If it is zero, the write does not wait.
	dueAt time.Time
}

var writeBufferPool = sync.Pool{New: func() any { return &writeBuffers{} }}

// writeFrames sends the buffered frames in full records, and empties the buffers.
func (b *writeBuffers) writeFrames(session *tls.Conn, s *socket) error {
	err := s.coalesceWrites(&b.ciphertext, b.dueAt, func() error { return b.encryptFrames(session) })
	clear(b.frames)
	b.frames, b.plaintext = b.frames[:0], b.plaintext[:0]
	return err
}

func (b *writeBuffers) encryptFrames(session *tls.Conn) error {
	for _, frame := range b.frames {
		for len(frame) > 0 {
			sizeBytes := min(len(frame), maxRecordSizeBytes-len(b.plaintext))
			record := frame[:sizeBytes]
			if frame = frame[sizeBytes:]; sizeBytes < maxRecordSizeBytes {
				b.plaintext = append(b.plaintext, record...)
				record = b.plaintext
			}
			if len(record) == maxRecordSizeBytes {
				if _, err := session.Write(record); err != nil {
					return err
				}
				b.plaintext = b.plaintext[:0]
			}
		}
	}
	_, err := session.Write(b.plaintext)
	return err
}
