package operatorcommands

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/offheap"
)

const (
	// memoryBudgetBytes is shared by the heap and the off-heap arrays. It and usualHeapLimitBytes are for the default capacity.
	memoryBudgetBytes = 2<<30 - otherMemoryBytes
	// otherMemoryBytes is for the program's code and Pebble's allocations.
	otherMemoryBytes    = 148 << 20
	minHeapLimitBytes   = 256 << 20
	usualHeapLimitBytes = 1200 << 20
	// offHeapShareDivisor gives a node whose arrays exceed the budget by themselves a heap in proportion to them.
	// Without it, the collector takes the CPU as soon as requests wait (journal/decisions/storage/many-accounts.md).
	offHeapShareDivisor = 3
	heapLimitInterval   = time.Second
	// minHeapGrowthBytes is the least allocation between two collections. A node allocates for every
	// transfer of the network but keeps little (journal/measurements/cpu-per-transfer.md).
	minHeapGrowthBytes = 96 << 20
	minLiveHeapBytes   = 16 << 20
	// collectionIntervalCount times heapLimitInterval is the time between collections under load.
	collectionIntervalCount = 2
)

// computeHeapLimit returns what offHeapBytes leave of the budget. As far as machineBytes allow, the heap
// can grow by a fifth, because a limit near the live heap makes the collector run continuously. The runtime
// also counts overheadBytes toward the limit.
func computeHeapLimit(parameters *protocol.Parameters, machineBytes, offHeapBytes, liveHeapBytes, overheadBytes int64) int64 {
	usualBytes := int64(parameters.ScaleLimit(usualHeapLimitBytes))
	budgetBytes := max(memoryBudgetBytes+usualBytes-usualHeapLimitBytes-offHeapBytes, offHeapBytes/offHeapShareDivisor)
	preferredBytes := max(min(usualBytes, budgetBytes), liveHeapBytes*6/5+overheadBytes)
	return max(minHeapLimitBytes, min(preferredBytes, machineBytes-max(machineBytes/16, otherMemoryBytes)-offHeapBytes))
}

// computeGCPercent returns the growth of the heap at which the next collection starts. A collection takes time in
// proportion to the live heap, and both that and the allocation rate grow with the load. So a fixed percentage would
// collect several times per second at the highest rates. The heap limit still applies.
func computeGCPercent(liveHeapBytes, allocatedBytesPerInterval int64) int {
	growthBytes := max(minHeapGrowthBytes, collectionIntervalCount*allocatedBytesPerInterval)
	return int(max(100, 100*growthBytes/max(liveHeapBytes, minLiveHeapBytes)))
}

func readAllocatedBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// readHeapUsage returns the live heap, and the size of the runtime's stacks, metadata and fragmentation.
func readHeapUsage() (liveHeapBytes, overheadBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overheadBytes = int64(samples[1].Value.Uint64())
	for _, sample := range samples[2:] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	return int64(samples[0].Value.Uint64()), overheadBytes
}

// runHeapLimitUpdates lowers the collector's soft limit as the duplicate window's filters grow. The
// runtime does not count them.
func runHeapLimitUpdates(ctx context.Context, machineBytes int64, getParameters func() *protocol.Parameters) {
	const averagedIntervalCount = 4 // A goal that oscillates returns pages to the system and faults them in again.
	allocatedBytes, meanBytesPerInterval := readAllocatedBytes(), int64(0)
	for ticks := time.Tick(heapLimitInterval); ; {
		previousBytes := allocatedBytes
		allocatedBytes = readAllocatedBytes()
		meanBytesPerInterval += (allocatedBytes - previousBytes - meanBytesPerInterval) / averagedIntervalCount
		liveHeapBytes, overheadBytes := readHeapUsage()
		debug.SetMemoryLimit(computeHeapLimit(getParameters(), machineBytes, offheap.GetMappedBytes(), liveHeapBytes, overheadBytes))
		debug.SetGCPercent(computeGCPercent(liveHeapBytes, meanBytesPerInterval))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
