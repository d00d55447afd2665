package knownissues

import (
	"crypto/ed25519"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// apiReproducers has further names of the rows in README.md. Each function reports whether its bug shows, and requires
// that the responses describe it.
var apiReproducers = map[string]func(*testing.T) bool{
	"version-3-payment-survives-fence": isVersion3PaymentPaidAfterFence,
	"version-3-transfer-resembles-row": isVersion3TransferRejectedAfterRow,

	"pending-without-payment-key": isTransferPendingWithoutPaymentKey,

	"evicted-total-permits-excess-return": isExcessReturnPaidAfterEviction,

	"listing-omits-undetermined-rows": isUndeterminedRowOmitted,

	"version-3-revocation-ends-no-payment": isSentTransferPaidAfterVersion3Revocation,
	"version-3-exchange-gets-ds02":         isUnrelatedExchangeRejectedAfterRevocation,
	"decline-cannot-be-confirmed":          isDeclineUnconfirmedAfterRestore,

	"go-user-agent-lookup-gets-conflict": isLookupOfGoProgramRefused,
	"failover-refused-for-undated-ids":   isFailoverRefusedForUndatedID,
	"undecryptable-memo-is-final":        isUndecryptableMemoPaid,
	"audit-omits-checks":                 isUnsignedTransferAudited,

	"daily-limit-overcharges": isInterruptedRequestCharged,

	"signed-offers-are-not-recoverable": isLostOfferPaidButUnlisted,

	"reindex-refuses-files": isRecentSearchRefusedDuringReindexing,

	"reference-index-secret-survives-rotation": isNewReferenceConfirmedWithOldKey,

	"replaced-payment-key-signs-backup": isBackupOfReplacedKeyAuthentic,
}

func TestKnownIssuesOfTheAPIStillShow(t *testing.T) {
	for name, isShown := range apiReproducers {
		t.Run(name, func(t *testing.T) {
			require.True(t, isShown(t), "the bug is gone; turn its reproducer into a test of the API, and remove its row from README.md")
		})
	}
}

func newTransfer() client.TransferRequest {
	return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "100", Currency: "USD"}
}

// signTransfer returns a batch of the member of node that cites its checkpoint. Release 0.3.0 signs the same bytes for a token.
func signTransfer(t *testing.T, node *apitest.Node, transfer client.TransferRequest) client.SignedBatch {
	network, err := node.Client.GetNetwork(t.Context())
	require.NoError(t, err)
	seed := protocoltest.GetSeed(0, "payment")
	signer, err := client.NewSigner(network, node.Member, ed25519.NewKeyFromSeed(seed[:]))
	require.NoError(t, err)
	batches, err := signer.SignTransfers(transfer)
	require.NoError(t, err)
	return batches[0]
}

func finalizeTransfer(t *testing.T, ledger *apitest.Ledger, id string) (transfer client.Operation) {
	ledger.FinalizeBatchesUntil("a terminal status", func() bool {
		transfer, _ = ledger.Nodes[0].Client.GetTransfer(t.Context(), ledger.Nodes[0].Member, id, client.Options{})
		return transfer.Status.IsTerminal()
	})
	return transfer
}

// In isVersion3PaymentPaidAfterFence, a producer withholds the batch until the fence is final.
func isVersion3PaymentPaidAfterFence(t *testing.T) bool {
	ledger, ctx, stolen := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context(), newTransfer()
	node, relay := ledger.Nodes[0], ledger.Nodes[1]
	_, err := node.Client.CreateToken(ctx, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}})
	require.NoError(t, err)
	_, err = relay.Client.SubmitBatch(ctx, signTransfer(t, node, stolen), client.Options{})
	require.NoError(t, err)
	withheld := ledger.DelayBatches(1)
	ledger.StopNode(relay)
	ledger.CommitActivation(protocol.Version4)
	revocationErr := make(chan error, 1)
	go func() {
		_, err := node.Client.RevokeToken(ctx, "clerk")
		revocationErr <- err
	}()
	ledger.FinalizeUntil("the revocation", func() bool { return len(revocationErr) > 0 })
	_, err = node.Client.GetTransfer(ctx, node.Member, stolen.ID, client.Options{})
	require.True(t, client.IsAbsent(err), "the transfer has an entry before its batch is released: %v", err)
	ledger.CommitDelayedBatches(withheld)
	if finalizeTransfer(t, ledger, stolen.ID).Status != client.StatusFinal {
		return false
	}
	require.ErrorContains(t, <-revocationErr, "a payment that release 0.3.0 accepted from it can pay until")
	return true
}

func isVersion3TransferRejectedAfterRow(t *testing.T) bool {
	ledger, ctx, transfer, row := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context(), newTransfer(), newTransfer()
	node, relay := ledger.Nodes[0], ledger.Nodes[1]
	batch := signTransfer(t, node, transfer)
	ledger.CommitActivation(protocol.Version4)
	row.Memo, row.DuplicateCheck = "another invoice", &client.DuplicateCheck{Origin: "january"}
	_, err := node.Client.SubmitTransfer(ctx, row, client.Options{})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, ledger, row.ID).Status)
	_, err = relay.Client.SubmitBatch(ctx, batch, client.Options{})
	require.NoError(t, err)
	result := finalizeTransfer(t, ledger, transfer.ID)
	if result.Status == client.StatusFinal {
		return false
	}
	require.Equal(t, "FF01", result.Reason)
	require.Contains(t, result.ReasonDetail, "protocol version 3")
	transfer.ID = result.RetryID // The README's advice.
	_, err = node.Client.SubmitTransfer(ctx, transfer, client.Options{})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, ledger, transfer.ID).Status)
	return true
}
