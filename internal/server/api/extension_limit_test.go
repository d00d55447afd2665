package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestBatchWithALabelThatNoReturnCouldHoldIsRefused(t *testing.T) {
	ledger := apitest.NewLedger(t, 2)
	submitLabeled := func(sizeBytes int) client.Result {
		transfer := protocoltest.NewTransfer(uint64(sizeBytes), 0, 1, 1, time.Now().Add(time.Minute).UnixMilli())
		transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionLabel, make([]byte, sizeBytes))
		response := sendRequest(ledger.Nodes[0], http.MethodPost, "/v1/batches", encodeJSON(client.SignedBatch{Encoded: ledger.SignBatch(transfer).Encoded}))
		require.Equal(t, http.StatusOK, response.status, string(response.body))
		return decodeResponse[client.Results](response).Results[0]
	}
	require.Nil(t, submitLabeled(1000).Error)
	require.ErrorContains(t, submitLabeled(12_280).Error, "exceeds the maximum 1024")
}
