package receipt_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// Signers 0 to 3 retire at the end of epoch 0. Signers 4 to 7 sign epochs 1 and 2.
func TestTrustedEpochsRefuseReceiptsOfRetiredKeys(t *testing.T) {
	h, fork := newHistory(t), newEmptyHistory(t)
	fork.commitOperations(protocoltest.NewTransfer(1, 1, 7, 50_000_000, 0))
	for _, letter := range []byte("ABC") {
		fork.enactChange(&governance.Change{Currencies: []protocol.Currency{{Code: protocol.CurrencyCode{'X', 'X', letter}}}})
	}
	for name, test := range map[string]struct {
		trustedEpochCount int
		document          []byte
		expectedMessage   string
	}{
		"current epoch":                 {2, h.buildReceipt(0, h.getLastCertificate(), nil), ""},
		"epoch after the trusted ones":  {1, h.buildReceipt(0, h.getLastCertificate(), nil), ""},
		"trusted end of an epoch":       {2, h.buildReceipt(0, h.transitions[0], nil), ""},
		"ended epoch with current keys": {2, h.buildReceipt(0, h.signCertificate(protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Epoch: 1, Number: 1}, Checkpoint: h.certificates[0].Checkpoint}, 4, 5, 6), nil), ""},
		"fork, from genesis":            {0, fork.buildReceipt(0, fork.certificates[0], nil), ""},
		"fork within an ended epoch":    {2, fork.buildReceipt(0, fork.certificates[0], nil), "retired keys"},
		"fork that ends the epoch":      {2, fork.buildReceipt(0, fork.transitions[0], nil), "the trusted epochs have"},
		"fork with more epochs":         {1, fork.buildReceipt(0, fork.getLastCertificate(), nil), "the trusted epochs have"},
	} {
		epochs, err := receiptbuilder.BuildEpochProof(h.chain.Network, h.transitions[:test.trustedEpochCount])
		if err != nil {
			t.Fatal(err)
		}
		_, err = receipt.VerifyWithEpochs(h.genesisJSON, epochs, test.document)
		if (err == nil) != (test.expectedMessage == "") || (err != nil && !strings.Contains(err.Error(), test.expectedMessage)) {
			t.Errorf("%s: error %v, expected %q", name, err, test.expectedMessage)
		}
	}
}
