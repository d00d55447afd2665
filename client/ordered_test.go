package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestNoPartOfASplitRequestFollowsATransferThatWasHeldBack(t *testing.T) {
	t.Parallel()
	for code, status := range map[string]int{client.CodeApprovalRequired: http.StatusForbidden, client.CodeUnknownPrecedingID: http.StatusConflict} {
		node := newScriptedClient(t, respondInTurn(respondWithStatus(http.StatusRequestEntityTooLarge, "too large"),
			respondWithText(`{"results":[{"error":{"status":%d,"code":%q}}]}`, status, code), respondWithText(`{"results":[{"status":"pending"}]}`)))
		for _, result := range must(node.SubmitOrderedTransfers(t.Context(), newTransfers(2), client.Options{})) {
			require.NotNil(t, result.Error, code)
			require.Equal(t, code, result.Error.Code)
		}
	}
}
