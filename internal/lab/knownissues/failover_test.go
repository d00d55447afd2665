package knownissues

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func isFailoverRefusedForUndatedID(t *testing.T) bool {
	testLedger := apitest.NewLedger(t, 2)
	testLedger.StartFinalizingWithHeartbeat()
	failedNode := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failedNode.Close()
	submitWithID := func(id string) error {
		transfer := newTransfer()
		transfer.ID = id
		sender := requireValue(client.New(client.Config{
			Node: client.Endpoint{URL: failedNode.URL, Token: "unused"}, FailoverNodes: []client.Endpoint{testLedger.Nodes[1].Endpoint},
			Genesis: requireValue(testLedger.Nodes[0].Client.GetGenesis(t.Context())), MaxAttemptCount: 2,
		}))
		return getError(sender.SubmitBatch(t.Context(), signTransfer(t, testLedger.Nodes[0], transfer), client.Options{}))
	}
	require.NoError(t, submitWithID(client.NewID()))
	return errors.Is(submitWithID(apitest.FormatUETR(1)), client.ErrUndatedID)
}
