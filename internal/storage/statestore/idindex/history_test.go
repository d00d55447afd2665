package idindex

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestHistoryListsEveryUseOfAKey(t *testing.T) {
	const slotCount, slotKeyCount = 40, 7
	index, reused := openIndex(t, vfs.NewMem(), 4*slotKeyCount), getKey(1<<40)
	var expected []ledger.Consumption
	for slot := range uint64(slotCount) {
		keys := make([]protocol.OperationKey, slotKeyCount)
		for offset := range keys {
			keys[offset] = getKey(slot*slotKeyCount + uint64(offset))
		}
		keys[3] = reused
		require.NoError(t, index.Add(slot*slotKeyCount, protocol.Slot(slot), keys))
		index.SetWindowStart(protocol.Slot(slot / 2))
		expected = slices.Insert(expected, 0, ledger.Consumption{Position: slot*slotKeyCount + 3, Slot: protocol.Slot(slot)})
		actual, err := index.ListInHistory(reused)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	waitForCompaction(t, index)
	actual, err := index.ListInHistory(reused)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
