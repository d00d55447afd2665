package api_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// callbackReader calls onRead before each Read.
type callbackReader struct {
	io.Reader
	onRead func()
}

func (r callbackReader) Read(buffer []byte) (int, error) {
	r.onRead()
	return r.Reader.Read(buffer)
}

func TestRowBuiltInVersion3AndAdmittedInVersion4DoesNotPayAfterItsVariant(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
	node, row, unrelated, variant, later := ledger.Nodes[0], newFileRow(""), newFileRow(""), newFileRow("january"), newRemittance()
	unrelated.Amount = "7.77"
	payVariant := func() {
		ledger.CommitActivation(protocol.Version4)
		must(node.Client.SubmitTransfer(t.Context(), variant, client.Options{}))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, variant.ID))
	}
	// The handler reads the node's status between building the last row and admitting the first.
	encoded := must(json.Marshal(client.BulkRequest{Transfers: []client.TransferRequest{row, unrelated}}))
	body, recorder := callbackReader{bytes.NewReader(encoded), func() { node.SetStatusHook(payVariant) }}, httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/transfers/bulk", body)
	request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "Content-Type": {"application/json"}}
	node.Handler.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusOK, recorder.Code, recorder.Body)
	require.Equal(t, "rejected FF01", finalizeTransfer(t, ledger, node, row.ID))
	require.Equal(t, "final ", finalizeTransfer(t, ledger, node, unrelated.ID))
	must(node.Client.SubmitTransfer(t.Context(), later, client.Options{}))
	require.Equal(t, "final ", finalizeTransfer(t, ledger, node, later.ID))
	remittances{t: t, other: node.Client}.assertAuditPasses()
}

func TestVariantDoesNotPayAfterAVersion3RowThatFollowedItsCheck(t *testing.T) {
	t.Parallel()
	for _, sharesBlock := range []bool{false, true} {
		ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
		node, row, variant, unequal := ledger.Nodes[0], newFileRow(""), newFileRow("january"), newFileRow("january")
		must(node.Client.SubmitTransfer(t.Context(), row, client.Options{}))
		delayed := ledger.DelayBatches(1)
		ledger.CommitActivation(protocol.Version4)
		must(node.Client.SubmitTransfer(t.Context(), variant, client.Options{}))
		variantBatch := delayVersion4Batch(ledger)
		if !sharesBlock {
			ledger.CommitDelayedBatches(delayed)
			delayed = nil
		}
		ledger.CommitDelayedBatches(append(delayed, variantBatch))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, row.ID))
		require.Equal(t, "rejected FF01", finalizeTransfer(t, ledger, node, variant.ID))

		// A later check finds row in the history, and compares the memo too.
		assertCode(t, client.CodeEqualPayment, getError(node.Client.SubmitTransfer(t.Context(), newFileRow("january"), client.Options{})))
		unequal.Memo = "another invoice"
		must(node.Client.SubmitTransfer(t.Context(), unequal, client.Options{}))
		require.Equal(t, "final ", finalizeTransfer(t, ledger, node, unequal.ID))
		remittances{t: t, other: node.Client}.assertAuditPasses()
	}
}

func newVersion3Remittances(t *testing.T) remittances {
	ledger := apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4))
	return remittances{ledger, t, ledger.Nodes[0].Client, ledger.Nodes[1].Client, ledger.Nodes[2].Client}
}

func TestPlainTransferInTransitAtTheActivationPaysAfterARowWithItsAmount(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	node, own, named, row := r.Nodes[0], newTransfer("100"), newTransfer("100"), newFileRow("january")
	must(node.Client.SubmitTransfer(ctx, own, client.Options{}))
	must(connectWithToken(t, node, submittingClerk).Client.SubmitTransfers(ctx, []client.TransferRequest{named}, client.Options{}))
	releasedRow := newRemittance() // The file commands of earlier releases ask for no check.
	must(node.Client.SubmitTransfers(ctx, []client.TransferRequest{releasedRow}, client.Options{OmitMemos: true}))
	delayed := r.DelayBatches(3)
	r.CommitActivation(protocol.Version4)
	must(node.Client.SubmitTransfer(ctx, row, client.Options{}))
	r.CommitDelayedBatches(append([]*protocol.Batch{delayVersion4Batch(r.Ledger)}, delayed...))
	for id, expected := range map[string]string{row.ID: "final ", own.ID: "final ", named.ID: "final ", releasedRow.ID: "rejected FF01"} {
		require.Equal(t, expected, finalizeTransfer(t, r.Ledger, node, id))
	}
	r.assertAuditPasses()
}

