package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRepeatedReturnWithoutAnIDNeedsNoLaterCheckpoint(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	executeUncommittedTransfer(t, ledger)
	message := formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>")
	status, body := postMessageWhileFinalizing(ledger, message)
	require.Less(t, status, http.StatusBadRequest, body)
	time.Sleep(time.Until(ledger.GetTime())) // The checkpoint is then before the request, and no other follows.
	status, body = postMessage(ledger.Nodes[1], "", message)
	require.Less(t, status, http.StatusBadRequest, body)
}
