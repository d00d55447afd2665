package httpserver

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// pipeResponseWriter writes the body to a connection without a buffer.
type pipeResponseWriter struct {
	net.Conn
}

func (pipeResponseWriter) Header() http.Header { return http.Header{} }
func (pipeResponseWriter) WriteHeader(int)     {}

func TestLargeWriteStillTimesOutWhileItsClientReads(t *testing.T) {
	const writeSizeBytes, readBytesPerSecond = 2 << 20, 16 << 10
	var writeErr error
	synctest.Test(t, func(*testing.T) {
		serverEnd, clientEnd := net.Pipe()
		readerDone := make(chan struct{})
		go func() {
			defer close(readerDone)
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, clientEnd, readBytesPerSecond)
			}
		}()
		_, writeErr = WrapWriter(pipeResponseWriter{serverEnd}, httptest.NewRequest(http.MethodGet, "/", nil)).Write(make([]byte, writeSizeBytes))
		serverEnd.Close()
		<-readerDone
	})
	testtier.RequireKnownIssue(t, "steady-reader-loses-stream", writeErr != nil)
}