// delayVersion4Batch discards the batches that the router resends from protocol version 3.
func delayVersion4Batch(ledger *apitest.Ledger) *protocol.Batch {
	for {
		for _, batch := range ledger.DelayBatches(1) {
			if batch.NeedsVersion4 {
				return batch
			}
		}
	}
}

func TestPlainTransfersPayAtANodeThatHoldsARowOfVersion3(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	stopped, row, variant, earlier, later := r.AddRestartableNode(), newFileRow(""), newFileRow("january"), newTransfer("100"), newTransfer("100")
	must(stopped.Client.SubmitTransfers(ctx, []client.TransferRequest{row, earlier}, client.Options{}))
	r.StopNode(stopped)
	r.CommitActivation(protocol.Version4)
	must(r.debtor.SubmitTransfer(ctx, variant, client.Options{}))
	require.Equal(t, "final ", finalizeTransfer(t, r.Ledger, r.Nodes[0], variant.ID))
	r.StartAfterCatchUp(stopped)
	must(stopped.Client.SubmitTransfer(ctx, later, client.Options{}))
	r.StopNode(stopped)
	r.ResumeNode(stopped) // It signs all three with one reference.
	for id, expected := range map[string]string{row.ID: "rejected FF01", earlier.ID: "final ", later.ID: "final "} {
		require.Equal(t, expected, finalizeTransfer(t, r.Ledger, stopped, id))
	}
	r.assertAuditPasses()
}

// revokeAfterActivation requires that the fence of the token clerk becomes final, and that its revocation is not confirmed.
func revokeAfterActivation(t *testing.T, ledger *apitest.Ledger, node *apitest.Node) {
	result := make(chan error, 1)
	go func() { result <- getError(node.Client.RevokeToken(t.Context(), "clerk")) }()
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	require.ErrorContains(t, <-result, "can pay until")
}

func newDebtorSigner(t *testing.T, node *apitest.Node) *client.Signer {
	seed := protocoltest.GetSeed(0, "payment")
	return must(client.NewSigner(must(node.Client.GetNetwork(t.Context())), remitter, ed25519.NewKeyFromSeed(seed[:])))
}

func TestRevocationEndsOnlyItsTokensOperationsOfVersion3(t *testing.T) {
	t.Parallel()
	for _, isSignedAgain := range []bool{false, true} {
		r, ctx := newVersion3Remittances(t), t.Context()
		stopped, otherRequest := r.AddRestartableNode(), submittingClerk
		otherRequest.Name = "other"
		connectWithToken(t, r.Nodes[0], submittingClerk)
		thief, other := connectWithToken(t, stopped, submittingClerk).Client, connectWithToken(t, stopped, otherRequest).Client
		stolen, stolenRow, stolenBulkItem, later := newTransfer("1"), newFileRow(""), newTransfer("8"), newTransfer("4")
		own, otherRow, otherBulkItem := newTransfer("2"), newFileRow(""), newTransfer("16")
		must(thief.SubmitTransfers(ctx, []client.TransferRequest{stolen, stolenRow}, client.Options{}))
		must(thief.SubmitTransfers(ctx, []client.TransferRequest{stolenBulkItem}, client.Options{OmitMemos: true}))
		must(other.SubmitTransfers(ctx, []client.TransferRequest{otherRow, otherBulkItem}, client.Options{OmitMemos: true}))
		must(stopped.Client.SubmitTransfer(ctx, own, client.Options{}))
		delayed := r.DelayBatches(6)
		r.StopNode(stopped)
		r.CommitActivation(protocol.Version4)
		revokeAfterActivation(t, r.Ledger, r.Nodes[0])
		if !isSignedAgain {
			r.CommitDelayedBatches(delayed)
		}
		r.StartAfterCatchUp(stopped)
		must(stopped.Client.SubmitTransfer(ctx, later, client.Options{}))
		for _, transfer := range []client.TransferRequest{stolen, stolenRow, stolenBulkItem} {
			require.Equal(t, "rejected DS02", finalizeTransfer(t, r.Ledger, stopped, transfer.ID), transfer.Amount)
		}
		for _, transfer := range []client.TransferRequest{own, otherRow, otherBulkItem, later} {
			require.Equal(t, "final ", finalizeTransfer(t, r.Ledger, stopped, transfer.ID), transfer.Amount)
		}
		r.assertAuditPasses()
	}
}

