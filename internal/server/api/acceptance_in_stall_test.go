package api_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestClientSignedAcceptanceGetsARetryableRefusalIfOnlyTheClockHasPassedItsDeadline(t *testing.T) {
	t.Parallel()
	ledger, seed := apitest.NewMessageLedger(t, 2), protocoltest.GetSeed(1, "payment")
	debtor, creditor, ctx := ledger.Nodes[0], ledger.Nodes[1], t.Context()
	policy := client.AccountPolicyRequest{ID: newRemittance().ID, Account: "usd", Incoming: client.IncomingRequireAcceptance}
	must(creditor.Client.SetAccountPolicy(ctx, policy, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	deadline := time.Now().Add(2 * time.Minute).Truncate(time.Second).UTC()
	message := strings.Replace(formatTransferMessage(1), "</GrpHdr>", deadline.Format("<XpryDtTm>2006-01-02T15:04:05Z</XpryDtTm></GrpHdr>"), 1)
	submitWithoutSettleBy(t, debtor.Client, message, client.Options{})
	ledger.ExecuteBlock(1)
	ledger.Commit()
	proof := must(creditor.Client.GetOriginalProof(ctx, remitter, apitest.FormatUETR(1)))
	signer := must(client.NewSigner(must(creditor.Client.GetNetwork(ctx)), creditor.Member, ed25519.NewKeyFromSeed(seed[:])))
	acceptance := client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: apitest.FormatUETR(1), ExpiresAt: deadline.Add(time.Minute)}

	creditor.SetClockOffset(time.Until(deadline) + time.Second)
	_, err := creditor.Client.SubmitBatch(ctx, must(signer.SignAcceptance(acceptance, proof)), client.Options{})
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	require.True(t, problem.IsRetryable)
	require.Contains(t, problem.Detail, "XpryDtTm")

	acceptance.ExpiresAt = deadline
	require.Equal(t, client.StatusPending, must(creditor.Client.SubmitBatch(ctx, must(signer.SignAcceptance(acceptance, proof)), client.Options{}))[0].Status)
}

func TestAcceptanceExpiresByADeadlineWithoutAUTCOffset(t *testing.T) {
	t.Parallel()
	r, ctx := newMessageLedger(t), t.Context()
	policy := client.AccountPolicyRequest{ID: newRemittance().ID, Account: "usd", Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(60))}
	must(r.creditor.SetAccountPolicy(ctx, policy, untilTerminal))
	network := must(r.debtor.GetNetwork(ctx))
	deadline := network.Reference.Time.Add(3 * time.Minute).Truncate(time.Second).In(time.FixedZone("", (5*60+45)*60))
	message := strings.Replace(formatTransferMessage(1), "</GrpHdr>", "<XpryDtTm>"+deadline.UTC().Format(time.RFC3339)+"</XpryDtTm></GrpHdr>", 1)
	must(r.debtor.SubmitMessage(ctx, []byte(message), client.MessageOptions{}, client.Options{Wait: true, SkipDecisions: true}))
	// Only the command sends a message without an offset, as a transfer with this memo.
	transfer, memo := newRemittance(), must(r.debtor.GetTransfer(ctx, remitter, apitest.FormatUETR(1), client.Options{})).Memo
	transfer.Memo = strings.Replace(memo, deadline.UTC().Format(time.RFC3339), deadline.Format("2006-01-02T15:04:05"), 1)
	must(r.debtor.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	must(r.creditor.GetTransfer(ctx, remitter, transfer.ID, client.Options{Wait: true, SkipDecisions: true}))

	acceptance := client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: transfer.ID, ExpiresAt: deadline.Add(time.Minute)}
	accepted := r.expectState(client.StatusFinal, "")(r.creditor.AcceptTransfer(ctx, acceptance, untilTerminal))
	require.WithinDuration(t, deadline, accepted.ExpiresAt, 0)
}

func TestDeadlineWithoutAUTCOffsetFollowsTheTimeoutOfTheReservationAfterAStall(t *testing.T) {
	t.Parallel()
	for name, laterPolicy := range map[string]client.AccountPolicyRequest{
		"shorter":   {Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(20))},
		"longer":    {Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(20 * 60))},
		"automatic": {Incoming: client.IncomingAutomatic},
	} {
		t.Run(name, func(t *testing.T) {
			r, ctx, untilReserved := newMessageLedger(t), t.Context(), client.Options{Wait: true, SkipDecisions: true}
			policy := client.AccountPolicyRequest{ID: newRemittance().ID, Account: "usd", Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(5 * 60))}
			must(r.creditor.SetAccountPolicy(ctx, policy, untilTerminal))
			expiry := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
			must(r.debtor.SubmitMessage(ctx, []byte(strings.Replace(formatTransferMessage(1), "</GrpHdr>", "<XpryDtTm>"+expiry+"</XpryDtTm></GrpHdr>", 1)), client.MessageOptions{}, untilReserved))
			r.StallFinality(4 * time.Minute) // It pauses the clock of that reservation.
			policy.ID, policy.Account = newRemittance().ID, "eur"
			policy.TimeoutSeconds = new(int64(10))
			must(r.creditor.SetAccountPolicy(ctx, policy, untilTerminal))

			// 2 minutes is before the timeout, so the earliest possible instant is 15 minutes later.
			deadline := must(r.debtor.GetNetwork(ctx)).Reference.Time.Add(17 * time.Minute).Truncate(time.Second)
			transfer, memo := newRemittance(), must(r.debtor.GetTransfer(ctx, remitter, apitest.FormatUETR(1), client.Options{})).Memo
			transfer.Memo = strings.Replace(memo, expiry, deadline.UTC().Format("2006-01-02T15:04:05"), 1)
			must(r.debtor.SubmitTransfer(ctx, transfer, untilReserved))
			laterPolicy.ID, laterPolicy.Account = newRemittance().ID, "usd"
			must(r.creditor.SetAccountPolicy(ctx, laterPolicy, untilTerminal))

			acceptance := client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: transfer.ID, ExpiresAt: deadline.Add(20 * time.Minute)}
			accepted := r.expectState(client.StatusFinal, "")(r.creditor.AcceptTransfer(ctx, acceptance, untilTerminal))
			require.WithinDuration(t, deadline, accepted.ExpiresAt, 0)
		})
	}
}
