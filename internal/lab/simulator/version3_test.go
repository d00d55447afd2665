package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestActivationOfVersion3RefusesNoTransfer(t *testing.T) {
	for _, version := range []uint32{protocol.Version1, protocol.Version2} {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) {
			t.Parallel()
			activation := Fault{Kind: FaultEpochChange, At: 8 * time.Second, Change: &governance.Change{ProtocolVersion: protocol.Version3}}
			result := runVersion(t, version, newVersion2Config(20*time.Second, activation))
			if refusalCount := countBetween(result.RefusalTimes, 5*time.Second, forever); result.FinalEpoch != 1 || refusalCount > 0 {
				t.Errorf("the final epoch is %d with %d refusals, expected epoch 1 and none", result.FinalEpoch, refusalCount)
			}
			checkLatencyLimit(t, result, 1000, 5*time.Second, 3*time.Second)
		})
	}
}
