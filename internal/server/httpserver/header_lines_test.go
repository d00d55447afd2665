package httpserver

import (
	"bufio"
	"crypto/tls"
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