func TestSignerOfVersion3PaysAfterARevocation(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	signer := newDebtorSigner(t, r.Nodes[0])
	connectWithToken(t, r.Nodes[0], submittingClerk)
	r.CommitActivation(protocol.Version4)
	revokeAfterActivation(t, r.Ledger, r.Nodes[0])
	r.StartFinalizing()
	for _, node := range []*client.Client{r.debtor, r.other} {
		results := must(node.SubmitBatch(ctx, must(signer.SignTransfers(newTransfer("1")))[0], untilTerminal))
		require.Equal(t, client.StatusFinal, results[0].Status)
	}
	r.assertAuditPasses()
}

func TestRevocationEndsCounterLegsOfVersion3(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	stolen, later := newOffer(""), newOffer("")
	stolen.CounterLeg = must(connectWithToken(t, r.Nodes[0], submittingClerk).Client.SignCounterLeg(ctx, stolen))
	r.CommitActivation(protocol.Version4)
	revokeAfterActivation(t, r.Ledger, r.Nodes[0])
	r.StartFinalizing()
	r.expectState(client.StatusRejected, "DS02")(r.creditor.SubmitExchange(ctx, stolen.ExchangeRequest, untilTerminal))
	later.CounterLeg = must(r.debtor.SignCounterLeg(ctx, later))
	r.expectState(client.StatusFinal, "")(r.creditor.SubmitExchange(ctx, later.ExchangeRequest, untilTerminal))
	r.assertAuditPasses()
}

func TestRevocationEndsExchangesOfVersion3(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	stolen, later := newOffer(""), newOffer("")
	stolen.CounterLeg, later.CounterLeg = must(r.debtor.SignCounterLeg(ctx, stolen)), must(r.debtor.SignCounterLeg(ctx, later))
	must(connectWithToken(t, r.Nodes[1], submittingClerk).Client.SubmitExchange(ctx, stolen.ExchangeRequest, client.Options{}))
	delayed := r.DelayBatches(1)
	r.CommitActivation(protocol.Version4)
	revokeAfterActivation(t, r.Ledger, r.Nodes[1])
	r.CommitDelayedBatches(delayed)
	r.StartFinalizing()
	r.expectState(client.StatusRejected, "DS02")(r.creditor.SubmitExchange(ctx, stolen.ExchangeRequest, untilTerminal))
	r.expectState(client.StatusFinal, "")(r.creditor.SubmitExchange(ctx, later.ExchangeRequest, untilTerminal))
	r.assertAuditPasses()
}

func TestRevocationIsConfirmedOnlyOnceNoOperationOfVersion3CanPay(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context()
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, submittingClerk).Client
	must(node.Client.CreateToken(ctx, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}}))
	ledger.CommitActivation(protocol.Version4)
	must(node.Client.CreateToken(ctx, client.TokenRequest{Name: "later", Scopes: submittingClerk.Scopes}))
	revokeAfterActivation(t, ledger, node)
	ledger.StartFinalizing()
	assertCode(t, client.CodeUnauthenticated, getError(clerk.SubmitTransfer(ctx, newTransfer("1"), client.Options{})))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "reader")))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "later")))
	ledger.PassDuplicateWindow()
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "clerk")))
}

func TestSignerOfVersion3PaysAfterARowWithItsAmount(t *testing.T) {
	t.Parallel()
	r, ctx := newVersion3Remittances(t), t.Context()
	signer := newDebtorSigner(t, r.Nodes[0])
	r.CommitActivation(protocol.Version4)
	r.submitWhileFinalizing(newFileRow("january"))
	r.StartFinalizing()
	batch := must(signer.SignTransfers(newTransfer("100")))[0]
	for _, node := range []*client.Client{r.debtor, r.debtor, r.other} {
		require.Equal(t, client.StatusFinal, must(node.SubmitBatch(ctx, batch, untilTerminal))[0].Status)
	}
	r.assertBalance(remitter, "999800.00", "0.00")
	r.assertAuditPasses()
}

