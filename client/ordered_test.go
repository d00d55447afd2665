package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestNoPartOfASplitRequestFollowsATransferThatNeedsAnApproval(t *testing.T) {
	t.Parallel()
	node := newScriptedClient(t, respondInTurn(respondWithStatus(http.StatusRequestEntityTooLarge, "too large"),
		respondWithText(`{"results":[{"error":{"status":403,"code":"approval_required"}}]}`), respondWithText(`{"results":[{"status":"pending"}]}`)))
	for _, result := range must(node.SubmitOrderedTransfers(t.Context(), newTransfers(2), client.Options{})) {
		require.NotNil(t, result.Error)
		require.Equal(t, client.CodeApprovalRequired, result.Error.Code)
	}
}
