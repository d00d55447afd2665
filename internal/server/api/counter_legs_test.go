package api_test

import (
	"crypto/ed25519"
	"net/http"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCounterLegsAreBoundedAndRecorded(t *testing.T) {
	node := apitest.NewLedger(t, 2).Nodes[1]
	acceptOffer := func(lifetime time.Duration) (offer client.ExchangeOffer, err error) {
		offer.Debtor, offer.TransferRequest = "member-000", newTransfer("100.00")
		offer.ExpiresAt = time.Now().Add(lifetime).UTC().Truncate(time.Second)
		offer.CounterLeg = client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "92.00", Currency: "EUR"}
		offer.CounterLeg, err = node.Client.SignCounterLeg(t.Context(), offer)
		return offer, err
	}
	for _, lifetime := range []time.Duration{365 * 24 * time.Hour, -time.Hour} {
		_, err := acceptOffer(lifetime)
		assertCode(t, client.CodeInvalidField, err)
	}
	earlier, later := must(acceptOffer(time.Minute)), must(acceptOffer(2*time.Minute))
	seed, distant := protocoltest.GetSeed(1, "payment"), later
	signer := must(client.NewSigner(must(node.Client.GetNetwork(t.Context())), node.Member, ed25519.NewKeyFromSeed(seed[:])))
	assertEqual(t, "a client's counter leg", later.CounterLeg, must(signer.SignCounterLeg(later)))
	distant.ExpiresAt = distant.ExpiresAt.AddDate(1, 0, 0)
	if _, err := signer.SignCounterLeg(distant); err == nil {
		t.Error("a client signed a counter leg that is valid for a year")
	}
	assertEqual(t, "offers", encodeJSON(client.OfferPage{Offers: []client.ExchangeOffer{later, earlier}}), encodeJSON(must(node.Client.ReadAcceptedOffers(t.Context(), ""))))
	first := decodeResponse[client.OfferPage](sendRequest(node, http.MethodGet, "/v1/exchanges/counter-legs?limit=1", ""))
	assertEqual(t, "second page", encodeJSON(client.OfferPage{Offers: []client.ExchangeOffer{earlier}}), encodeJSON(must(node.Client.ReadAcceptedOffers(t.Context(), first.NextCursor))))
	_, err := node.Client.ReadAcceptedOffers(t.Context(), "not hexadecimal")
	assertCode(t, client.CodeInvalidField, err)
}
