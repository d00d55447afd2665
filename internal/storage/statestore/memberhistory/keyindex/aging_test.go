package keyindex

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/dchest/siphash"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

const recordKeyCount = 10

func getKey(number uint64) uint64 {
	return siphash.Hash(1, 2, binary.BigEndian.AppendUint64(nil, number))
}

func openSmallIndex(t *testing.T, fs vfs.FS) *Index {
	t.Helper()
	index, err := Open(Config{FS: fs, Directory: "/index", MemtableElementCount: 1000, LargeRunElementCount: 10_000, CheckpointIntervalBytes: 1, SyncLog: func() error { return nil }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

// addRecords continues the index up to keyCount keys, and waits for its tasks. The time of a key is its record's number plus one.
func addRecords(t *testing.T, index *Index, keyCount uint64) {
	for record := uint64(index.GetLastLocation().Offset); record < keyCount/recordKeyCount; record++ {
		keys := make([]uint64, recordKeyCount)
		for offset := range keys {
			keys[offset] = getKey(record*recordKeyCount + uint64(offset))
		}
		require.NoError(t, index.Add(keys, record+1, record, recordlog.Location{Offset: uint32(record + 1)}))
	}
	require.NoError(t, index.Flush())
	index.merges.Wait()
}

func requireKeys(t *testing.T, index *Index, keyCount, step uint64) {
	t.Helper()
	for number := uint64(0); number < keyCount; number += step {
		if isFound, err := index.MayContain(getKey(number), number/recordKeyCount+1); !isFound || err != nil {
			t.Fatalf("key %d: %v, %v", number, isFound, err)
		}
	}
}

func TestAbsentKeyCostsAboutOneReadAtAnySize(t *testing.T) {
	const lookupCount = 2000
	keyCounts := []uint64{63_000}
	if testtier.IsFull() {
		keyCounts = append(keyCounts, 630_000)
	}
	for _, keyCount := range keyCounts {
		var readCount atomic.Int64
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				readCount.Add(1)
			}
			return nil
		}))
		index := openSmallIndex(t, fs)
		addRecords(t, index, keyCount)
		require.NoError(t, index.Close())
		index = openSmallIndex(t, fs)
		index.merges.Wait()
		countReads := func(time uint64) float64 {
			readCount.Store(0)
			for number := range uint64(lookupCount) {
				if isFound, err := index.MayContain(getKey(keyCount+number), time); isFound || err != nil {
					t.Fatalf("fresh key %d: %v, %v", number, isFound, err)
				}
			}
			return float64(readCount.Load()) / lookupCount
		}
		later, first, repeated := countReads(keyCount), countReads(0), countReads(0)
		t.Logf("%d keys in %d runs: %.3f reads, %.3f for a repeat, %d bytes of filters", keyCount, len(index.runs), first, repeated, index.GetStatistics().FilterSizeBytes)
		require.Zero(t, later)
		require.InDelta(t, 1, first, 0.1)
		require.Less(t, repeated, 0.1)
		require.Less(t, index.GetStatistics().FilterSizeBytes, 2*16_000*filterBitsPerElement/8)
		requireKeys(t, index, keyCount, keyCount/60_000)
	}
}

func TestRememberedAbsenceHidesNoLaterKey(t *testing.T) {
	const keyCount = 20_000
	index := openSmallIndex(t, vfs.NewMem())
	addRecords(t, index, keyCount)
	for number := uint64(keyCount); number < 2*keyCount; number++ {
		isFound, err := index.MayContain(getKey(number), number/recordKeyCount+1)
		require.NoError(t, err)
		require.False(t, isFound)
	}
	addRecords(t, index, 2*keyCount)
	requireKeys(t, index, 2*keyCount, 1)
}

func TestSummaryPagesOverflow(t *testing.T) {
	const keyCount = 16_000
	index := openSmallIndex(t, vfs.NewMem())
	for number := range uint64(keyCount) { // All keys have the first home page.
		require.NoError(t, index.Add([]uint64{getKey(number) >> 8}, 0, number, recordlog.Location{Offset: uint32(number + 1)}))
	}
	require.NoError(t, index.Flush())
	index.merges.Wait()
	require.Equal(t, uint64(keyCount), index.summary.keyCount)
	for number := uint64(0); number < keyCount; number += 7 {
		isFound, err := index.MayContain(getKey(number)>>8, 0)
		require.NoError(t, err)
		require.True(t, isFound)
	}
}

func TestTasksContinueAfterAPowerLoss(t *testing.T) {
	const keyCount = 256_000
	for suffix, writeCountAtLoss := range map[string]int{".run.partial": 30, ".summary.partial": 5} {
		disk := vfs.NewCrashableMem()
		var mutex sync.Mutex
		var crashed *vfs.MemFS
		writeCounts := map[string]int{}
		index := openSmallIndex(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, suffix) {
				mutex.Lock()
				defer mutex.Unlock()
				if writeCounts[operation.Path]++; writeCounts[operation.Path] == writeCountAtLoss && crashed == nil {
					crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 0))})
				}
			}
			return nil
		})))
		addRecords(t, index, keyCount)
		require.NotNil(t, crashed, suffix)

		var hasResumed atomic.Bool
		index = openSmallIndex(t, errorfs.Wrap(crashed, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, suffix) {
				mutex.Lock()
				defer mutex.Unlock()
				if writeCounts[operation.Path] >= writeCountAtLoss && operation.Offset > 0 {
					hasResumed.Store(true)
				}
				delete(writeCounts, operation.Path) // Only the first write shows where a task starts.
			}
			return nil
		})))
		addRecords(t, index, keyCount)
		require.True(t, hasResumed.Load(), suffix)
		requireKeys(t, index, keyCount, 1)
	}
}
