package api_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// listTransferSenders returns a function for each path on which a token can extend or retry a transfer of node.
func listTransferSenders(t *testing.T, node *apitest.Node) map[string]func(*client.Client, client.TransferRequest) error {
	ctx, seed := t.Context(), protocoltest.GetSeed(0, "payment")
	signer := must(client.NewSigner(must(node.Client.GetNetwork(ctx)), node.Member, ed25519.NewKeyFromSeed(seed[:])))
	return map[string]func(*client.Client, client.TransferRequest) error{
		"node-signed": func(payer *client.Client, transfer client.TransferRequest) error {
			return getError(payer.SubmitTransfer(ctx, transfer, client.Options{}))
		},
		"client-signed": func(payer *client.Client, transfer client.TransferRequest) error {
			return getFirstError(payer.SubmitBatch(ctx, must(signer.SignTransfers(transfer))[0], client.Options{}))
		},
	}
}

func newExpiringTransfer(amount string) client.TransferRequest {
	transfer := newTransfer(amount)
	transfer.ExpiresAt = time.Now().Add(time.Minute).UTC().Truncate(time.Second)
	return transfer
}

func extendTransfer(transfer client.TransferRequest) client.TransferRequest {
	transfer.ExpiresAt = transfer.ExpiresAt.Add(time.Minute)
	return transfer
}

func TestExtensionOfAnOwnPaymentIsNotChargedAgain(t *testing.T) {
	testtier.AvoidMidnight()
	node := apitest.NewLedger(t, 1).Nodes[0]
	payer := connectWithLimit(t, node, client.TokenLimit{Daily: "20"})
	for path, send := range listTransferSenders(t, node) {
		transfer := newExpiringTransfer("10")
		for range 3 {
			require.NoError(t, send(payer, transfer), path)
			transfer = extendTransfer(transfer)
		}
	}
	require.Equal(t, "20.00", must(node.Client.ListTokens(t.Context()))[0].SpentToday["USD"])
}

func TestApprovalCoversOnlyItsLabel(t *testing.T) {
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	payer, transfer := connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"}), newTransfer("2")
	transfer.Label = "invoice 17"
	assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, transfer, client.Options{})))
	must(node.Client.DecideApproval(ctx, must(node.Client.ListApprovals(ctx))[0].ID, client.ApprovalApproved))
	for _, label := range []string{"invoice 18", ""} {
		altered := transfer
		altered.Label = label
		assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, altered, client.Options{})))
	}
	require.NoError(t, getError(payer.SubmitTransfer(ctx, transfer, client.Options{})))
}

func newOffer(memo string) client.ExchangeOffer {
	offer := client.ExchangeOffer{Debtor: "member-001"}
	offer.TransferRequest, offer.CounterLeg = newExpiringTransfer("10"), client.CounterLeg{DebitAccount: "usd", CreditAccount: "usd", Amount: "10", Currency: "USD"}
	offer.Creditor, offer.DebitAccount, offer.CreditAccount, offer.Currency, offer.Memo = "member-000", "eur", "eur", "EUR", memo
	return offer
}

func TestOfferThatAnotherTokenSignedIsWithinTheLimits(t *testing.T) {
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	payer, offer := connectWithLimit(t, node, client.TokenLimit{Daily: "1"}), newOffer("Ada")
	must(node.Client.SignCounterLeg(ctx, offer))
	for _, offer.Memo = range []string{"Ada", "Eve"} {
		assertCode(t, client.CodeLimitExceeded, getError(payer.SignCounterLeg(ctx, offer)))
	}
}

func TestApprovalOfAnOfferShowsAndCoversItsMemo(t *testing.T) {
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	payer, offer := connectWithLimit(t, node, client.TokenLimit{Daily: "100", ApprovalThreshold: "1"}), newOffer("Ada")
	assertCode(t, client.CodeApprovalRequired, getError(payer.SignCounterLeg(ctx, offer)))
	approval := must(node.Client.ListApprovals(ctx))[0]
	require.Equal(t, "Ada", approval.Operation.Memo)
	must(node.Client.DecideApproval(ctx, approval.ID, client.ApprovalApproved))
	altered := offer
	altered.Memo = "Eve"
	for range 2 {
		assertCode(t, client.CodeApprovalRequired, getError(payer.SignCounterLeg(ctx, altered)))
		must(payer.SignCounterLeg(ctx, offer))
	}
	require.Equal(t, "10.00", must(node.Client.ListTokens(ctx))[0].SpentToday["USD"])
}

func TestCutOffNodeSignsNoStoredOfferForANamedToken(t *testing.T) {
	ledger, clerk := newPartitionedMember(t)
	offer := newOffer("")
	must(clerk.SignCounterLeg(t.Context(), offer))
	ledger.Nodes[1].SetStatus(client.NodeStatus{State: client.NodeStalled})
	assertCode(t, client.CodeStalled, getError(clerk.SignCounterLeg(t.Context(), offer)))
}
