package governance_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestQuotaWeightChangesOnlyInVersion2(t *testing.T) {
	genesis := protocoltest.NewVersion2Fixture(4, 4, 4).Genesis
	change := &governance.Change{QuotaWeights: []governance.QuotaWeight{{Member: "member-001", Weight: 3}}}
	payload := governance.Action{Type: governance.ActionPropose, Change: change}.Encode()
	if _, err := governance.DecodeAction(payload, protocol.Version1); err == nil {
		t.Error("version 1 decodes quota_weights, expected an error")
	}
	action, err := governance.DecodeAction(payload, protocol.Version2)
	if err != nil {
		t.Fatal(err)
	}
	next, err := action.Change.Apply(&genesis.Configuration, genesis.Timing)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := [2]int{next.Members[0].GetQuotaWeight(), next.Members[1].GetQuotaWeight()}, [2]int{10, 3}; actual != expected {
		t.Errorf("the weights are %v, expected %v", actual, expected)
	}
}
