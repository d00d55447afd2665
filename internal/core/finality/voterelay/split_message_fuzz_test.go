package voterelay

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func FuzzSplitMessageRoundTrips(f *testing.F) {
	f.Add((&SplitMessage{[]*protocol.Certificate{signGroup(1, 0, 2), signGroup(2, 2, 3)}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, expected []byte) {
		if message, err := DecodeMessage(TypeSplit, expected); err == nil && !bytes.Equal(expected, message.AppendTo(nil)) {
			t.Fatalf("encoding: expected %x, actual %x", expected, message.AppendTo(nil))
		}
	})
}
