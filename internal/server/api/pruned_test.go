package api

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestPrunedNodeRefusesIDsThatItCannotCheck(t *testing.T) {
	s := &server{Config: Config{Network: protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)}}
	pruned, firstTime := &statestore.PrunedError{FirstPosition: 5, FirstSlot: 100}, s.Network.GetSlotTime(100)
	for _, test := range []struct {
		kind          protocol.OperationKind
		notSentBefore time.Time
		pruned        error
		isRefused     bool
	}{
		{protocol.KindTransfer, time.Time{}, pruned, true},
		{protocol.KindTransfer, firstTime.Add(-time.Millisecond), pruned, true},
		{protocol.KindTransfer, firstTime, pruned, false},
		{protocol.KindTransfer, time.Time{}, nil, false},
		{protocol.KindGovernance, time.Time{}, pruned, false},
	} {
		batch := &protocol.Batch{Member: 1, Operations: []protocol.Operation{{Kind: test.kind, Member: 1}}}
		if actual := s.checkIDHistory(batch, test.notSentBefore, test.pruned); (actual != nil) != test.isRefused {
			t.Errorf("expected %+v, actual error %v", test, actual)
		}
	}
}
