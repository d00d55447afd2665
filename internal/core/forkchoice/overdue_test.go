package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
)

// isOverdueAt evaluates the overdue test at elapsed after genesis.
func (f *fixture) isOverdueAt(elapsed time.Duration, final *dag.Block) bool {
	f.state.Now = f.Network.GetSlotTime(0).Add(elapsed)
	f.SetFinal(final)
	f.UpdateOverdue(f.state, final)
	return f.schedule.IsOverdue
}

func TestFinalityIsOverdueOnlyWhileAnOldBlockAwaitsIt(t *testing.T) {
	f := newFixture(t)
	unmerged, final := f.addBlock(1, 0, 0, f.genesis), f.addBlock(5, 0, 0, f.genesis)
	merging := f.addBlock(9, 0, 0, final, unmerged)
	require.False(t, f.isOverdueAt(1500*time.Millisecond, final))
	require.True(t, f.isOverdueAt(2500*time.Millisecond, final), "the final chain bypasses a block")
	require.False(t, f.isOverdueAt(2500*time.Millisecond, merging))
	require.False(t, f.isOverdueAt(4500*time.Millisecond, merging), "the network is idle")
	require.True(t, f.isOverdueAt(6500*time.Millisecond, merging), "no block of the idle network has become final")
}
