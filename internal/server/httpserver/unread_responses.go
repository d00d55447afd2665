package httpserver

import (
	"container/list"
	"net/http"
	"time"
)

const (
	// bufferedSizeBytes is what net/http buffers of a response.
	bufferedSizeBytes = 4 << 10
	// streamSizeBytes is the memory of a request that is blocked in a write, without the data.
	streamSizeBytes = 24 << 10
	// The limits of the unread responses on connections that never presented a token, and on the others.
	anonymousUnreadLimitBytes     = 64 << 20
	authenticatedUnreadLimitBytes = 256 << 20
	// deadlineRefreshInterval spares consecutive writes a message to the goroutine of an HTTP/2 connection.
	deadlineRefreshInterval = time.Second
)

// writeQueue holds the blocked writes that no other limit bounds, oldest first. ConnectionTable.mutex guards it.
type writeQueue struct {
	writes    list.List // Of *blockedWrite.
	sizeBytes int
}

type blockedWrite struct {
	connection *Connection
	sizeBytes  int
	queue      *writeQueue
	element    *list.Element // Nil once the write has left queue.
}

func (w *blockedWrite) removeLocked() {
	if w.element != nil {
		w.queue.writes.Remove(w.element)
		w.queue.sizeBytes -= w.sizeBytes
		w.element = nil
	}
}

// beginWrite counts a write until endWrite. Beyond the limit it closes the connections of the oldest writes, because
// a refusal would be one more unread response, and a stream cannot be reset while the client reads nothing.
func (c *Connection) beginWrite(sizeBytes int) *blockedWrite {
	t := c.table
	t.mutex.Lock()
	added, limitBytes := &blockedWrite{connection: c, sizeBytes: streamSizeBytes + sizeBytes, queue: &t.anonymousWrites}, anonymousUnreadLimitBytes
	if c.hasPresentedToken {
		added.queue, limitBytes = &t.authenticatedWrites, authenticatedUnreadLimitBytes
	}
	var evicted []*Connection
	for added.queue.sizeBytes+added.sizeBytes > limitBytes && added.queue.writes.Len() > 0 {
		oldest := added.queue.writes.Front().Value.(*blockedWrite)
		oldest.removeLocked()
		if oldest.connection.evictLocked() {
			evicted = append(evicted, oldest.connection)
		}
	}
	added.element = added.queue.writes.PushBack(added)
	added.queue.sizeBytes += added.sizeBytes
	t.mutex.Unlock()
	for _, connection := range evicted {
		connection.Close()
	}
	return added
}

func (c *Connection) endWrite(write *blockedWrite) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	write.removeLocked()
}

// BoundedWriter bounds the duration of every write, and the memory that unread responses hold.
type BoundedWriter struct {
	http.ResponseWriter
	Connection *Connection // Nil without Serve.
	isHTTP2    bool
	// streams is set while it counts the request's stream as unhandled.
	streams *streamCounter
	// IsAdmitted is set while the request holds a slot of its class. IsMetered is set if the budget also covers its response.
	IsAdmitted, IsMetered bool
	isFinished            bool
	deadline              time.Time
	// CompleteHeader, unless nil, is called once before the header is sent.
	CompleteHeader func(http.Header)
}

// WrapWriter returns writer itself if it is a BoundedWriter.
func WrapWriter(writer http.ResponseWriter, request *http.Request) *BoundedWriter {
	if bounded, isBounded := writer.(*BoundedWriter); isBounded {
		return bounded
	}
	connection, _ := request.Context().Value(connectionKey{}).(*Connection)
	return &BoundedWriter{ResponseWriter: writer, Connection: connection, isHTTP2: request.ProtoMajor == 2}
}

// ReleaseStream stops counting the stream as unhandled, because another limit counts it: that of its class, or that of unread responses.
func (w *BoundedWriter) ReleaseStream() {
	if w.streams != nil {
		w.streams.releaseStreams(1, false)
		w.streams = nil
	}
}

// Unwrap serves http.ResponseController.
func (w *BoundedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// SetWriteDeadline serves http.ResponseController.
func (w *BoundedWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

// refreshDeadline ignores a failure, after which the server's WriteTimeout still applies.
func (w *BoundedWriter) refreshDeadline() {
	if deadline := time.Now().Add(writeTimeout); deadline.Sub(w.deadline) > deadlineRefreshInterval {
		_ = w.SetWriteDeadline(deadline)
	}
}

func (w *BoundedWriter) isCounted(sizeBytes int) bool {
	return w.Connection != nil && (!w.IsAdmitted || (!w.IsMetered && sizeBytes > bufferedSizeBytes))
}

func (w *BoundedWriter) prepareHeader() {
	if w.CompleteHeader != nil {
		w.CompleteHeader(w.Header())
		w.CompleteHeader = nil
	}
}

// WriteHeader implements http.ResponseWriter.
func (w *BoundedWriter) WriteHeader(status int) {
	w.prepareHeader()
	w.ResponseWriter.WriteHeader(status)
}

func (w *BoundedWriter) Write(data []byte) (int, error) {
	w.prepareHeader()
	w.refreshDeadline()
	if w.isCounted(len(data)) {
		defer w.Connection.endWrite(w.Connection.beginWrite(len(data)))
	}
	w.ReleaseStream()
	return w.ResponseWriter.Write(data)
}

// FlushError serves http.ResponseController.
func (w *BoundedWriter) FlushError() error {
	w.prepareHeader()
	w.refreshDeadline()
	if w.isCounted(0) {
		defer w.Connection.endWrite(w.Connection.beginWrite(0))
	}
	w.ReleaseStream()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// FinishResponse waits until the client has room for the rest of an HTTP/2 response. net/http would do so after the
// handler's return, where no limit counts the stream. The limit on connections bounds HTTP/1.1 responses.
func (w *BoundedWriter) FinishResponse(request *http.Request) {
	if w.isFinished {
		return
	}
	w.isFinished = true
	w.refreshDeadline()
	if w.isHTTP2 {
		request.Body.Close() // Frees the unread part.
		_ = w.FlushError()   // An error means that the client is gone.
	}
}
