package memberhistory

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func FuzzValuesRoundTrip(f *testing.F) {
	f.Add(appendEntryValue(nil, &ledger.Entry{Slot: 9, Outcome: protocol.OutcomeApplied, Operation: new(protocoltest.NewTransfer(1, 0, 1, 5, 1000))}))
	f.Add(encodeProgress(0, 300))
	f.Fuzz(func(t *testing.T, value []byte) {
		if entry, err := decodeEntry(0, value); err == nil && !bytes.Equal(value, appendEntryValue(nil, &entry)) {
			t.Fatalf("entry: expected %x, actual %x", value, appendEntryValue(nil, &entry))
		}
		if ledgerSize, err := decodeProgress(0, value); err == nil && !bytes.Equal(value, encodeProgress(0, ledgerSize)) {
			t.Fatalf("progress: expected %x, actual %x", value, encodeProgress(0, ledgerSize))
		}
	})
}
