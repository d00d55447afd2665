package api_test

import (
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestLimitAppliesToTheAmountOfTheCounterLeg(t *testing.T) {
	payer := connectWithLimit(t, apitest.NewLedger(t, 1).Nodes[0], client.TokenLimit{PerPayment: "10"})
	signLeg := func(receivedAmount, paidAmount string) error {
		return getError(payer.SignCounterLeg(t.Context(), client.ExchangeOffer{Debtor: "member-001", ExchangeRequest: client.ExchangeRequest{
			TransferRequest: client.TransferRequest{
				ID: uuid.NewString(), DebitAccount: "eur", Creditor: "member-000", CreditAccount: "eur", Amount: receivedAmount, Currency: "EUR", ExpiresAt: time.Now().Add(time.Minute),
			},
			CounterLeg: client.CounterLeg{DebitAccount: "usd", CreditAccount: "usd", Amount: paidAmount, Currency: "USD"},
		}}))
	}
	assertCode(t, client.CodeLimitExceeded, signLeg("1", "11"))
	assertEqual(t, "error within the limit", nil, signLeg("11", "10"))
}
