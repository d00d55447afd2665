package labnet

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	readBufferSizeBytes = 64 << 10
	// lingerTimeout limits how long a closed connection waits for a peer that does not read.
	lingerTimeout = 30 * time.Second
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferSizeBytes]byte) }}

// emulatedConn passes both directions of a TCP connection, and its close, through a link.
type emulatedConn struct {
	socket            *net.TCPConn
	inbound, outbound *delayQueue
	discardsOnClose   atomic.Bool
	isClosed          atomic.Bool
}

func newEmulatedConn(socket *net.TCPConn, link *link) *emulatedConn {
	c := &emulatedConn{socket: socket, inbound: newDelayQueue(link), outbound: newDelayQueue(link)}
	go func() { c.inbound.endStream(c.receiveData(), false) }()
	go c.sendData()
	return c
}

// receiveData timestamps data as it arrives. It holds a buffer only while there is data, because a
// node has hundreds of idle connections.
func (c *emulatedConn) receiveData() error {
	rawConn, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	var buffer *[readBufferSizeBytes]byte
	var sizeBytes int
	var readErr error
	readSocket := func(descriptor uintptr) bool {
		buffer = readBuffers.Get().(*[readBufferSizeBytes]byte)
		if sizeBytes, readErr = syscall.Read(int(descriptor), buffer[:]); errors.Is(readErr, syscall.EAGAIN) {
			readBuffers.Put(buffer)
			buffer = nil
		}
		return buffer != nil
	}
	for err == nil {
		if err := rawConn.Read(readSocket); err != nil {
			return err
		}
		if sizeBytes > 0 {
			err = c.inbound.putData(buffer[:sizeBytes])
		} else if !errors.Is(readErr, syscall.EINTR) {
			err = cmp.Or(readErr, io.EOF)
		}
		readBuffers.Put(buffer)
	}
	return err
}

// sendData writes each chunk when it is due, and closes the socket after the last.
func (c *emulatedConn) sendData() {
	for {
		data, err := c.outbound.takeData(math.MaxInt)
		if err != nil {
			c.socket.Close()
			return
		}
		// After a failed write the loop continues until Close, so that the inbound direction reports
		// the failure with its delay.
		_, _ = c.socket.Write(data)
	}
}

func (c *emulatedConn) Read(buffer []byte) (int, error) {
	data, err := c.inbound.takeData(len(buffer))
	return copy(buffer, data), err
}

func (c *emulatedConn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := c.outbound.putData(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close returns at once. The peer sees it after the data in flight, and not during a partition.
func (c *emulatedConn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	c.inbound.updateEnd(&c.inbound.reader, func() { c.inbound.reader.err = net.ErrClosed })
	c.inbound.endStream(net.ErrClosed, true)
	c.outbound.endStream(net.ErrClosed, c.discardsOnClose.Load())
	return c.socket.SetWriteDeadline(time.Now().Add(lingerTimeout))
}

// SetLinger with 0 makes Close discard the data in flight, as it does on a TCP socket.
func (c *emulatedConn) SetLinger(seconds int) error {
	c.discardsOnClose.Store(seconds == 0)
	return c.socket.SetLinger(seconds)
}

// SyscallConn lets the transport set the socket options that it sets without emulation.
func (c *emulatedConn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

func (c *emulatedConn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

func (c *emulatedConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *emulatedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *emulatedConn) SetReadDeadline(deadline time.Time) error {
	c.inbound.updateEnd(&c.inbound.reader, func() { c.inbound.reader.deadline = deadline })
	return nil
}

func (c *emulatedConn) SetWriteDeadline(deadline time.Time) error {
	c.outbound.updateEnd(&c.outbound.writer, func() { c.outbound.writer.deadline = deadline })
	return nil
}
