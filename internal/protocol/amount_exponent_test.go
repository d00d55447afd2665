package protocol_test

import (
	"errors"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestAmountsAreExactAtEveryExponent(t *testing.T) {
	for _, test := range []struct {
		text          string
		exponent      uint8
		expected      uint64
		expectedError error
	}{
		{"33.95", 2, 3395, nil}, {"0.29", 2, 29, nil}, {".24", 2, 24, nil}, {"20200", 0, 20200, nil}, {"1.005", 3, 1005, nil},
		{"1.005", 2, 0, protocol.ErrAmountPrecision}, {"1.5", 0, 0, protocol.ErrAmountPrecision},
	} {
		if actual, err := protocol.ParseAmount(test.text, test.exponent); actual != test.expected || !errors.Is(err, test.expectedError) {
			t.Errorf("%+v: actual %d with error %v", test, actual, err)
		}
	}
}
