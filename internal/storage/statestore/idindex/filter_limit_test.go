package idindex

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func openWithFilterLimit(t *testing.T, fs vfs.FS, maxSizeBytes int) *Index {
	t.Helper()
	index, err := Open(Config{FS: fs, Directory: "/ids", MemtableEntryCount: 3000, MaxFilterSizeBytes: maxSizeBytes})
	require.NoError(t, err)
	return index
}

func requireShrunkFilters(t *testing.T, index *Index, maxSizeBytes int) {
	t.Helper()
	if statistics := index.GetStatistics(); statistics.FilterSizeBytes > maxSizeBytes || statistics.ShrinkCount == 0 {
		t.Fatalf("expected filters shrunk to at most %d bytes, actual %+v", maxSizeBytes, statistics)
	}
}

func TestStoredFiltersShrinkToTheLimitAndHideNoID(t *testing.T) {
	const slotCount, keyCount = 48, 48 * keysPerSlot
	const fullSizeBytes = keyCount * smallRunBitsPerEntry / 8
	fs := vfs.NewMem()
	index := openWithFilterLimit(t, fs, 0)
	addSlots(t, index, 0, slotCount)
	waitForCompaction(t, index)
	require.NoError(t, index.Close())
	for maxSizeBytes, maxFalsePositiveRate := range map[int]float64{fullSizeBytes * 3 / 4: 0.01, fullSizeBytes / 2: 0.06, 1: 1} {
		index := openWithFilterLimit(t, fs, maxSizeBytes)
		requireShrunkFilters(t, index, maxSizeBytes)
		for number := range uint64(keyCount) {
			index.Prefetch([]protocol.OperationKey{getKey(number)})
			requireConsumption(t, index.FindInWindow, number, number)
		}
		before := index.GetStatistics()
		for number := range uint64(keyCount) {
			if _, isFound, err := index.FindInWindow(getKey(keyCount + number)); isFound || err != nil {
				t.Fatalf("fresh key %d: %v, %v", number, isFound, err)
			}
		}
		if actual := float64(index.GetStatistics().PageReadCount-before.PageReadCount) / keyCount / float64(before.RunCount); actual > maxFalsePositiveRate {
			t.Errorf("with %d bytes the false positive rate is %.4f, expected at most %v", maxSizeBytes, actual, maxFalsePositiveRate)
		}
		require.NoError(t, index.Close())
	}
}

func TestFiltersShrinkWhileRunsMergeAndLeaveTheWindow(t *testing.T) {
	const slotCount, windowSlotCount, maxSizeBytes = 200, 60, 40_000
	index := openWithFilterLimit(t, vfs.NewMem(), maxSizeBytes)
	defer func() { require.NoError(t, index.Close()) }()
	for slot := range uint64(slotCount) {
		addSlots(t, index, slot, slot+1)
		windowStart := slot - min(slot, windowSlotCount)
		index.SetWindowStart(protocol.Slot(windowStart))
		for number := windowStart * keysPerSlot; number < (slot+1)*keysPerSlot; number += 199 {
			requireConsumption(t, index.FindInWindow, number, number)
		}
	}
	waitForCompaction(t, index)
	requireShrunkFilters(t, index, maxSizeBytes)
}
