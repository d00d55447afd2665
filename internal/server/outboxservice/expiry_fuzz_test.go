package outboxservice

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func FuzzDecodeExpiry(f *testing.F) {
	f.Add(new(protocoltest.NewTransfer(1, 0, 1, 5, 1000)).AppendTo([]byte{expiryFormatVersion, 9, 4}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if expiry, err := decodeExpiry(value); err == nil && !bytes.HasSuffix(value, expiry.Operation.AppendTo(nil)) {
			t.Fatalf("value %x does not end with its operation %+v", value, expiry.Operation)
		}
	})
}
