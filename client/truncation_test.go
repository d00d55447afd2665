package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// newTruncatingClient returns a client whose first response has half of its body. Only with
// hasContentLength does the transport notice that.
func (f *failoverFixture) newTruncatingClient(hasContentLength bool) *client.Client {
	var requestCount atomic.Int64
	return must(client.New(client.Config{Node: startServer(f.t, f.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		f.Nodes[0].Handler.ServeHTTP(recorder, request)
		body := recorder.Body.String()
		if writer.Header().Set("Content-Type", recorder.Header().Get("Content-Type")); hasContentLength {
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		}
		if writer.WriteHeader(recorder.Code); requestCount.Add(1) == 1 {
			body = body[:len(body)/2]
		}
		fmt.Fprint(writer, body)
	})}))
}

func TestTruncatedResponseIsNoResult(t *testing.T) {
	f := newFailoverFixture(t)
	for _, hasContentLength := range []bool{false, true} {
		node, query := f.newTruncatingClient(hasContentLength), client.StatementQuery{Member: "member-000", Account: "usd"}
		require.ErrorContains(t, node.WriteStatementMessage(f.ctx, io.Discard, query), "incomplete")
		require.NoError(t, node.WriteStatementMessage(f.ctx, io.Discard, query))

		_, err := f.newTruncatingClient(hasContentLength).SubmitTransfers(f.ctx, []client.TransferRequest{newTransfer("")}, wait)
		require.NoError(t, err)
		_, err = f.newTruncatingClient(hasContentLength).GetTransfer(f.ctx, "member-000", newTransfer("").ID, client.Options{})
		require.True(t, client.HasCode(err, client.CodeNotFound), "%v", err)
	}
}
