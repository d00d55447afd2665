package api_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNodeWithoutTheNewestMemoKeyLeavesMemosToItsMembersOtherNode(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	keys := &fixture.Genesis.Configuration.Members[0].Keys
	keys.Memo = slices.Concat(keys.Memo, protocoltest.NewMember(99).Keys.Memo)
	ledger, transfer := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture), protocoltest.NewTransfer(1, 1, 0, 100, 0)
	transfer.Memo = make([]byte, 200) // No key of the node opens it.
	ledger.CommitOperations(transfer)
	node := ledger.Nodes[0]
	for _, path := range []string{"/v1/transfers/member-001/" + transfer.ID.String(), "/v1/transfers", "/v1/ledger", "/v1/events", "/v1/accounts/member-000/usd/statement"} {
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(node, http.MethodGet, path, "").status, path)
	}
	require.Equal(t, http.StatusOK, sendRequest(node, http.MethodGet, "/v1/transfers?omit_memos=true", "").status)
}

func TestNodeWithoutTheNewestMemoKeyReportsTheTransfersThatItPays(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	keys := &fixture.Genesis.Configuration.Members[0].Keys
	keys.Memo = slices.Concat(keys.Memo, protocoltest.NewMember(99).Keys.Memo)
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture)
	ledger.StartFinalizing()
	for _, result := range must(ledger.Nodes[0].Client.SubmitTransfers(t.Context(), newTransfers(2, "invoice"), wait)) {
		require.Nil(t, result.Error)
		require.Equal(t, client.StatusFinal, result.Status)
		require.True(t, result.IsMemoUnreadable)
	}
}

func TestNodeWithoutTheNewestMemoKeyListsAndDecidesApprovals(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	keys := &fixture.Genesis.Configuration.Members[0].Keys
	keys.Memo = slices.Concat(keys.Memo, protocoltest.NewMember(99).Keys.Memo)
	ledger, ctx, transfer := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture), t.Context(), newTransfers(1, "invoice")[0]
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	payer := connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "0"})
	assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, transfer, wait)))
	approvals, err := node.Client.ListApprovals(ctx)
	require.NoError(t, err)
	require.True(t, approvals[0].Operation.IsMemoUnreadable)
	decided, err := node.Client.DecideApproval(ctx, approvals[0].ID, client.ApprovalApproved)
	require.NoError(t, err)
	require.Equal(t, client.ApprovalApproved, decided.Status)
	require.Equal(t, client.StatusFinal, must(payer.SubmitTransfer(ctx, transfer, wait)).Status)
	paid := must(node.Client.ListApprovals(ctx))[0].Operation
	require.Equal(t, client.StatusFinal, paid.Status)
	require.True(t, paid.IsMemoUnreadable)
}
