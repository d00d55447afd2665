package operatorcommands

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	// memoryBudgetBytes is shared by the heap and the off-heap arrays. The rest of 2 GiB is for the
	// program's code and Pebble's allocations.
	memoryBudgetBytes = 1900 << 20
	minHeapLimitBytes = 256 << 20
	maxHeapLimitBytes = 1200 << 20
	heapLimitInterval = time.Second
)

// computeHeapLimit returns what offHeapBytes leave of the budget. It stays half above liveHeapBytes,
// up to maxHeapLimitBytes, because a limit near the live heap makes the collector run continuously.
func computeHeapLimit(offHeapBytes, liveHeapBytes int64) int64 {
	return min(maxHeapLimitBytes, max(minHeapLimitBytes, memoryBudgetBytes-offHeapBytes, liveHeapBytes*3/2))
}

// runHeapLimitUpdates lowers the collector's soft limit as the duplicate window's filters grow. The
// runtime does not count them, and a day at 8,000 transfers/s makes them 1 GB.
func runHeapLimitUpdates(ctx context.Context) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks := time.Tick(heapLimitInterval); ; {
		metrics.Read(liveHeap)
		debug.SetMemoryLimit(computeHeapLimit(offheap.GetMappedBytes(), int64(liveHeap[0].Value.Uint64())))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
