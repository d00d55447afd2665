package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"time"
)

// plainHTTPResponse is the response to a client that omits TLS.
const plainHTTPResponse = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"

// sessionListener terminates TLS itself, because net/http would hide the HTTP/2 frames from streamCounter. net/http then
// recognizes HTTP/2 by its preface.
type sessionListener struct {
	limitedListener
	ctx       context.Context
	tlsConfig *tls.Config // Nil for cleartext.
	errorLog  *log.Logger
}

func (l *sessionListener) Accept() (net.Conn, error) {
	accepted, err := l.limitedListener.Accept()
	if err != nil {
		return nil, err
	}
	connection := accepted.(*Connection)
	added := &session{plaintextConnection: connection, connection: connection, streams: newStreamCounter(&l.table.unhandledStreamCount)}
	if l.tlsConfig != nil {
		encrypted := tls.Server(connection, l.tlsConfig)
		added.plaintextConnection, added.runHandshake = encrypted, func() error { return l.runHandshake(encrypted) }
	}
	return added, nil
}

// runHandshake returns io.EOF after a failure, to which net/http sends no response.
func (l *sessionListener) runHandshake(encrypted *tls.Conn) error {
	ctx, cancel := context.WithTimeout(l.ctx, readHeaderTimeout)
	defer cancel()
	err := encrypted.HandshakeContext(ctx)
	if err == nil {
		return encrypted.SetReadDeadline(time.Now().Add(readHeaderTimeout))
	}
	if invalid, isInvalid := errors.AsType[tls.RecordHeaderError](err); isInvalid && invalid.Conn != nil {
		_, _ = io.WriteString(invalid.Conn, plainHTTPResponse) // An error means that the client is gone.
	}
	l.errorLog.Printf("%s from %s: %v", handshakeErrorPrefix, encrypted.RemoteAddr(), err)
	encrypted.Close()
	return io.EOF
}

type plaintextConnection interface {
	net.Conn
	CloseWrite() error
}

// session is a connection as net/http uses it.
type session struct {
	plaintextConnection
	connection  *Connection
	streams     *streamCounter
	headerLines headerLineCounter
	isRefused   bool // Set by the Read that has sent the response of refuseHeader.
	// runHandshake is nil without TLS, and after the first Read.
	runHandshake func() error
}

func (s *session) Read(buffer []byte) (int, error) {
	if runHandshake := s.runHandshake; runHandshake != nil {
		s.runHandshake = nil
		if err := runHandshake(); err != nil {
			return 0, err
		}
	}
	if s.headerLines.isAboveLimit() && !s.isRefused {
		s.isRefused = true
		s.refuseHeader()
	}
	if s.isRefused {
		return 0, errHeaderRefused
	}
	if s.streams.isHTTP1 && !s.headerLines.isComplete.Load() {
		buffer = buffer[:min(len(buffer), maxHeaderReadSizeBytes)]
	}
	sizeBytes, err := s.streams.readFrames(s.plaintextConnection, buffer)
	if s.streams.isHTTP1 {
		s.headerLines.countLines(buffer[:sizeBytes])
	}
	if errors.Is(err, errUnhandledStreams) {
		s.connection.table.evictions.Inc()
		s.connection.Close()
	}
	return sizeBytes, err
}

func (s *session) Close() error {
	s.streams.releaseStreams(maxHTTP2StreamCount, true)
	return s.plaintextConnection.Close()
}
