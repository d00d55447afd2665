package operatorcommands

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/offheap"
)

const (
	// memoryBudgetBytes is shared by the heap and the off-heap arrays.
	memoryBudgetBytes = 2<<30 - otherMemoryBytes
	// otherMemoryBytes is for the program's code and Pebble's allocations.
	otherMemoryBytes    = 148 << 20
	minHeapLimitBytes   = 256 << 20
	usualHeapLimitBytes = 1200 << 20
	heapLimitInterval   = time.Second
	// minHeapGrowthBytes is the least allocation between two collections. A node allocates for every
	// transfer of the network but keeps little (journal/cpu-per-transfer.md).
	minHeapGrowthBytes = 96 << 20
	minLiveHeapBytes   = 16 << 20
)

// computeHeapLimit returns what offHeapBytes leave of the budget. It stays half above liveHeapBytes as far
// as machineBytes allow, because a limit near the live heap makes the collector run continuously.
func computeHeapLimit(machineBytes, offHeapBytes, liveHeapBytes int64) int64 {
	preferredBytes := max(min(usualHeapLimitBytes, memoryBudgetBytes-offHeapBytes), liveHeapBytes*3/2)
	return max(minHeapLimitBytes, min(preferredBytes, machineBytes-max(machineBytes/16, otherMemoryBytes)-offHeapBytes))
}

// computeGCPercent returns the growth of the heap at which the next collection starts.
func computeGCPercent(liveHeapBytes int64) int {
	return int(max(100, 100*minHeapGrowthBytes/max(liveHeapBytes, minLiveHeapBytes)))
}

// runHeapLimitUpdates lowers the collector's soft limit as the duplicate window's filters grow. The
// runtime does not count them, and a day at 8,000 transfers/s makes them 1 GB.
func runHeapLimitUpdates(ctx context.Context, machineBytes int64) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks := time.Tick(heapLimitInterval); ; {
		metrics.Read(liveHeap)
		liveHeapBytes := int64(liveHeap[0].Value.Uint64())
		debug.SetMemoryLimit(computeHeapLimit(machineBytes, offheap.GetMappedBytes(), liveHeapBytes))
		debug.SetGCPercent(computeGCPercent(liveHeapBytes))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
