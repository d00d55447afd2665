package api_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// submitWithoutSettleBy sends the first transaction of message as release 0.3.0 did, with its deadline only in the memo.
func submitWithoutSettleBy(t *testing.T, debtor *client.Client, message string, options client.Options) {
	parsed, transfer := must(iso20022.Parse([]byte(message))), newTransfer("10.00")
	transfer.ID, transfer.Memo = parsed.Transactions[0].UETR, must(must(parsed.GetPayment(0)).EncodeMemo())
	must(debtor.SubmitTransfer(t.Context(), transfer, options))
}

func TestAcceptanceDoesNotSettleAfterTheDeadlineOfItsMessage(t *testing.T) {
	t.Parallel()
	r, ctx := newMessageLedger(t), t.Context()
	r.setPolicy(client.IncomingRequireAcceptance)
	deadline := must(r.debtor.GetNetwork(ctx)).Reference.Time.Add(50 * time.Second).Truncate(time.Second).UTC()
	timing := deadline.Format("<IntrBkSttlmDt>2006-01-02</IntrBkSttlmDt><SttlmTmReq><RjctTm>15:04:05Z</RjctTm></SttlmTmReq><ChrgBr>")
	var acceptances []client.AcceptanceRequest
	for number := 1; number <= 2; number++ {
		submitWithoutSettleBy(t, r.debtor, formatEditedTransfer(number, "<ChrgBr>", timing), client.Options{Wait: true, SkipDecisions: true})
		must(r.creditor.GetTransfer(ctx, remitter, apitest.FormatUETR(number), client.Options{Wait: true, SkipDecisions: true}))
		acceptances = append(acceptances, client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: apitest.FormatUETR(number)})
	}
	timely := r.expectState(client.StatusFinal, "")(r.creditor.AcceptTransfer(ctx, acceptances[0], untilTerminal))
	require.False(t, timely.ExpiresAt.After(deadline))

	r.AdvanceTime(time.Minute)
	must(r.creditor.OpenAccount(ctx, client.OpenAccountRequest{ID: newRemittance().ID, Account: "later", Currency: "USD"}, untilTerminal))
	_, err := r.creditor.AcceptTransfer(ctx, acceptances[1], untilTerminal)
	require.ErrorContains(t, err, "RjctTm")
	acceptances[1].ExpiresAt = deadline.Add(2 * time.Minute)
	r.expectProblem(client.CodeInvalidField, "original_id")(r.creditor.AcceptTransfer(ctx, acceptances[1], untilTerminal))
	r.expectState(client.StatusFinal, "")(r.creditor.AcceptTransfer(ctx, acceptances[0], untilTerminal))
}

func TestClientSignedAcceptanceIsRefusedAfterTheDeadlineOfItsMessage(t *testing.T) {
	t.Parallel()
	r, ctx, seed := newMessageLedger(t), t.Context(), protocoltest.GetSeed(1, "payment")
	r.setPolicy(client.IncomingRequireAcceptance)
	deadline := must(r.debtor.GetNetwork(ctx)).Reference.Time.Add(50 * time.Second).UTC()
	timing := deadline.Format("<XpryDtTm>2006-01-02T15:04:05Z</XpryDtTm></GrpHdr>")
	var batches []client.SignedBatch
	for number := 1; number <= 2; number++ {
		submitWithoutSettleBy(t, r.debtor, strings.Replace(formatEditedTransfer(number), "</GrpHdr>", timing, 1), client.Options{Wait: true, SkipDecisions: true})
		proof := must(r.creditor.GetOriginalProof(ctx, remitter, apitest.FormatUETR(number)))
		signer := must(client.NewSigner(must(r.creditor.GetNetwork(ctx)), "member-001", ed25519.NewKeyFromSeed(seed[:])))
		batches = append(batches, must(signer.SignAcceptance(client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: apitest.FormatUETR(number)}, proof)))
	}
	require.Equal(t, client.StatusFinal, must(r.creditor.SubmitBatch(ctx, batches[0], untilTerminal))[0].Status)

	r.AdvanceTime(time.Minute)
	must(r.creditor.OpenAccount(ctx, client.OpenAccountRequest{ID: newRemittance().ID, Account: "later", Currency: "USD"}, untilTerminal))
	late := must(r.creditor.SubmitBatch(ctx, batches[1], untilTerminal))[0]
	require.NotNil(t, late.Error)
	require.Equal(t, "TM01", late.Error.Reason)
	require.Equal(t, client.StatusFinal, must(r.creditor.SubmitBatch(ctx, batches[0], untilTerminal))[0].Status)
}

func TestRepeatWithoutAnExpiryDoesNotReviveAnAcceptanceWithAMessageDeadline(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	debtor, creditor, ctx := ledger.Nodes[0], ledger.Nodes[1], t.Context()
	finalizeUntil := func(expected client.Status, member, id string) {
		ledger.FinalizeUntil("the operation is "+string(expected), func() bool {
			actual, _ := creditor.Client.GetTransfer(ctx, member, id, client.Options{})
			return actual.Status == expected
		})
	}
	policy := client.AccountPolicyRequest{ID: newRemittance().ID, Account: "usd", Incoming: client.IncomingRequireAcceptance}
	must(creditor.Client.SetAccountPolicy(ctx, policy, client.Options{}))
	finalizeUntil(client.StatusFinal, creditor.Member, policy.ID)
	expiry := ledger.GetTime().Add(30 * time.Minute).UTC().Format("<XpryDtTm>2006-01-02T15:04:05Z</XpryDtTm></GrpHdr>")
	must(debtor.Client.SubmitMessage(ctx, []byte(strings.Replace(formatTransferMessage(1), "</GrpHdr>", expiry, 1)), client.MessageOptions{}, client.Options{}))
	finalizeUntil(client.StatusReserved, remitter, apitest.FormatUETR(1))
	acceptance := client.AcceptanceRequest{ID: newRemittance().ID, OriginalDebtor: remitter, OriginalID: apitest.FormatUETR(1), ExpiresAt: ledger.GetTime().Add(time.Second)}
	must(creditor.Client.AcceptTransfer(ctx, acceptance, client.Options{}))
	ledger.AdvanceTime(time.Minute)
	finalizeUntil(client.StatusExpired, creditor.Member, acceptance.ID)

	creditor.SetStatus(api.NodeStatus{State: client.NodeStalled})
	acceptance.ExpiresAt = time.Time{}
	require.Equal(t, client.StatusExpired, must(creditor.Client.AcceptTransfer(ctx, acceptance, client.Options{})).Status)
	creditor.SetState(client.NodeReady)
	require.Equal(t, client.StatusExpired, must(creditor.Client.AcceptTransfer(ctx, acceptance, client.Options{})).Status)
}
