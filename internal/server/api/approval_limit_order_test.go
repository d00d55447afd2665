package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRowAtTheApprovalLimitStillPostponesNoLaterRow(t *testing.T) {
	t.Parallel()
	const maxWaitingCount = 1000
	ledger := apitest.NewLedger(t, 1)
	ledger.AdvanceTime(10 * time.Minute) // The checkpoint stays current on a slow machine.
	ledger.CommitOperations()
	node := ledger.Nodes[0]
	head := node.GetStore().GetHead()
	token := must(node.Tokens.CreateToken(node.Tokens.FindToken(node.Token), payerRequest, head.Configuration.Currencies, head.Checkpoint.LedgerSize))
	payer := connectWithSecret(node, token.Secret)
	var transfers []client.TransferRequest
	for range maxWaitingCount - 1 {
		transfers = append(transfers, newTransfer("5"))
	}
	must(payer.SubmitTransfers(t.Context(), transfers, client.Options{}))
	// The first row needs an approval, and the whole balance.
	isLaterRowSent := func(expectedCode string) bool {
		results := must(payer.SubmitTransfers(t.Context(), []client.TransferRequest{newTransfer("1000000"), newTransfer("0.01")}, client.Options{}))
		require.Equal(t, expectedCode, results[0].Error.Code)
		return results[1].Error == nil
	}
	require.False(t, isLaterRowSent(client.CodeApprovalRequired))
	testtier.RequireKnownIssue(t, "approval-limit-reorders-file", isLaterRowSent(client.CodeLimitExceeded))
}

func TestRowBeyondANodesShareStillPostponesNoLaterRow(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	node := ledger.Nodes[0]
	head := node.GetStore().GetHead()
	request := client.TokenRequest{Name: "files", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1500000"}}}
	token := must(node.Tokens.CreateToken(node.Tokens.FindToken(node.Token), request, head.Configuration.Currencies, head.Checkpoint.LedgerSize))
	// The first row needs the whole balance. It is within the limit, so the member's other node can hold it.
	results := must(connectWithSecret(node, token.Secret).SubmitTransfers(t.Context(), []client.TransferRequest{newTransfer("1000000"), newTransfer("0.01")}, client.Options{}))
	require.Equal(t, client.CodeLimitExceeded, results[0].Error.Code)
	testtier.RequireKnownIssue(t, "limit-at-other-node-reorders-file", results[1].Error == nil)
}
