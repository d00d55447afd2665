package paymentfile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
)

func TestOriginsOfTheSameIDsAreOneFileOnlyAcrossMemoKeys(t *testing.T) {
	for name, test := range map[string]struct {
		idsHash       string
		keyGeneration uint8
		expectedCount int
	}{
		"another memo key":               {"ids", 1, 2},
		"a corrected row":                {"ids", 0, 0},
		"another memo key and other IDs": {"other", 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			// A later, separate payment is the match of each row, so only the entries can show the file.
			entries := []client.EqualEntry{
				{PaymentID: "a", Position: 10, Origin: "first", IDsHash: "ids"},
				{PaymentID: "b", Position: 11, Origin: "second", IDsHash: test.idsHash, KeyGeneration: test.keyGeneration},
			}
			matches := []client.EqualPayment{
				{Index: 0, Status: client.StatusFinal, Position: 20, MayBeSeparate: true, Entries: entries[:1]},
				{Index: 1, Status: client.StatusFinal, Position: 30, MayBeSeparate: true, Entries: entries[1:]},
			}
			require.Len(t, paymentfile.SelectRepeatedPayments(matches, 5), test.expectedCount)
		})
	}
}
