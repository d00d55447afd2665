package api_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// approveSignedTransfer approves a client-signed batch with transfer. submitBatch repeats its request, and returns the refusal.
func approveSignedTransfer(t *testing.T, node *apitest.Node, transfer client.TransferRequest) (approvalID string, submitBatch func() error) {
	secret, seed := connectWithToken(t, node, payerRequest).Token, protocoltest.GetSeed(0, "payment")
	signer := must(client.NewSigner(must(node.Client.GetNetwork(t.Context())), node.Member, ed25519.NewKeyFromSeed(seed[:])))
	batch := must(signer.SignTransfers(transfer))[0]
	submitBatch = func() error {
		results, err := connectWithSecret(node, secret).SubmitBatch(t.Context(), batch, client.Options{})
		if err == nil && results[0].Error != nil {
			return results[0].Error
		}
		return err
	}
	return approveWithToken(t, node, node.Client, submitBatch), submitBatch
}

func TestDeclineWithoutAPaymentKeyOutlastsAnOverwrittenTokensDirectory(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedger(t, 1), newExpiringTransfer("5")
	node := ledger.AddRestartableNode()
	restartNode(ledger, node, func() { node.LacksPaymentKey = true })
	ledger.StartFinalizing()
	approvalID, submitBatch := approveSignedTransfer(t, node, transfer)
	overwriteFiles := copyTokenFiles(t, ledger, node)
	require.NoError(t, declinePayment(t, node, approvalID))
	overwriteFiles()
	assertCode(t, client.CodeApprovalDeclined, submitBatch())

	restartNode(ledger, node, func() { node.LacksPaymentKey = false })
	cancelled := must(node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, untilTerminal))
	require.Equal(t, []any{client.StatusRejected, "DS02"}, []any{cancelled.Status, cancelled.Reason})
}

func TestDeclineWithoutAPaymentKeyWaitsForTheCancellationByAnotherNode(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedgerWithSecondary(t), newExpiringTransfer("5")
	other, keyless := ledger.Nodes[0], ledger.Nodes[1]
	restartNode(ledger, keyless, func() { keyless.LacksPaymentKey = true })
	ledger.StartFinalizing()
	approvalID, _ := approveSignedTransfer(t, keyless, transfer)
	ledger.SendTokens(other, keyless)
	require.NoError(t, runInBackground(func() error { return declinePayment(t, keyless, approvalID) }, func() {
		ledger.SendTokens(keyless, other)
		ledger.SendTokens(other, keyless)
	}))
	repeated := must(other.Client.SubmitTransfer(t.Context(), transfer, untilTerminal))
	require.Equal(t, []any{client.StatusRejected, "DS02"}, []any{repeated.Status, repeated.Reason})
}
