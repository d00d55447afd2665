package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// executeUncommittedTransfer leaves a transfer with the EndToEndId E2E-1 beyond every node's checkpoint, which is then in the past.
func executeUncommittedTransfer(t *testing.T, ledger *apitest.Ledger) client.TransferRequest {
	transfer := submitStandingOrder(t, ledger, ledger.Nodes[0], 30*time.Minute)
	ledger.ExecuteBlock(1)
	time.Sleep(time.Until(ledger.GetTime()))
	return transfer
}

func TestReturnWithoutAnIDWaitsForATransferBeyondTheCheckpoint(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	executeUncommittedTransfer(t, ledger)
	ledger.Commit()
	executeUncommittedTransfer(t, ledger)
	_, body := postMessageWhileFinalizing(ledger, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"))
	require.Contains(t, body, "can identify more than one transfer")
}

func TestReturnFindsAnOriginalBeyondTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, element := range []string{"OrgnlUETR", "OrgnlEndToEndId"} {
		t.Run(element, func(t *testing.T) {
			t.Parallel()
			ledger := apitest.NewMessageLedger(t, 2)
			ledger.CommitOperations()
			reference := map[string]string{"OrgnlUETR": executeUncommittedTransfer(t, ledger).ID, "OrgnlEndToEndId": "E2E-1"}[element]
			status, body := postMessageWhileFinalizing(ledger, formatReturnOf("<"+element+">"+reference+"</"+element+">"))
			require.Less(t, status, http.StatusBadRequest, body)
		})
	}
}

func TestRecallFindsAnOriginalBeyondTheCheckpoint(t *testing.T) {
	t.Parallel()
	ledger := newSecondaryMessageLedger(t)
	ledger.CommitOperations()
	postStandingOrder(t, ledger, 1)
	ledger.ExecuteBlock(1)
	status, body := postMessageWhileFinalizing(ledger, formatRecallWith(formatOriginalGroup("M1")))
	require.Less(t, status, http.StatusBadRequest, body)
}

func TestUnknownIDOfAnOriginalNeedsNoMemoScope(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	creditor, id := r.Nodes[1], apitest.FormatUETR(1)
	authorization := "Bearer " + must(creditor.Client.CreateToken(t.Context(), client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeSubmit}})).Secret
	for element, expected := range map[string]int{
		"OrgnlUETR": http.StatusUnprocessableEntity, "OrgnlClrSysRef": http.StatusUnprocessableEntity, "OrgnlEndToEndId": http.StatusForbidden,
	} {
		status, body := postMessage(creditor, "", formatReturnOf("<"+element+">"+iso20022.FormatClearingReference(id)+"</"+element+">"), "Authorization", authorization)
		require.Equal(t, expected, status, "%s: %s", element, body)
	}
	creditor.SetState(client.NodeStalled)
	status, body := postMessage(creditor, "", formatReturnOf("<OrgnlUETR>"+id+"</OrgnlUETR>"), "Authorization", authorization)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
}
