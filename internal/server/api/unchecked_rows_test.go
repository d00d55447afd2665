package api_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRowThatIsPendingAtTheActivationDoesNotPayAfterItsVariant(t *testing.T) {
	t.Parallel()
	for _, restartsAgain := range []bool{false, true} {
		ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
		primary, stopped := ledger.Nodes[0], ledger.AddRestartableNode()
		row, unrelated, variant, later := newFileRow(""), newRemittance(), newFileRow("january"), newRemittance()
		unrelated.Amount = "7.77"
		must(stopped.Client.SubmitTransfers(t.Context(), []client.TransferRequest{row, unrelated}, client.Options{}))
		ledger.StopNode(stopped)
		ledger.CommitActivation(protocol.Version4)
		must(primary.Client.SubmitTransfer(t.Context(), variant, client.Options{}))
		require.Equal(t, client.StatusFinal, finalizeOperation(t, ledger, primary, variant.ID).Status)

		if ledger.StartAfterCatchUp(stopped); restartsAgain {
			ledger.StopNode(stopped)
			ledger.ResumeNode(stopped)
		}
		require.Equal(t, "FF01", finalizeOperation(t, ledger, stopped, row.ID).Reason)
		require.Equal(t, client.StatusFinal, finalizeOperation(t, ledger, stopped, unrelated.ID).Status)

		// The log tells a plain transfer of version 4 from an older one.
		must(stopped.Client.SubmitTransfer(t.Context(), later, client.Options{}))
		if restartsAgain {
			ledger.StopNode(stopped)
			ledger.ResumeNode(stopped)
		}
		require.Equal(t, client.StatusFinal, finalizeOperation(t, ledger, stopped, later.ID).Status)
	}
}

func TestOnlyTheRequestOfAReleasedFileCommandGetsAnUnrequestedDuplicateCheck(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfer(t.Context(), newFileRow("january"), untilTerminal))
	const path, releasedAgent = "/v1/transfers/bulk?omit_memos=true", "Go-http-client/1.1"
	for name, test := range map[string]struct {
		path           string
		id             uuid.UUID
		header         http.Header
		expectedStatus int
		isRefused      bool
	}{
		"released command": {path, uuid.New(), http.Header{"User-Agent": {releasedAgent}}, http.StatusConflict, true},
		"behind a proxy":   {path, uuid.New(), http.Header{"User-Agent": {"gateway/1"}, "Accept-Encoding": {"gzip"}}, http.StatusOK, true},
		"after a 413":      {path + "&timeout=30s&wait=reserved", uuid.New(), http.Header{"User-Agent": {releasedAgent}}, http.StatusConflict, true},
		"with memos":       {"/v1/transfers/bulk", uuid.New(), http.Header{}, http.StatusOK, false},
		"dated ID":         {path, must(uuid.NewV7()), http.Header{}, http.StatusOK, false},
		"explicit checks":  {path, uuid.New(), http.Header{client.ExplicitChecksHeader: {"true"}}, http.StatusOK, false},
	} {
		transfer, recorder := newRemittance(), httptest.NewRecorder()
		transfer.ID = test.id.String()
		body := must(json.Marshal(client.BulkRequest{Transfers: []client.TransferRequest{transfer}}))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, bytes.NewReader(body))
		request.Header = test.header
		request.Header.Set("Authorization", "Bearer "+node.Token)
		request.Header.Set("Content-Type", "application/json")
		node.Handler.ServeHTTP(recorder, request)
		require.Equal(t, test.expectedStatus, recorder.Code, "%s: %s", name, recorder.Body)
		require.Equal(t, test.isRefused && recorder.Code == http.StatusOK, bytes.Contains(recorder.Body.Bytes(), []byte(`"error"`)), name)
		require.Equal(t, test.isRefused, bytes.Contains(recorder.Body.Bytes(), []byte(client.ExplicitChecksHeader)), name)
	}
	transfer := newRemittance()
	transfer.ID = uuid.NewString()
	require.Nil(t, must(node.Client.SubmitTransfers(t.Context(), []client.TransferRequest{transfer}, client.Options{OmitMemos: true}))[0].Error)
}
