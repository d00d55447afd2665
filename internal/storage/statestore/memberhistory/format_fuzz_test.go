package memberhistory

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func FuzzValuesRoundTrip(f *testing.F) {
	entry := ledger.Entry{Position: 3, Slot: 9, Outcome: protocol.OutcomeApplied, Operation: new(protocoltest.NewTransfer(1, 0, 1, 5, 1000))}
	header := recordHeader{forwardRecordType, 0, 300, Range{2, 300, 8}}
	f.Add((&record{recordHeader: header, items: []item{{entry, []Line{{entry, entry.GetPostings()[0], RunningBalance{Balance: 7}}}}}}).appendTo(nil))
	f.Add((&record{recordHeader: header}).appendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if stored, err := codec.Decode(payload, readRecord); err == nil && !bytes.Equal(payload, stored.appendTo(nil)) {
			t.Fatalf("record: expected %x, actual %x", payload, stored.appendTo(nil))
		}
	})
}
