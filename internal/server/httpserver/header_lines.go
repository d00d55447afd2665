package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
)

// net/http keeps about 70 times the size of a short HTTP/1.1 header field, from before any handler can check the request.
// See journal/bugs/uncharged-request-memory.md.
const (
	// maxHeaderLineCount exceeds the number of fields that the API accepts, so that its handler refuses a request near that limit.
	maxHeaderLineCount = 160
	// maxHeaderReadSizeBytes bounds the lines that net/http gets beyond that limit.
	maxHeaderReadSizeBytes = 1 << 10
	// refusalLingerDuration lets the client read the refusal before the unread rest of its request resets the connection.
	refusalLingerDuration = 500 * time.Millisecond
)

// errHeaderRefused has the type of a failed read, after which net/http sends no response of its own.
var errHeaderRefused = &net.OpError{Op: "read", Err: errors.New("the request has too many header lines")}

// headerLineCounter counts the lines of the HTTP/1.1 header that a connection is receiving. It misses those that arrive in one read
// with an earlier request.
type headerLineCounter struct {
	// isComplete is set from the end of the header until the connection is idle.
	isComplete atomic.Bool
	// Only the goroutine that reads a header uses these.
	lineCount   int
	hasLineText bool
}

// beginHeader must precede the first read of a connection's next request.
func (c *headerLineCounter) beginHeader() {
	c.lineCount, c.hasLineText = 0, false
	c.isComplete.Store(false)
}

// isAboveLimit applies when net/http asks for more input. If the last read has completed a pipelined header, and the lines were
// those of its body, the handler has begun by then.
func (c *headerLineCounter) isAboveLimit() bool {
	return !c.isComplete.Load() && c.lineCount > maxHeaderLineCount
}

// countLines takes the result of a read.
func (c *headerLineCounter) countLines(data []byte) {
	for hasLineEnd := true; hasLineEnd && !c.isComplete.Load(); {
		var text []byte
		text, data, hasLineEnd = bytes.Cut(data, []byte("\n"))
		c.hasLineText = c.hasLineText || (len(text) > 0 && string(text) != "\r")
		switch {
		case !hasLineEnd:
		case c.hasLineText:
			c.lineCount, c.hasLineText = c.lineCount+1, false
		case c.lineCount > 0: // net/http skips an empty line before a request.
			c.isComplete.Store(true)
		}
	}
}

// refuseHeader sends the 431 of a header above maxHeaderLineCount. Its errors mean that the client is gone or does not read.
func (s *session) refuseHeader() {
	problem := NewProblem(http.StatusRequestHeaderFieldsTooLarge, client.CodeRequestTooLarge, "the request has more than %d header lines", maxHeaderLineCount)
	body, _ := json.Marshal(problem) // Its strings are valid UTF-8.
	response := http.Response{
		StatusCode: problem.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"application/problem+json"}},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	var encoded bytes.Buffer
	_ = response.Write(&encoded)
	_ = s.SetWriteDeadline(time.Now().Add(refusalLingerDuration))
	_, _ = s.Write(encoded.Bytes())
	_ = s.CloseWrite()
	time.Sleep(refusalLingerDuration)
}
