package client_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func TestBothPartiesProveTheAgreedMemoAndItsTime(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	debtor, creditor, seed := ledger.Nodes[0].Client, ledger.Nodes[1].Client, protocoltest.GetSeed(1, "payment")
	signer := must(client.NewSigner(must(creditor.GetNetwork(ctx)), "member-001", ed25519.NewKeyFromSeed(seed[:])))
	for id, signCounterLeg := range map[string]func(client.ExchangeOffer) (client.CounterLeg, error){
		"8a562c67-ca16-48ba-b074-65581be6f011": signer.SignCounterLeg,
		"8a562c67-ca16-48ba-b074-65581be6f022": func(offer client.ExchangeOffer) (client.CounterLeg, error) {
			return creditor.SignCounterLeg(ctx, offer)
		},
	} {
		exchange := client.ExchangeRequest{TransferRequest: newTransfer(""), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1", Currency: "EUR"}}
		exchange.ID, exchange.Memo, exchange.ExpiresAt = id, "for customer 17", time.Now().Add(time.Minute)
		exchange.CounterLeg = must(signCounterLeg(client.ExchangeOffer{Debtor: "member-000", ExchangeRequest: exchange}))
		replaced := exchange
		replaced.Memo = "for customer 99"
		if result, err := debtor.SubmitExchange(ctx, replaced, wait); err == nil {
			t.Fatalf("the exchange with a replaced memo is %s, expected an error", result.Status)
		}
		result := must(debtor.SubmitExchange(ctx, exchange, wait))
		for _, party := range []*client.Client{debtor, creditor} {
			proven := must(receipt.Verify(must(party.GetGenesis(ctx)), must(party.GetReceipt(ctx, "member-000", id, wait))))
			if proven.Status != receipt.StatusFinal || proven.Memo != exchange.Memo || proven.Time.IsZero() || !proven.Time.Equal(result.Time) {
				t.Errorf("the receipt proves %+v, expected a final exchange with memo %q at %s", proven.Entry, exchange.Memo, result.Time)
			}
		}
	}
}
