package api_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// This shows the cause, since the delay depends on the link: each export has every approval with its memo, even without a change.
func TestKnownIssueEachExportRepeatsAllApprovals(t *testing.T) {
	t.Parallel()
	const approvalCount, memoSizeBytes = 20, 2000
	node := apitest.NewLedger(t, 1).Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	var transfers []client.TransferRequest
	for range approvalCount {
		transfer := newTransfer("5")
		transfer.Memo = strings.Repeat("x", memoSizeBytes)
		transfers = append(transfers, transfer)
	}
	must(payer.SubmitTransfers(t.Context(), transfers, client.Options{}))
	must(node.Tokens.ExportState())
	repeatedExport := bytes.Join(must(node.Tokens.ExportState()), nil)
	testtier.RequireKnownIssue(t, "approvals-fill-uplink", len(repeatedExport) > approvalCount*memoSizeBytes)
}
