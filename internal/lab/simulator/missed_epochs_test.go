package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestCutOffNodeDoesNotWaitAtEachMissedEpoch(t *testing.T) {
	t.Parallel()
	const epochCount, healTime = 10, 28 * time.Second
	faults := []Fault{{Kind: FaultPartition, At: time.Second, Duration: healTime - time.Second, Members: []protocol.MemberIndex{6}}}
	for step := range epochCount {
		faults = append(faults, Fault{Kind: FaultEpochChange, At: time.Duration(2+2*step) * time.Second, Change: &governance.Change{
			Roles: []governance.Roles{{Member: "member-005", IsSigner: step%2 == 0}},
		}})
	}
	result := runOrFail(t, newWANConfig(7, 5, 5, healTime+25*time.Second, faults...))
	require.EqualValues(t, epochCount, result.FinalEpoch)
	require.Less(t, result.GetLatency(1000, healTime, forever), 12*time.Second)
	require.Zero(t, countBetween(result.RefusalTimes, healTime+12*time.Second, forever))
}
