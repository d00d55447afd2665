package operationbuilder

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// An offer has a memo, and the receipt of the exchange shows one. A signature that omits it lets the debtor replace it.
func TestCounterLegCoversOrRefusesTheMemoOfAnOffer(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion2Fixture(4, 4, 4).Genesis)
	memos := []string{"", "for customer 17", "for customer 99"}
	for _, agreedMemo := range memos {
		fields, legFields := Fields{
			ID: "8a562c67-ca16-48ba-b074-65581be6f011", DebitAccount: "usd", Creditor: "member-002", CreditAccount: "usd",
			Amount: "100", Currency: "USD", Memo: agreedMemo, ExpiresAt: network.GetSlotTime(100),
		}, CounterLegFields{DebitAccount: "eur", CreditAccount: "eur", Amount: "92", Currency: "EUR"}
		offer, err := BuildOffer(network.GenesisHash, network.GetCurrentEpoch(), 2, "member-001", fields, legFields)
		if err != nil {
			t.Fatal(err)
		}
		legFields.Key, legFields.Signature = protocol.PublicKey{}.String(), offer.FormatSignature(protocol.Signature{})
		for _, fields.Memo = range memos {
			exchange, _, err := BuildExchange(network.GenesisHash, network.GetCurrentEpoch(), 1, fields, legFields)
			err = cmp.Or(err, CheckNewExchange(network.GetCurrentEpoch(), &exchange))
			submitted := Offer{Exchange: exchange, Leg: offer.Leg}
			if isCovered := err == nil && bytes.Equal(offer.BuildMessage(network.GenesisHash), submitted.BuildMessage(network.GenesisHash)); isCovered != (fields.Memo == agreedMemo) {
				t.Errorf("the signature for memo %q covers memo %q: %t, with error %v", agreedMemo, fields.Memo, isCovered, err)
			}
		}
	}
}
