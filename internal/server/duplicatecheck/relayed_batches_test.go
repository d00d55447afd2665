package duplicatecheck_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

func TestBatchMayRepeatOnlyAnIDThatExecutionForgetsDuringItsLifetime(t *testing.T) {
	l := newLedger(t)
	newDatedRow := func() protocol.Operation {
		row := newRow("")
		row.ID = protocol.SetIDTime(row.ID, l.network.GetSlotTimeMs(l.store.GetHead().Checkpoint.Slot))
		return row
	}
	mayRepeatID := func(operations ...protocol.Operation) bool {
		head := l.store.GetHead().Checkpoint
		return duplicatecheck.MayRepeatID(l.network, l.store, &protocol.Batch{Reference: protocol.Reference{Slot: head.Slot}, Operations: operations})
	}
	unfunded, unusedDated := newRow(""), newDatedRow()
	unfunded.Amount = 1 << 62
	used := []protocol.Operation{newRow(""), newDatedRow(), unfunded}
	require.Len(t, l.commitOperations(used...), len(used))
	l.advanceTime(11 * time.Hour)
	require.False(t, mayRepeatID(used...), "execution discards them")

	// The batch can get entries for another half of the window.
	for _, duration := range []time.Duration{2 * time.Hour, 30 * day} {
		l.advanceTime(duration)
		for _, operation := range used {
			require.True(t, mayRepeatID(newDatedRow(), operation))
		}
		require.False(t, mayRepeatID(newRow(""), newDatedRow(), unusedDated))
	}
}
