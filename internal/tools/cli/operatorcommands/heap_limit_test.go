package operatorcommands

import (
	"context"
	"runtime/debug"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/offheap"
)

func TestHeapLimitLeavesRoomForOffHeapArrays(t *testing.T) {
	for name, test := range map[string]struct{ offHeapMiB, liveHeapMiB, expectedMiB int64 }{
		"10 million accounts":             {500, 200, 1200},
		"full duplicate window":           {1400, 200, 500},
		"full window and a large backlog": {1400, 600, 900},
		"live heap above the maximum":     {1400, 1300, 1200},
		"arrays above the budget":         {3000, 100, 256},
	} {
		if actualMiB := computeHeapLimit(test.offHeapMiB<<20, test.liveHeapMiB<<20) >> 20; actualMiB != test.expectedMiB {
			t.Errorf("%s: expected %d MiB, actual %d MiB", name, test.expectedMiB, actualMiB)
		}
	}
}

func TestOnlyASmallHeapGrowsByMoreThanItsSize(t *testing.T) {
	for liveHeapMiB, expectedPercent := range map[int64]int{0: 600, 32: 300, 96: 100, 900: 100} {
		if actualPercent := computeGCPercent(liveHeapMiB << 20); actualPercent != expectedPercent {
			t.Errorf("%d MiB: expected %d%%, actual %d%%", liveHeapMiB, expectedPercent, actualPercent)
		}
	}
}

func TestHeapLimitFollowsAllocateAndFree(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireLimit := func(expectedBytes int64) {
		t.Helper()
		runHeapLimitUpdates(ctx)
		if actualBytes := debug.SetMemoryLimit(-1); actualBytes != expectedBytes {
			t.Errorf("heap limit: expected %d, actual %d", expectedBytes, actualBytes)
		}
	}
	filters := offheap.Allocate[byte](1 << 30) // Never written, so not resident.
	requireLimit(memoryBudgetBytes - 1<<30)
	offheap.Free(filters)
	requireLimit(maxHeapLimitBytes)
}
