package operatorcommands

import (
	"context"
	"runtime/debug"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

func TestHeapLimitLeavesRoomForOffHeapArrays(t *testing.T) {
	for name, test := range map[string]struct{ machineMiB, offHeapMiB, liveHeapMiB, expectedMiB int64 }{
		"10 million accounts":             {4096, 500, 200, 1200},
		"full duplicate window":           {4096, 1400, 200, 500},
		"full window and a large backlog": {4096, 1400, 600, 820},
		"large heap on a large machine":   {65536, 1400, 4000, 4900},
		"large heap on a small machine":   {4096, 1400, 2000, 2440},
		"small container":                 {1024, 100, 100, 776},
		"arrays above the budget":         {4096, 3000, 100, 840},
		"100 million accounts":            {8192, 5600, 100, 1200},
	} {
		if actualMiB := computeHeapLimit(&protocol.Parameters{}, test.machineMiB<<20, test.offHeapMiB<<20, test.liveHeapMiB<<20, 100<<20) >> 20; actualMiB != test.expectedMiB {
			t.Errorf("%s: expected %d MiB, actual %d MiB", name, test.expectedMiB, actualMiB)
		}
	}
}

func TestHeapLimitScalesWithTheCapacity(t *testing.T) {
	for machineMiB, expectedMiB := range map[int64]int64{16384: 3600, 2048: 1400} {
		if actualMiB := computeHeapLimit(&protocol.Parameters{CapacityPerSecond: 150_000}, machineMiB<<20, 500<<20, 900<<20, 100<<20) >> 20; actualMiB != expectedMiB {
			t.Errorf("a machine of %d MiB: expected %d MiB, actual %d MiB", machineMiB, expectedMiB, actualMiB)
		}
	}
}

func TestOnlyASmallHeapGrowsByMoreThanItsSize(t *testing.T) {
	for liveHeapMiB, expectedPercent := range map[int64]int{0: 600, 32: 300, 96: 100, 900: 100} {
		if actualPercent := computeGCPercent(liveHeapMiB<<20, 0); actualPercent != expectedPercent {
			t.Errorf("%d MiB: expected %d%%, actual %d%%", liveHeapMiB, expectedPercent, actualPercent)
		}
	}
}

func TestHeapGrowthFollowsTheAllocationRate(t *testing.T) {
	for allocatedMiB, expectedPercent := range map[int64]int{10: 100, 100: 200, 300: 600} {
		if actualPercent := computeGCPercent(100<<20, allocatedMiB<<20); actualPercent != expectedPercent {
			t.Errorf("%d MiB per interval: expected %d%%, actual %d%%", allocatedMiB, expectedPercent, actualPercent)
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
		runHeapLimitUpdates(ctx, 4<<30, func() *protocol.Parameters { return &protocol.Parameters{} })
		if actualBytes := debug.SetMemoryLimit(-1); actualBytes != expectedBytes {
			t.Errorf("heap limit: expected %d, actual %d", expectedBytes, actualBytes)
		}
	}
	filters := offheap.Allocate[byte](1 << 30) // Never written, so not resident.
	requireLimit(memoryBudgetBytes - 1<<30)
	offheap.Free(filters)
	requireLimit(usualHeapLimitBytes)
}
