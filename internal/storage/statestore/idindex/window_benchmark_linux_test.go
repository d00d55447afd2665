package idindex

import (
	"errors"
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var trafficDuration = flag.Duration("traffic-duration", time.Hour, "ledger time of the window benchmarks; 24h fills the window and needs 35 GB in TMPDIR")

// The benchmarks have 8,000 IDs per second of ledger time and a window of 24 hours. They report the peak
// memory of the process, so run one per process. See journal/decisions/storage/duplicate-index.md.
const (
	hourSlotCount          = 3600 * 8000 / keysPerSlot
	windowSlotCount        = 24 * hourSlotCount
	savepointSlotCount     = 2_500_000 / keysPerSlot
	nodeMemtableEntryCount = 1 << 18
)

func logMemoryAndLookups(b *testing.B, index *Index, slotCount uint64) {
	const lookupCount = 1_000_000
	before, startTime := index.GetStatistics(), time.Now()
	for number := range uint64(lookupCount) {
		if _, isFound, err := index.FindInWindow(getKey(1<<50 + number)); isFound || err != nil {
			b.Fatalf("fresh key %d: found %t, error %v", number, isFound, err)
		}
	}
	lookupDuration := time.Since(startTime) / lookupCount
	after := index.GetStatistics()
	var screenedDuration time.Duration
	keys := make([]protocol.OperationKey, 10_000)
	for first := uint64(0); first < lookupCount; first += uint64(len(keys)) {
		for offset := range keys {
			keys[offset] = getKey(1<<51 + first + uint64(offset))
		}
		for group := range slices.Chunk(keys, ledger.PrefetchWindowSize) {
			index.Screen(group, ScopeWindow)
		}
		startTime = time.Now()
		for group := range slices.Chunk(keys, ledger.PrefetchWindowSize) {
			index.Prefetch(group)
			for _, key := range group {
				if _, isFound, err := index.FindInWindow(key); isFound || err != nil {
					b.Fatalf("fresh key %v: found %t, error %v", key, isFound, err)
				}
			}
		}
		screenedDuration += time.Since(startTime)
	}
	b.Logf("%.2f probes; after screening %s and %.2f probes", float64(after.ProbeCount-before.ProbeCount)/lookupCount,
		screenedDuration/lookupCount, float64(index.GetStatistics().ProbeCount-after.ProbeCount)/lookupCount)
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.Logf("hour %d: %d runs, filters %d MiB, peak resident %d MiB; a fresh ID takes %s and %.3f page reads", slotCount/hourSlotCount, before.RunCount,
		before.FilterSizeBytes>>20, usage.Maxrss>>10, lookupDuration, float64(after.PageReadCount-before.PageReadCount)/lookupCount)
}

// BenchmarkWindowOfRunningNode finishes the merges before the next memtable fills, as at the real rate.
func BenchmarkWindowOfRunningNode(b *testing.B) {
	for b.Loop() {
		index, err := Open(Config{FS: vfs.Default, Directory: b.TempDir(), MemtableEntryCount: nodeMemtableEntryCount})
		require.NoError(b, err)
		for slot := uint64(1); slot <= uint64(trafficDuration.Hours()*hourSlotCount); slot++ {
			addSlots(b, index, slot-1, slot)
			if slot%savepointSlotCount == 0 {
				require.NoError(b, index.Flush())
			}
			index.tasks.Wait()
			index.SetWindowStart(protocol.Slot(max(slot, windowSlotCount) - windowSlotCount))
			if slot%hourSlotCount == 0 {
				position, _ := index.FindDeletablePrefix(index.GetLedgerSize())
				require.NoError(b, index.DeleteBefore(position))
				logMemoryAndLookups(b, index, slot)
			}
		}
		require.NoError(b, index.Close())
	}
}

// BenchmarkWindowFromSnapshot imports the IDs, and opens the index for the first commit and savepoint.
func BenchmarkWindowFromSnapshot(b *testing.B) {
	for b.Loop() {
		directory, slotCount := b.TempDir(), uint64(trafficDuration.Hours()*hourSlotCount)
		index, err := Open(Config{FS: vfs.Default, Directory: directory, MemtableEntryCount: MaxMemtableEntryCount, IsBulkLoad: true})
		require.NoError(b, err)
		addSlots(b, index, 0, slotCount)
		require.NoError(b, errors.Join(index.Flush(), index.Close()))
		index, err = Open(Config{FS: vfs.Default, Directory: directory, MemtableEntryCount: nodeMemtableEntryCount})
		require.NoError(b, err)
		addSlots(b, index, slotCount, slotCount+1)
		waitForCompaction(b, index)
		logMemoryAndLookups(b, index, slotCount)
		require.NoError(b, index.Close())
	}
}
