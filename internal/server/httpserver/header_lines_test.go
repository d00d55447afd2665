package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnfinishedHeaderIsRefusedOnceItHasTooManyLines(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		address, clientConfig, _ := startServer(t, usesTLS)
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		if usesTLS {
			connection = tls.Client(connection, clientConfig)
		}
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		reader := bufio.NewReader(connection)
		sendRequest := func(text string) int {
			_, err := io.WriteString(connection, text)
			require.NoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			return response.StatusCode
		}
		body := strings.Repeat("line\n", 5000)
		for range 3 { // Neither a body nor an earlier request counts.
			request := fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n%s\r\n%s", len(body), strings.Repeat("A: b\r\n", 126), body)
			require.Equal(t, http.StatusOK, sendRequest(request))
		}
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, sendRequest("\r\nGET / HTTP/1.1\r\nHost: node\r\n"+strings.Repeat("A:\n", 300)))
	}
}

func TestBodyOfAPipelinedRequestIsNotCountedAsItsHeader(t *testing.T) {
	t.Parallel()
	address, _, _ := startServer(t, false)
	body := strings.Repeat("a\n", 2000)
	header := fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", len(body))
	for _, readSizeBytes := range []int{1 << 10, 4 << 10} {
		for offset := range 40 { // The end of the second header passes the end of a read.
			const template = "GET / HTTP/1.1\r\nHost: node\r\nPadding: %s\r\n\r\n"
			first := fmt.Sprintf(template, strings.Repeat("a", readSizeBytes+offset-len(template)-len(header)))
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			_, err = io.WriteString(connection, first+header+body+"GET / HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
			require.NoError(t, err)
			responses, err := io.ReadAll(connection)
			require.NoError(t, errors.Join(err, connection.Close()))
			require.Equal(t, 3, strings.Count(string(responses), "200 OK"), "offset %d: %s", readSizeBytes+offset, responses)
		}
	}
}
