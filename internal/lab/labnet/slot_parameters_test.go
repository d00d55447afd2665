package labnet

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSlotParametersGiveValidGenesis(t *testing.T) {
	for _, test := range []struct {
		overrides                       SlotParameters
		expectedK, expectedDelayBoundMs int
	}{
		{SlotParameters{}, 32, 1000},
		{SlotParameters{SlotDuration: 100 * time.Millisecond}, 37, 1000},
		{SlotParameters{SlotDuration: 100 * time.Millisecond, ProducersPerSlot: 4}, 75, 1000},
		{SlotParameters{K: 8}, 8, 400},
		{SlotParameters{K: 200}, 200, 1000},
	} {
		genesis := protocoltest.NewFixture(4, 4, 4).Genesis
		parameters := &genesis.Configuration.Parameters
		if err := test.overrides.Apply(&genesis.Timing, parameters); err != nil {
			t.Fatal(err)
		}
		if err := genesis.Validate(); err != nil || parameters.K != test.expectedK || parameters.BlockDelayBoundMs != test.expectedDelayBoundMs {
			t.Errorf("%+v: actual k %d, delay bound %d ms, error %v", test, parameters.K, parameters.BlockDelayBoundMs, err)
		}
	}
}

func TestSlotParametersRefuseInvalidValues(t *testing.T) {
	for _, overrides := range []SlotParameters{{SlotDuration: 1500 * time.Microsecond}, {SlotDuration: -time.Second}, {ProducersPerSlot: -1}, {K: -1}} {
		genesis := protocoltest.NewFixture(4, 4, 4).Genesis
		if overrides.Apply(&genesis.Timing, &genesis.Configuration.Parameters) == nil {
			t.Errorf("%+v: expected an error", overrides)
		}
	}
}
