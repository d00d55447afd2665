package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestKnownIDsHaveTheOperationsOfSingleLookups(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	node := ledger.Nodes[0]
	final, rejected, pending := newTransfer("1"), newTransfer("99999999999"), newTransfer("2")
	final.Payment, pending.Memo = &client.PaymentDetails{Debtor: client.Party{Name: "Bo"}, Creditor: client.Party{Name: "Ada"}}, "private"
	must(node.Client.SubmitTransfers(t.Context(), []client.TransferRequest{final, rejected}, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	must(node.Client.SubmitTransfer(t.Context(), pending, client.Options{}))
	ids := []string{final.ID, rejected.ID, pending.ID}

	reader := must(node.Client.CreateToken(t.Context(), client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}}))
	for token, expectedMemo := range map[string]string{node.Token: pending.Memo, reader.Secret: ""} {
		caller := must(client.New(client.Config{Node: client.Endpoint{URL: node.URL, Token: token}}))
		expected := client.IDList{IDs: ids}
		for _, id := range ids {
			operation := must(caller.GetTransfer(t.Context(), node.Member, id, client.Options{}))
			operation.Payment, operation.Timeline = nil, nil
			expected.Operations = append(expected.Operations, operation)
		}
		require.Equal(t, expectedMemo, expected.Operations[2].Memo)
		require.Equal(t, expected, must(caller.LookUpKnownIDs(t.Context(), append(ids, uuid.NewString()))))
		path := "/v1/transfers/known?include_operations=true&ids=" + strings.Join(ids, ",")
		require.Equal(t, expected, decodeResponse[client.IDList](sendRequest(node, http.MethodGet, path, "", "Authorization", "Bearer "+token)))
	}
}

func TestStatementIsEqualInBothMediaTypes(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	node, transfer := ledger.Nodes[0], newTransfer("1")
	transfer.Memo = "Faktura å"
	must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	const path = "/v1/accounts/member-000/usd/statement"
	expected := decodeResponse[client.Statement](sendRequest(node, http.MethodGet, path, ""))
	require.Equal(t, transfer.Memo, expected.Entries[0].Memo)
	require.Equal(t, expected, must(node.Client.ReadStatement(t.Context(), client.StatementQuery{Member: node.Member, Account: "usd"})))
	require.Equal(t, protobufHeaders[1], sendRequest(node, http.MethodGet, path, "", protobufHeaders...).header.Get("Content-Type"))
}
