package api_test

import (
	"crypto/ed25519"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func readEncodedOperation(t *testing.T, node *apitest.Node, id string) *protocol.Operation {
	for _, entry := range must(node.Client.ReadLedger(t.Context(), client.LedgerQuery{Limit: 100, IncludeEncoding: true})).Entries {
		if entry.ID == id {
			return new(must(codec.Decode(entry.Encoded, protocol.ReadOperation)))
		}
	}
	t.Fatalf("the ledger lacks operation %s", id)
	return nil
}

func newMemberSigner(t *testing.T, ledger *apitest.Ledger, member protocol.MemberIndex) *client.Signer {
	node, seed := ledger.Nodes[member], protocoltest.GetSeed(member, "payment")
	return must(client.NewSigner(must(node.Client.GetNetwork(t.Context())), node.Member, ed25519.NewKeyFromSeed(seed[:])))
}

func TestReceiptHasTheEnvelopeOnlyToDiscloseIt(t *testing.T) {
	t.Parallel()
	ledger, transfer, ctx := apitest.NewLedger(t, 3), newRemittance(), t.Context()
	ledger.StartFinalizing()
	other := ledger.Nodes[2]
	must(ledger.Nodes[0].Client.SubmitTransfer(ctx, transfer, untilTerminal))
	genesis := must(protocol.ParseGenesis(must(other.Client.GetGenesis(ctx))))
	for _, node := range ledger.Nodes {
		for _, omitMemos := range []bool{false, true} {
			options, expectedMemo := client.Options{OmitMemos: omitMemos}, transfer.Memo
			if omitMemos || node == other {
				expectedMemo = ""
			}
			document := must(receiptbuilder.Verify(genesis, must(node.Client.GetReceipt(ctx, remitter, transfer.ID, options))))
			operation := must(codec.Decode(document.Proof.Operation, protocol.ReadOperation))
			require.Equal(t, []any{true, expectedMemo, expectedMemo == ""}, []any{document.HasMemo, document.Memo, operation.LacksEnvelope()})
			found := must(node.Client.GetTransfer(ctx, remitter, transfer.ID, options))
			require.Equal(t, []any{client.StatusFinal, expectedMemo, false}, []any{found.Status, found.Memo, found.IsMemoUnreadable})
		}
	}
	returned := must(ledger.Nodes[1].Client.ReturnTransfer(ctx, newReturn(transfer.ID, "1"), untilTerminal))
	require.Equal(t, client.StatusFinal, returned.Status)
	proof := must(protocol.DecodeEntryProof(readEncodedOperation(t, other, returned.ID).Extensions.GetValue(protocol.ExtensionEntryProof)))
	require.True(t, proof.Operation.LacksEnvelope())
	remittances{t: t, other: other.Client}.assertAuditPasses()
}

func TestRepeatAtANodeWithoutTheEnvelopeIsNoConflict(t *testing.T) {
	t.Parallel()
	ledger, transfer, ctx := apitest.NewLedger(t, 3), newRemittance(), t.Context()
	ledger.StartFinalizing()
	transfer.ID = client.NewID()
	signer, debtor, other := newMemberSigner(t, ledger, 0), ledger.Nodes[0].Client, ledger.Nodes[2].Client
	first, resealed := must(signer.SignTransfers(transfer))[0], must(signer.SignTransfers(transfer))[0]
	position := must(debtor.SubmitBatch(ctx, first, untilTerminal))[0].Position
	require.True(t, readEncodedOperation(t, ledger.Nodes[2], transfer.ID).LacksEnvelope())
	inline := must(protocol.DecodeBatch(first.Encoded)).Operations[0]
	inline.MemoForm = protocol.MemoInline
	for _, repeat := range []client.SignedBatch{first, {Encoded: ledger.SignBatch(inline).Encoded}} {
		require.Equal(t, position, must(other.SubmitBatch(ctx, repeat, untilTerminal))[0].Position)
	}
	require.Equal(t, position, must(debtor.SubmitBatch(ctx, resealed, untilTerminal))[0].Position)
	results, err := other.SubmitBatch(ctx, resealed, client.Options{})
	var problem *client.Problem
	require.ErrorAs(t, err, &problem, results)
	require.Equal(t, http.StatusServiceUnavailable, problem.Status)
}

func TestMemosOfVersion3StayValidAfterTheActivation(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context()
	node, pending, later := ledger.Nodes[0], newRemittance(), newRemittance()
	agreeToExchange := func() client.ExchangeRequest {
		exchange := client.ExchangeRequest{TransferRequest: newRemittance(), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1", Currency: "EUR"}}
		exchange.ExpiresAt = time.Now().Add(30 * time.Minute)
		exchange.CounterLeg = must(newMemberSigner(t, ledger, 1).SignCounterLeg(client.ExchangeOffer{Debtor: remitter, ExchangeRequest: exchange}))
		return exchange
	}
	earlierExchange := agreeToExchange()
	must(node.Client.SubmitTransfer(ctx, pending, client.Options{}))
	delayed := ledger.DelayBatches(1)
	ledger.CommitActivation(protocol.Version4)
	require.Equal(t, client.StatusPending, must(node.Client.SubmitTransfer(ctx, pending, client.Options{})).Status)
	ledger.CommitDelayedBatches(delayed)
	ledger.StartFinalizing()
	laterExchange := agreeToExchange()
	for id, isDetachable := range map[string]bool{
		must(node.Client.SubmitTransfer(ctx, pending, untilTerminal)).ID:         false,
		must(node.Client.SubmitExchange(ctx, earlierExchange, untilTerminal)).ID: false,
		must(node.Client.SubmitTransfer(ctx, later, untilTerminal)).ID:           true,
		must(node.Client.SubmitExchange(ctx, laterExchange, untilTerminal)).ID:   false, // Debtors of release 0.3.0 build only that form.
	} {
		received := must(ledger.Nodes[1].Client.GetTransfer(ctx, remitter, id, untilTerminal))
		require.Equal(t, []any{client.StatusFinal, pending.Memo, isDetachable}, []any{received.Status, received.Memo, readEncodedOperation(t, node, id).IsDetachable()})
	}
}

func TestOwnOperationWithoutItsEnvelopeIsNotDescribed(t *testing.T) {
	t.Parallel()
	ledger, transfer, ctx := apitest.NewLedger(t, 2), newRemittance(), t.Context()
	must(ledger.Nodes[0].Client.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Nodes[1].RemoveTentativeEnvelopes()
	_, err := ledger.Nodes[1].Client.GetTransfer(ctx, remitter, transfer.ID, client.Options{})
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, http.StatusGone, problem.Status)
}

func TestCancellationThatHoldsOnlyADescriptorIsDescribedWithoutItsAttempt(t *testing.T) {
	t.Parallel()
	ledger, transfer, ctx := apitest.NewLedger(t, 2), newRemittance(), t.Context()
	ledger.StartFinalizing()
	attempt := must(protocol.DecodeBatch(must(newMemberSigner(t, ledger, 0).SignTransfers(transfer))[0].Encoded)).Operations[0]
	attempt.DetachMemo()
	batch := client.SignedBatch{Encoded: ledger.SignBatch(*attempt.BuildCancellation(attempt.ExpiresAtMs)).Encoded}
	must(ledger.Nodes[0].Client.SubmitBatch(ctx, batch, untilTerminal))
	for _, node := range ledger.Nodes {
		found := must(node.Client.GetTransfer(ctx, remitter, transfer.ID, untilTerminal))
		require.EqualValues(t, "cancellation", found.Type)
		require.Equal(t, []any{client.StatusRejected, "DS02"}, []any{found.Status, found.Reason})
		must(node.Client.GetReceipt(ctx, remitter, transfer.ID, client.Options{}))
	}
}
