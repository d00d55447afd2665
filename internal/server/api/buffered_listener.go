package api

import (
	"bufio"
	"net"
)

// bufferedListener buffers the reads of its connections. Over cleartext, the HTTP/2 server would
// otherwise make two system calls per frame.
type bufferedListener struct{ net.Listener }

func (l bufferedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		return &bufferedConnection{tcpConnection, tcpConnection, bufio.NewReader(connection)}, nil
	}
	return connection, err
}

// writeCloser lets net/http deliver an error answer before it closes a connection with an unread body.
type writeCloser interface{ CloseWrite() error }

type bufferedConnection struct {
	net.Conn
	writeCloser
	reader *bufio.Reader
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
