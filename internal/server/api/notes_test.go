package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNoteConsumesItsIDWithoutAnApprovalOrAnEvent(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node, id, wait := ledger.Nodes[0], uuid.NewString(), client.Options{Wait: true}
	token := must(node.Client.CreateToken(t.Context(), client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "0"}},
	}))
	response := sendRequest(node, "POST", "/v1/notes?wait=final", `{"id": "`+id+`", "label": "first"}`, "Authorization", "Bearer "+token.Secret)
	require.Equal(t, http.StatusOK, response.status, string(response.body))

	note := must(node.Client.SubmitNote(t.Context(), client.NoteRequest{ID: id, Label: "first"}, wait))
	require.Equal(t, []any{"note", client.StatusFinal, "first"}, []any{note.Type, note.Status, note.Label})
	_, err := node.Client.SubmitNote(t.Context(), client.NoteRequest{ID: id, Label: "second"}, wait)
	require.True(t, client.HasCode(err, client.CodeIDConflict), err)
	_, err = node.Client.SubmitNote(t.Context(), client.NoteRequest{ID: uuid.NewString(), Label: strings.Repeat("x", 65)}, wait)
	require.True(t, client.HasCode(err, client.CodeInvalidField), err)
	require.Greater(t, must(node.Client.PassBarrier(t.Context())).LedgerSize, *note.Position+1)

	transfer := must(node.Client.SubmitTransfer(t.Context(), newRemittance(), wait))
	for event, err := range node.Client.StreamEvents(t.Context(), client.EventQuery{}) {
		require.NoError(t, err)
		require.Equal(t, transfer.ID, event.ID)
		break
	}
}

func TestVersion3RefusesANoteRetryablyAndPassesABarrier(t *testing.T) {
	node := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)).Nodes[0]
	response := sendRequest(node, "POST", "/v1/notes", `{"id": "`+uuid.NewString()+`"}`)
	require.Equal(t, http.StatusServiceUnavailable, response.status)
	require.Contains(t, string(response.body), "version 4")
	require.Zero(t, must(node.Client.PassBarrier(t.Context())).LedgerSize)
}
