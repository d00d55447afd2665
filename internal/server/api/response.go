package api

import (
	"bytes"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
)

// chunkSizeBytes is how much of a long response is buffered before it is written.
const chunkSizeBytes = 64 << 10

// stepSizeBytes ends one step of a history read. A client that stops reading holds only that output.
const stepSizeBytes = 256 << 10

// Header values are shared, since assigning them saves an allocation per request.
var (
	jsonContentType    = []string{"application/json"}
	problemContentType = []string{"application/problem+json"}
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func acquireBuffer() *bytes.Buffer { return bufferPool.Get().(*bytes.Buffer) }

func releaseBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= 2*stepSizeBytes {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

// clearWriteDeadline must precede any wait after a write, because HTTP/2 resets a stream at its deadline even if no
// write is pending. httpserver.BoundedWriter sets the deadline of each write. A failure means that the client is gone.
func clearWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
}

// writeBody ignores write errors, which mean that the client is gone.
func writeBody(writer http.ResponseWriter, status int, contentType []string, body []byte) {
	writer.Header()["Content-Type"] = contentType
	writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(status)
	_, _ = writer.Write(body)
}

func writeJSON(writer http.ResponseWriter, status int, value any) error {
	return writeDocument(writer, status, jsonContentType, value)
}

// writeOperation is writeJSON for an operation.
func writeOperation(writer http.ResponseWriter, status int, operation *client.Operation) error {
	document := responseStream{Buffer: acquireBuffer()}
	defer releaseBuffer(document.Buffer)
	document.appendOperation(operation)
	if document.err == nil {
		document.WriteByte('\n')
		writeBody(writer, status, jsonContentType, document.Bytes())
	}
	return document.err
}

func writeDocument(writer http.ResponseWriter, status int, contentType []string, value any) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	if err := json.MarshalWrite(buffer, value); err != nil {
		return err
	}
	buffer.WriteByte('\n')
	writeBody(writer, status, contentType, buffer.Bytes())
	return nil
}

// responseStream writes a long 200 response in constant memory. After an error it discards its input.
type responseStream struct {
	*bytes.Buffer
	writer http.ResponseWriter
	err    error
	// hasUnflushedOutput is set while net/http may buffer the end of a chunk.
	hasUnflushedOutput bool
	isProtobuf         bool
}

func newResponseStream(writer http.ResponseWriter, contentType []string) *responseStream {
	writer.Header()["Content-Type"] = contentType
	return &responseStream{Buffer: acquireBuffer(), writer: writer}
}

// appendJSON only buffers, so it never waits for the client.
func (s *responseStream) appendJSON(value any) {
	if s.err == nil {
		s.err = json.MarshalWrite(s.Buffer, value)
	}
}

func (s *responseStream) appendStrings(texts ...string) {
	for _, text := range texts {
		s.WriteString(text)
	}
}

func (s *responseStream) writeChunkIfFull() {
	if s.Len() >= chunkSizeBytes {
		s.writeChunk()
	}
}

func (s *responseStream) writeChunk() {
	if s.err == nil {
		_, s.err = s.writer.Write(s.Bytes())
		s.hasUnflushedOutput = true
		clearWriteDeadline(s.writer)
	}
	s.Reset()
}

// flushOutput sends everything written so far to the client.
func (s *responseStream) flushOutput() {
	if s.writeChunk(); s.err == nil {
		s.err = http.NewResponseController(s.writer).Flush()
		s.hasUnflushedOutput = false
		clearWriteDeadline(s.writer)
	}
}

// finishResponse writes the remainder. After an error it aborts the connection or stream, so that the client
// cannot take a truncated response for a complete one.
func (s *responseStream) finishResponse() {
	s.writeChunk()
	releaseBuffer(s.Buffer)
	if s.err != nil {
		panic(http.ErrAbortHandler)
	}
}
