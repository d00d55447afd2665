package httpserver

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// net/http responds to a malformed HTTP/2 request without the handler, and keeps a goroutine for it until the client
// reads that response. A stream therefore counts as unhandled from its HEADERS frame until BoundedWriter.ReleaseStream.
// That also bounds the requests that wait for a mutex before their admission or refusal.
const (
	// maxUnhandledStreamCount is the total from which a connection can have only unhandledStreamAllowance such streams.
	maxUnhandledStreamCount  = 4096
	unhandledStreamAllowance = 2
	// handlerStartTimeout is how long a connection at that limit is not read before it is closed.
	handlerStartTimeout = 5 * time.Second

	http2Preface         = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderSizeBytes = 9
	headersFrameType     = 1
	streamIDMask         = 1<<31 - 1
)

var errUnhandledStreams = errors.New("too many HTTP/2 streams have not reached the handler")

// streamCounter counts the unhandled streams of one connection.
type streamCounter struct {
	totalCount *atomic.Int64 // Of all connections.
	isHTTP2    atomic.Bool

	// Only readFrames uses these.
	isHTTP1          bool
	prefaceSizeBytes int
	header           [frameHeaderSizeBytes]byte
	headerSizeBytes  int
	remainingBytes   int // Of the current frame's payload.
	lastStreamID     uint32

	releases chan struct{}
	mutex    sync.Mutex
	count    int
	isClosed bool
}

func newStreamCounter(totalCount *atomic.Int64) *streamCounter {
	return &streamCounter{totalCount: totalCount, releases: make(chan struct{}, 1)}
}

// readFrames reads from input. A result ends with its frame, so that net/http has every earlier one while acquireStream waits.
func (c *streamCounter) readFrames(input io.Reader, buffer []byte) (sizeBytes int, err error) {
	switch {
	case c.isHTTP1:
		return input.Read(buffer)
	case c.prefaceSizeBytes < len(http2Preface):
		expected := http2Preface[c.prefaceSizeBytes:]
		sizeBytes, err = input.Read(buffer[:min(len(buffer), len(expected))])
		if c.isHTTP1 = string(buffer[:sizeBytes]) != expected[:sizeBytes]; !c.isHTTP1 {
			c.prefaceSizeBytes += sizeBytes
			c.isHTTP2.Store(c.prefaceSizeBytes == len(http2Preface))
		}
		return sizeBytes, err
	case c.remainingBytes > 0:
		sizeBytes, err = input.Read(buffer[:min(len(buffer), c.remainingBytes)])
		c.remainingBytes -= sizeBytes
		return sizeBytes, err
	}
	sizeBytes, err = input.Read(buffer[:min(len(buffer), frameHeaderSizeBytes-c.headerSizeBytes)])
	if c.headerSizeBytes += copy(c.header[c.headerSizeBytes:], buffer[:sizeBytes]); c.headerSizeBytes < frameHeaderSizeBytes {
		return sizeBytes, err
	}
	c.headerSizeBytes, c.remainingBytes = 0, int(binary.BigEndian.Uint32(c.header[:])>>8)
	if streamID := binary.BigEndian.Uint32(c.header[5:]) & streamIDMask; c.header[3] == headersFrameType && streamID > c.lastStreamID {
		if c.lastStreamID = streamID; !c.acquireStream() {
			return 0, errUnhandledStreams
		}
	}
	return sizeBytes, err
}

// acquireStream counts a new stream. At the limit it waits for the connection's earlier ones, and reports whether one was released.
func (c *streamCounter) acquireStream() bool {
	var timeout <-chan time.Time
	for !c.tryAcquireStream() {
		if timeout == nil {
			timeout = time.After(handlerStartTimeout)
		}
		select {
		case <-c.releases:
		case <-timeout:
			return c.tryAcquireStream()
		}
	}
	return true
}

func (c *streamCounter) tryAcquireStream() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.count >= unhandledStreamAllowance && c.totalCount.Load() >= maxUnhandledStreamCount {
		return false
	}
	if !c.isClosed && c.count < maxHTTP2StreamCount { // net/http refuses further streams.
		c.count++
		c.totalCount.Add(1)
	}
	return true
}

// releaseStreams stops counting up to count streams. isClosed ends all counting.
func (c *streamCounter) releaseStreams(count int, isClosed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count = min(count, c.count)
	c.count, c.isClosed = c.count-count, c.isClosed || isClosed
	c.totalCount.Add(int64(-count))
	select {
	case c.releases <- struct{}{}:
	default:
	}
}
