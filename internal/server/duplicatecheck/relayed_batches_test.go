package duplicatecheck_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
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

func TestBatchMayRepeatAnIDThatVersion3PaidAheadOfItsTime(t *testing.T) {
	l := newLedgerFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
	paid, unused := newRow(""), newRow("")
	idTimeMs := l.network.GetSlotTimeMs(0) + (2 * day).Milliseconds()
	paid.ID, unused.ID = protocol.SetIDTime(paid.ID, idTimeMs), protocol.SetIDTime(unused.ID, idTimeMs)
	require.Len(t, l.commitOperations(paid), 1)
	l.activateVersion4()
	l.advanceTime(2 * day)
	reference := protocol.Reference{Slot: l.store.GetHead().Checkpoint.Slot}
	require.True(t, duplicatecheck.MayRepeatID(l.network, l.store, &protocol.Batch{Reference: reference, Operations: []protocol.Operation{paid}}))
	require.False(t, duplicatecheck.MayRepeatID(l.network, l.store, &protocol.Batch{Reference: reference, Operations: []protocol.Operation{unused}}))
}
