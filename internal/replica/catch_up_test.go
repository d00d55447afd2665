package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLateClockDoesNotMakeAnOldCheckpointCurrent(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(5, 4, 4).Genesis)
	now, offset, isMeasured := network.StartTime.Add(time.Hour), time.Duration(0), false
	c := &Consensus{
		config: consensus.Config{Network: network, Self: 4, GetClockOffset: func() (time.Duration, bool) { return offset, isMeasured }},
		epoch:  network.GetCurrentEpoch(), startedAt: now, resumedAt: now, advancedAt: now, committedSlot: network.GetSlotAt(now.Add(59 * time.Minute)),
	}
	requireState := func(coreState, expected consensus.State, hasCaughtUp bool) {
		t.Helper()
		actual := c.restrictStatus(now, consensus.Status{State: coreState, HasCaughtUp: true})
		require.Equal(t, []any{expected, hasCaughtUp, !hasCaughtUp}, []any{actual.State, actual.HasCaughtUp, actual.RefusesSubmissions})
	}
	requireState(consensus.StateReady, consensus.StateSyncing, false)
	offset, isMeasured = time.Hour, true
	requireState(consensus.StateReady, consensus.StateSyncing, false)
	requireState(consensus.StateStalled, consensus.StateStalled, false)
	c.committedSlot = network.GetSlotAt(now.Add(61 * time.Minute))
	requireState(consensus.StateReady, consensus.StateReady, true)
	offset, isMeasured = 0, false
	requireState(consensus.StateStalled, consensus.StateStalled, true)
}