func TestSignerOfVersion3DoesNotPayAfterACutoff(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewVersion3Fixture(5, 5, 5)
	member := fixture.Genesis.Configuration.Members[0]
	member.IsProducer, member.IsSigner = false, false
	ledger := apitest.NewLedgerFrom(t, 2, fixture)
	f, signer, transfer := cutoffFixture{ledger, t, ledger.Nodes[0]}, newDebtorSigner(t, ledger.Nodes[0]), newTransfer("100")
	f.CommitActivation(protocol.Version4)
	f.enactChange(governance.Change{Suspend: []string{remitter}})
	f.enactChange(governance.Change{Reinstate: []string{remitter}})
	f.StartFinalizing()
	require.Equal(t, "DS02", must(f.node.Client.SubmitBatch(t.Context(), must(signer.SignTransfers(transfer))[0], untilTerminal))[0].Reason)
}

func TestTransferOfVersion3ReturnsItsAmountToTheDailyLimit(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	r, ctx := newVersion3Remittances(t), t.Context()
	node, earlier, later := r.Nodes[0], newTransfer("30"), newTransfer("50")
	earlier.CreditAccount, later.CreditAccount = "unknown", "unknown"
	clerk := connectWithLimit(t, node, client.TokenLimit{Daily: "100"})
	must(clerk.SubmitTransfer(ctx, earlier, client.Options{}))
	require.Equal(t, "rejected AC03", finalizeTransfer(t, r.Ledger, node, earlier.ID))
	require.Equal(t, "0.00", getSpentToday(t, node))
	must(clerk.SubmitTransfers(ctx, []client.TransferRequest{later}, client.Options{OmitMemos: true}))
	delayed := r.DelayBatches(1)
	r.CommitActivation(protocol.Version4)
	r.CommitDelayedBatches(delayed)
	require.Equal(t, "rejected AC03", finalizeTransfer(t, r.Ledger, node, later.ID))
	require.Equal(t, "0.00", getSpentToday(t, node))
}

func newFutureDatedTransfer() client.TransferRequest {
	transfer, id := newTransfer("1"), protocol.NewDatedID()
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().AddDate(1, 0, 0).UnixMilli()))[2:])
	transfer.ID = id.String()
	return transfer
}

func TestTransferOfVersion3WithAFutureDatedIDGetsItsOutcome(t *testing.T) {
	t.Parallel()
	for expected, downtime := range map[client.Status]time.Duration{client.StatusFinal: 0, client.StatusExpired: 2 * time.Hour} {
		r, ctx := newVersion3Remittances(t), t.Context()
		stopped, transfer := r.AddRestartableNode(), newFutureDatedTransfer()
		must(stopped.Client.SubmitTransfer(ctx, transfer, client.Options{}))
		r.StopNode(stopped)
		r.CommitActivation(protocol.Version4)
		r.submitWhileFinalizing(newTransfer("1")) // Its outcome shows that the outbox has applied the activation.
		// A repeat at another node must not get a permanent error while the first attempt can pay.
		assertCode(t, client.CodeUnavailable, getError(r.debtor.SubmitTransfer(ctx, transfer, client.Options{})))
		for range 4 { // A node refuses transfers if its checkpoint is older than the maximum lifetime.
			r.AdvanceTime(downtime / 4)
			r.CommitOperations()
			r.submitWhileFinalizing(newTransfer("1"))
		}
		if downtime > 0 {
			r.expectProblem(client.CodeInvalidField, "id")(r.debtor.SubmitTransfer(ctx, newFutureDatedTransfer(), client.Options{}))
		}
		r.StartAfterCatchUp(stopped)
		require.Equal(t, expected, finalizeOperation(t, r.Ledger, stopped, transfer.ID).Status)
		r.assertAuditPasses()
	}
}

func (r remittances) submitWhileFinalizing(transfer client.TransferRequest) {
	result := make(chan error, 1)
	go func() { result <- getError(r.debtor.SubmitTransfer(r.t.Context(), transfer, untilTerminal)) }()
	r.FinalizeUntil("the transfer", func() bool { return len(result) > 0 })
	r.checkError(<-result)
}
