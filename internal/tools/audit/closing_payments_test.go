package audit

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestPaymentsExportFailsAtANodeThatLacksAPayment(t *testing.T) {
	paid := protocoltest.NewTransfer(1, 0, 1, 5, 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(map[string]any{"operations": []client.Operation{{ID: paid.ID.String(), Type: protocol.KindTransfer.String(), Status: client.StatusPending}}})
	}))
	defer server.Close()
	node, err := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}, MaxAttemptCount: 1})
	require.NoError(t, err)
	exporter := &paymentsExporter{node: node, member: "member-000"}
	err = exporter.addTransfers(t.Context(), []ledger.Entry{{Position: 7, Operation: &paid, Outcome: protocol.OutcomeApplied}})
	require.ErrorContains(t, err, "is paid at position 7, but the node reports it as pending")
}
