package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// unreadResponse sends its status to statuses at its write, which blocks until release is closed.
type unreadResponse struct {
	*httptest.ResponseRecorder
	statuses chan<- int
	release  <-chan struct{}
}

func (r unreadResponse) Write(data []byte) (int, error) {
	r.statuses <- r.Code
	<-r.release
	return len(data), nil
}

func TestUnreadIDListsAreChargedToTheirToken(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const memoSizeBytes, escapedByteCount, tokenLimitBytes = 2000, len(`\u0001`), 128 << 20
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	node := ledger.Nodes[0]
	var transfers []client.TransferRequest
	var ids []string
	for range client.MaxIDListLength {
		transfer := newTransfer("0.01")
		transfer.Memo = strings.Repeat("\x01", memoSizeBytes)
		transfers, ids = append(transfers, transfer), append(ids, transfer.ID)
	}
	must(node.Client.SubmitTransfers(t.Context(), transfers, untilTerminal))
	reader := connectWithToken(t, node, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead, client.ScopeReadMemos}})

	var handlers sync.WaitGroup
	release := make(chan struct{})
	releaseResponses := sync.OnceFunc(func() {
		close(release)
		handlers.Wait()
	})
	defer releaseResponses()
	startLookup := func(token string) (status int) {
		request := httptest.NewRequest(http.MethodGet, "/v1/transfers/known?include_operations=true&ids="+strings.Join(ids, ","), nil)
		request.Header.Set("Authorization", "Bearer "+token)
		statuses := make(chan int, 1)
		handlers.Go(func() { node.Handler.ServeHTTP(unreadResponse{httptest.NewRecorder(), statuses, release}, request) })
		return <-statuses
	}
	status := startLookup(reader.Token)
	require.Equal(t, http.StatusOK, status)
	for heldBytes := 0; status == http.StatusOK; status = startLookup(reader.Token) {
		heldBytes += client.MaxIDListLength * memoSizeBytes * escapedByteCount
		require.LessOrEqual(t, heldBytes, tokenLimitBytes)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Equal(t, http.StatusOK, startLookup(node.Token))
	releaseResponses()
	require.Equal(t, http.StatusOK, startLookup(reader.Token))
}
