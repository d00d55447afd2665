package pacedsocket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxPacedSizeBytes is the traffic after which a connection stops being paced, so that no upload or download
// waits a pollInterval for each flow-control window.
const maxPacedSizeBytes = 32 << 10

// Conn is a TCP connection that is unknown to Go's poller.
type Conn struct {
	poller                      *Poller
	localAddress, remoteAddress net.Addr
	input, output               direction
	// hasBoundary is set once a short read no longer proves that the next one would block: the input has
	// an end, an error or urgent data.
	hasBoundary atomic.Bool

	// mutex is held during each use of descriptor. None of them blocks.
	mutex          sync.Mutex
	descriptor     int32
	set            *epollSet // Nil once closed.
	pacedSizeBytes int       // The traffic since SetPaced.
}

// AdoptSocket returns the connection of socket, unpaced. It closes socket, even after an error.
func (p *Poller) AdoptSocket(socket *net.TCPConn) (*Conn, error) {
	defer socket.Close()
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	closedErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closedErr, err); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	c := &Conn{poller: p, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(), descriptor: int32(duplicate), set: p.immediate}
	c.input.changed.L, c.output.changed.L = &c.input.mutex, &c.output.mutex
	p.mutex.Lock()
	p.connections[c.descriptor] = c
	p.mutex.Unlock()
	if err := p.immediate.controlMember(unix.EPOLL_CTL_ADD, c.descriptor, socketEvents); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// SetPaced selects whether input may be noticed up to one pollInterval late. Pacing ends by itself after
// maxPacedSizeBytes without another call.
func (c *Conn) SetPaced(isPaced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pacedSizeBytes = 0
	if isPaced {
		c.moveToSetLocked(c.poller.paced)
	} else {
		c.moveToSetLocked(c.poller.immediate)
	}
}

// moveToSetLocked loses no event, because an epoll set reports the readiness of a new member. After a failure, c stays
// in its set.
func (c *Conn) moveToSetLocked(destination *epollSet) {
	if c.set == nil || c.set == destination {
		return
	}
	err := destination.controlMember(unix.EPOLL_CTL_ADD, c.descriptor, socketEvents)
	if err == nil {
		c.leaveSetLocked()
		c.set = destination
	}
}

func (c *Conn) leaveSetLocked() {
	_ = c.set.controlMember(unix.EPOLL_CTL_DEL, c.descriptor, 0) // It fails only after Poller.Close.
	c.set = nil
}

func (c *Conn) handleEvents(events uint32) {
	const failureEvents = unix.EPOLLHUP | unix.EPOLLERR
	const boundaryEvents = failureEvents | unix.EPOLLRDHUP | unix.EPOLLPRI
	if events&boundaryEvents != 0 {
		c.hasBoundary.Store(true)
	}
	if events&(unix.EPOLLIN|boundaryEvents) != 0 {
		c.input.setReady()
	}
	if events&(unix.EPOLLOUT|failureEvents) != 0 {
		c.output.setReady()
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.input.callMutex.Lock()
	defer c.input.callMutex.Unlock()
	sizeBytes, err := c.transferBytes("read", &c.input, unix.Read, buffer)
	if err != nil {
		return 0, err
	}
	if sizeBytes == 0 || sizeBytes == len(buffer) || c.hasBoundary.Load() {
		c.input.setReady()
	}
	if sizeBytes == 0 {
		return 0, io.EOF
	}
	return sizeBytes, nil
}

func (c *Conn) Write(buffer []byte) (writtenBytes int, _ error) {
	c.output.callMutex.Lock()
	defer c.output.callMutex.Unlock()
	for writtenBytes < len(buffer) {
		sizeBytes, err := c.transferBytes("write", &c.output, unix.Write, buffer[writtenBytes:])
		if err != nil {
			return writtenBytes, err
		}
		c.output.setReady() // Only a write that would block requests the next event.
		writtenBytes += sizeBytes
	}
	return writtenBytes, nil
}

// transferBytes repeats call until it would not block. Its errors are those of a net.TCPConn.
func (c *Conn) transferBytes(operation string, state *direction, call func(int, []byte) (int, error), buffer []byte) (int, error) {
	for {
		if err := state.consumeReadiness(); err != nil {
			return 0, c.wrapError(operation, err)
		}
		sizeBytes, err := c.callOnce(call, buffer)
		if err == nil {
			return sizeBytes, nil
		}
		if errors.Is(err, unix.EAGAIN) {
			continue
		}
		state.setReady()
		if !errors.Is(err, unix.EINTR) {
			return 0, c.wrapError(operation, os.NewSyscallError(operation, err))
		}
	}
}

func (c *Conn) callOnce(call func(int, []byte) (int, error), buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set == nil {
		return 0, net.ErrClosed
	}
	sizeBytes, err := call(int(c.descriptor), buffer)
	c.pacedSizeBytes += max(0, sizeBytes)
	if c.pacedSizeBytes > maxPacedSizeBytes {
		c.moveToSetLocked(c.poller.immediate)
	}
	return sizeBytes, err
}

func (c *Conn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// CloseWrite is that of net.TCPConn.
func (c *Conn) CloseWrite() error {
	_, err := c.callOnce(func(descriptor int, _ []byte) (int, error) { return 0, unix.Shutdown(descriptor, unix.SHUT_WR) }, nil)
	return os.NewSyscallError("shutdown", err)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set == nil {
		return c.wrapError("close", net.ErrClosed)
	}
	c.leaveSetLocked()
	c.poller.mutex.Lock()
	delete(c.poller.connections, c.descriptor)
	c.poller.mutex.Unlock()
	c.input.setClosed()
	c.output.setClosed()
	return os.NewSyscallError("close", unix.Close(int(c.descriptor)))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return cmp.Or(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.input.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.output.setDeadline(deadline) }
