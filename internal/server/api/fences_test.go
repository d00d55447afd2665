package api_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var submittingClerk = client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}}

// finalizeTransfer finalizes until node reports a terminal status for the transfer of its member with id, and returns that with the reason.
func finalizeTransfer(t *testing.T, ledger *apitest.Ledger, node *apitest.Node, id string) string {
	var transfer client.Operation
	ledger.FinalizeUntil("a terminal status", func() bool {
		transfer = must(node.Client.GetTransfer(t.Context(), node.Member, id, client.Options{}))
		return transfer.Status.IsTerminal()
	})
	return string(transfer.Status) + " " + transfer.Reason
}

func TestRevocationEndsOnlyThePendingTransfersOfItsToken(t *testing.T) {
	t.Parallel()
	r, ctx := newPlainRemittances(t), t.Context()
	node, stolen, own, later := r.Nodes[0], newTransfer("1"), newTransfer("2"), newTransfer("4")
	must(connectWithToken(t, node, submittingClerk).Client.SubmitTransfer(ctx, stolen, client.Options{}))
	must(node.Client.SubmitTransfer(ctx, own, client.Options{}))
	delayed := r.DelayBatches(2)
	revokeWhileFinalizing(t, r.Ledger, node)
	must(connectWithToken(t, node, submittingClerk).Client.SubmitTransfer(ctx, later, client.Options{}))
	r.CommitDelayedBatches(delayed)
	for id, expected := range map[string]string{stolen.ID: "rejected DS02", own.ID: "final ", later.ID: "final "} {
		require.Equal(t, expected, finalizeTransfer(t, r.Ledger, node, id))
	}
	r.assertBalance(remitter, "999994.00", "0.00")
	r.assertAuditPasses()
}

func TestRevocationEndsThePendingTransferOfATokenThatOnlyAnotherNodeKnows(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedgerWithSecondary(t), newTransfer("1")
	primary, secondary, earlier := ledger.Nodes[0], ledger.Nodes[1], newTransfer("2")
	connectWithToken(t, primary, submittingClerk)
	must(primary.Client.SubmitTransfer(t.Context(), earlier, client.Options{}))
	finalizeTransfer(t, ledger, primary, earlier.ID)
	must(connectWithToken(t, secondary, submittingClerk).Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	delayed := ledger.DelayBatches(1)
	revokeWhileFinalizing(t, ledger, primary)
	ledger.CommitDelayedBatches(delayed)
	require.Equal(t, "rejected DS02", finalizeTransfer(t, ledger, secondary, transfer.ID))
}

func TestRevocationEndsTheCounterLegsOfItsToken(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	for _, memo := range []string{"", "quote 17"} {
		r, ctx := newPlainRemittances(t), t.Context()
		r.StartFinalizing()
		clerk, counterparty := connectWithLimit(t, r.Nodes[0], client.TokenLimit{Daily: "100"}), connectWithToken(t, r.Nodes[1], submittingClerk).Client
		offers := []client.ExchangeOffer{newOffer(memo), newOffer(memo)}
		for index := range offers {
			offers[index].CounterLeg = must(clerk.SignCounterLeg(ctx, offers[index]))
		}
		r.expectState(client.StatusFinal, "")(counterparty.SubmitExchange(ctx, offers[0].ExchangeRequest, untilTerminal))
		must(r.debtor.RevokeToken(ctx, "clerk"))

		withoutCredential, rootLeg := offers[1].ExchangeRequest, must(r.debtor.SignCounterLeg(ctx, newOffer(memo)))
		withoutCredential.CounterLeg.Signature = withoutCredential.CounterLeg.Signature[:len(rootLeg.Signature)]
		require.ErrorContains(t, getError(counterparty.SubmitExchange(ctx, withoutCredential, untilTerminal)), "signature")
		r.expectState(client.StatusRejected, "DS02")(counterparty.SubmitExchange(ctx, offers[1].ExchangeRequest, untilTerminal))
		r.assertBalance(remitter, "999990.00", "0.00")
	}
}

func TestRevocationInAStallFailsUntilItsFenceIsFinal(t *testing.T) {
	testtier.RequireFull(t)
	ledger := apitest.NewLedger(t, 1)
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, submittingClerk).Client
	require.ErrorContains(t, getError(node.Client.RevokeToken(t.Context(), "clerk")), "pending payments may still pay")
	assertCode(t, client.CodeUnauthenticated, getError(clerk.SubmitTransfer(t.Context(), newTransfer("1"), client.Options{})))
	require.ErrorContains(t, getError(node.Client.CreateToken(t.Context(), submittingClerk)), "is being revoked")
	revokeWhileFinalizing(t, ledger, node)
	must(node.Client.CreateToken(t.Context(), submittingClerk))
}

func TestReservedTransferIsReleasedAtSettleBy(t *testing.T) {
	t.Parallel()
	r, ctx, transfer := newRemittances(t), t.Context(), newRemittance()
	transfer.SettleBy = must(r.debtor.GetNetwork(ctx)).Reference.Time.Add(time.Minute).UTC()
	transfer.ExpiresAt = transfer.SettleBy.Add(time.Second)
	r.expectProblem(client.CodeInvalidField, "settle_by")(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	transfer.ExpiresAt = time.Time{}
	reserved := r.expectState(client.StatusReserved, "")(r.debtor.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	for _, actual := range []time.Time{reserved.SettleBy, reserved.ExpiresAt, reserved.DecisionDeadline} {
		require.WithinDuration(t, transfer.SettleBy, actual, 0)
	}
	seed := protocoltest.GetSeed(1, "payment")
	signer := must(client.NewSigner(must(r.creditor.GetNetwork(ctx)), "member-001", ed25519.NewKeyFromSeed(seed[:])))
	acceptance := client.AcceptanceRequest{ID: protocol.NewDatedID().String(), OriginalDebtor: remitter, OriginalID: transfer.ID}
	batch := must(signer.SignAcceptance(acceptance, must(r.creditor.GetOriginalProof(ctx, remitter, transfer.ID))))
	r.StallFinality(2 * time.Minute)
	require.Equal(t, client.StatusRejected, must(r.other.SubmitBatch(ctx, batch, untilTerminal))[0].Status)
	r.assertDecision(transfer, client.StatusRejected, protocol.TimeoutReason)
	r.expectProblem(client.CodeInvalidField, "original_id")(r.acceptTransfer(transfer.ID))
	r.assertAuditPasses()
}

func TestSettleByIsRefusedBeforeVersion4(t *testing.T) {
	node, transfer := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)).Nodes[0], newRemittance()
	transfer.SettleBy = time.Now().Add(time.Minute)
	assertCode(t, client.CodeUnavailable, getError(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{})))
}

func TestErrorForAPastSettleByNamesThatField(t *testing.T) {
	t.Parallel()
	r, transfer := newRemittances(t), newRemittance()
	transfer.SettleBy = r.GetTime().Add(-time.Minute)
	state, err := r.debtor.SubmitTransfer(t.Context(), transfer, client.Options{})
	r.expectProblem(client.CodeInvalidField, "settle_by")(state, err)
	require.NotContains(t, err.Error(), "expires_at")
}
