package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestNoTransferBeyondTheBulkLimitFollowsOneThatAwaitsApproval(t *testing.T) {
	t.Parallel()
	finalResults := strings.Repeat(`,{"status":"final"}`, client.MaxBulkTransferCount-1)
	node := newScriptedClient(t, respondInTurn(respondWithText(`{"results":[{"error":{"status":403,"code":%q}}%s]}`, client.CodeApprovalRequired, finalResults),
		respondWithText(`{"results":[{"status":"pending"}]}`)))
	last := must(node.SubmitOrderedTransfers(t.Context(), newTransfers(client.MaxBulkTransferCount+1), client.Options{}))[client.MaxBulkTransferCount]
	require.NotNil(t, last.Error)
	require.Equal(t, client.CodeApprovalRequired, last.Error.Code)
}
