package idindex

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// getDatedKey returns the key of getKey, dated one millisecond later for each number.
func getDatedKey(number uint64) protocol.OperationKey {
	key := getKey(number)
	key.ID = protocol.SetIDTime(key.ID, int64(1+number))
	return key
}

// getMixedKey returns dated and undated keys, and those of their markers.
func getMixedKey(number uint64) protocol.OperationKey {
	key := []func(uint64) protocol.OperationKey{getKey, getDatedKey, getDatedKey}[number%3](number)
	if number%11 == 0 {
		return key.ToggleExpiryMarker()
	}
	return key
}

func addKeys(t *testing.T, index *Index, first, end uint64, createKey func(uint64) protocol.OperationKey) {
	for position := first; position < end; position++ {
		require.NoError(t, index.Add(position, protocol.Slot(position/keysPerSlot), []protocol.OperationKey{createKey(position)}))
	}
}

func requireKeys(t *testing.T, find func(protocol.OperationKey) (ledger.Consumption, bool, error), end uint64, createKey func(uint64) protocol.OperationKey) {
	t.Helper()
	for position := range end {
		if actual, isFound, err := find(createKey(position)); !isFound || actual.Position != position {
			t.Fatalf("key %d: expected its position, actual %v, %v, %v", position, actual, isFound, err)
		}
	}
}

func requireAbsent(t *testing.T, find func(protocol.OperationKey) (ledger.Consumption, bool, error), key protocol.OperationKey) {
	if _, isFound, err := find(key); isFound || err != nil {
		t.Fatalf("fresh key %v: %v, %v", key, isFound, err)
	}
}

func openWithConfig(t *testing.T, config Config) *Index {
	t.Helper()
	config.Directory = "/ids"
	index, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

func TestNewDatedIDsCostNoProbeAtAnyAge(t *testing.T) {
	for _, keyCount := range []uint64{7_000, 70_000} {
		index := openWithConfig(t, Config{FS: vfs.NewMem(), MemtableEntryCount: 450, MaxFilterSizeBytes: 1})
		addKeys(t, index, 0, keyCount, getMixedKey)
		index.SetWindowStart(protocol.Slot(keyCount / keysPerSlot / 2))
		waitForCompaction(t, index)
		for number := keyCount; number < keyCount+1000; number++ {
			requireAbsent(t, index.FindInHistory, getDatedKey(number))
			requireAbsent(t, index.FindInHistory, getDatedKey(number).ToggleExpiryMarker())
		}
		require.Zero(t, index.GetStatistics().ProbeCount)
		requireKeys(t, index.FindInHistory, keyCount, getMixedKey)
	}
}

func TestFiltersOfDatedIDsShrinkFirst(t *testing.T) {
	const keyCount, undatedSizeBytes = 48_000, 16_000 * smallRunBitsPerEntry / 8
	fs := vfs.NewMem()
	index := openWithConfig(t, Config{FS: fs, MemtableEntryCount: 3000})
	addKeys(t, index, 0, keyCount, getMixedKey)
	waitForCompaction(t, index)
	require.NoError(t, index.Close())
	index = openWithConfig(t, Config{FS: fs, MemtableEntryCount: 3000, MaxFilterSizeBytes: undatedSizeBytes * 5 / 4})
	for number := range uint64(10_000) {
		requireAbsent(t, index.FindInWindow, getKey(keyCount+number))
	}
	statistics := index.GetStatistics()
	require.LessOrEqual(t, statistics.FilterSizeBytes, undatedSizeBytes*5/4)
	require.Less(t, statistics.PageReadCount, uint64(100))
	requireKeys(t, index.FindInWindow, keyCount, getMixedKey)
}

func TestScreenedIDsCostTheLookUpNoProbe(t *testing.T) {
	for _, keyCount := range []uint64{7_000, 70_000} {
		for scope, find := range map[Scope]func(*Index, protocol.OperationKey) (ledger.Consumption, bool, error){ScopeWindow: (*Index).FindInWindow, ScopeHistory: (*Index).FindInHistory} {
			index := openWithConfig(t, Config{FS: vfs.NewMem(), MemtableEntryCount: 450, MaxFilterSizeBytes: 1000})
			addKeys(t, index, 0, keyCount, getKey)
			waitForCompaction(t, index)
			require.True(t, index.NeedsScreening(scope))
			for number := keyCount; number < keyCount+1000; number++ {
				index.Screen([]protocol.OperationKey{getKey(number)}, scope)
				_, isFound, err := find(index, getKey(number))
				require.NoError(t, err)
				require.False(t, isFound)
			}
			require.Zero(t, index.GetStatistics().ProbeCount)
			require.NotZero(t, index.GetStatistics().ScreeningReadCount)
		}
	}
}

func TestScreeningHidesNoID(t *testing.T) {
	const keyCount = 20_000
	index := openWithConfig(t, Config{FS: vfs.NewMem(), MemtableEntryCount: 450})
	random := rand.New(rand.NewPCG(3, 3))
	for position := range uint64(keyCount) {
		// These are absent, in a memtable, in the window or before it.
		index.Screen([]protocol.OperationKey{getMixedKey(random.Uint64N(keyCount)), getMixedKey(position), getMixedKey(position - min(position, 9))}, Scope(random.IntN(2)))
		addKeys(t, index, position, position+1, getMixedKey)
		index.SetWindowStart(protocol.Slot(position / keysPerSlot / 2))
	}
	waitForCompaction(t, index)
	requireKeys(t, index.FindInHistory, keyCount, getMixedKey)
}

func TestRunsOfFormat1AreReadAndMerged(t *testing.T) {
	const keyCount = 7 * 500
	fs := vfs.NewMem()
	index := openWithConfig(t, Config{FS: fs, MemtableEntryCount: 500, NeedsFormat1: func() bool { return true }})
	addKeys(t, index, 0, keyCount, getMixedKey)
	waitForCompaction(t, index)
	require.NoError(t, index.Close())
	index = openWithConfig(t, Config{FS: fs, MemtableEntryCount: 500})
	require.False(t, slices.ContainsFunc(index.runs, func(stored *run) bool { return stored.Version != formatVersion1 }))
	requireKeys(t, index.FindInWindow, keyCount, getMixedKey)
	addKeys(t, index, keyCount, 10*keyCount, getMixedKey)
	waitForCompaction(t, index)
	require.NoError(t, index.Close())
	index = openWithConfig(t, Config{FS: fs, MemtableEntryCount: 500})
	requireAbsent(t, index.FindInWindow, getDatedKey(10*keyCount))
	require.Zero(t, index.GetStatistics().ProbeCount)
	requireKeys(t, index.FindInWindow, 10*keyCount, getMixedKey)
}

func TestMergeContinuesAfterEachPowerLoss(t *testing.T) {
	const memtableEntryCount, keyCount, writesPerStart = 20_000, 4 * 20_000, 8
	mergedName := positionRange{0, keyCount}.getFileName() + ".partial"
	for _, windowStart := range []protocol.Slot{0, keyCount} {
		disk, startCount := vfs.NewCrashableMem(), 0
		for isMerged := false; !isMerged; startCount++ {
			require.Less(t, startCount, 20, "the merge makes no progress")
			var writeCount atomic.Int64
			var crashed *vfs.MemFS
			fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, mergedName) && writeCount.Add(1) == writesPerStart {
					crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(startCount), 0))})
				}
				return nil
			}))
			index := openWithConfig(t, Config{FS: fs, MemtableEntryCount: memtableEntryCount, WindowStart: windowStart, CheckpointIntervalBytes: 1})
			addKeys(t, index, index.GetLedgerSize(), keyCount, getMixedKey)
			waitForCompaction(t, index)
			require.Len(t, index.runs, 1)
			requireKeys(t, index.FindInHistory, keyCount, getMixedKey)
			require.NoError(t, index.Close())
			if isMerged = crashed == nil; !isMerged {
				disk = crashed
			}
		}
		require.Greater(t, startCount, 2)
		names, err := disk.List("/ids")
		require.NoError(t, err)
		require.Len(t, names, 1)
	}
}

func TestCloseKeepsTheProgressOfAMerge(t *testing.T) {
	const memtableEntryCount, keyCount = 20_000, 4 * 20_000
	var index atomic.Pointer[Index]
	var writeCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isMergeWrite := operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, positionRange{0, keyCount}.getFileName()+".partial")
		if isMergeWrite && writeCount.Add(1) == 15 {
			index.Load().cancel()
		}
		return nil
	}))
	config := Config{FS: fs, MemtableEntryCount: memtableEntryCount, CheckpointIntervalBytes: 1}
	index.Store(openWithConfig(t, config))
	addKeys(t, index.Load(), 0, keyCount, getMixedKey)
	require.NoError(t, index.Load().Flush())
	index.Load().tasks.Wait()
	require.ErrorIs(t, index.Load().err, context.Canceled)
	require.NoError(t, index.Load().Close())
	reopened := openWithConfig(t, config)
	waitForCompaction(t, reopened)
	require.Len(t, reopened.runs, 1)
	require.Less(t, writeCount.Load(), int64(keyCount/meanPageEntryCount/streamPageCount+10))
	requireKeys(t, reopened.FindInWindow, keyCount, getMixedKey)
}

// The test applies the merge policy to the sizes of the runs of two days, with a window of one.
func TestRunCountOfTheWindowBarelyDependsOnTheRate(t *testing.T) {
	const memtableEntryCount = 1 << 18
	for _, rate := range []uint64{10_000, 100_000} {
		windowEntryCount := 24 * 3600 * rate
		var runs []*run
		var runCountSum, sampleCount, maxEntryCount uint64
		for end := uint64(memtableEntryCount); end < 2*windowEntryCount; end += memtableEntryCount {
			runs = append(runs, newFilteredRun(end-memtableEntryCount, end))
			for merges := selectMerges(runs, mergeRatio); merges != nil; merges = selectMerges(runs, mergeRatio) {
				inputs := merges[0]
				first := slices.Index(runs, inputs[0])
				runs = slices.Replace(runs, first, first+len(inputs), newFilteredRun(inputs[0].Positions.First, inputs[len(inputs)-1].Positions.End))
			}
			if runs = slices.DeleteFunc(runs, func(current *run) bool { return current.Positions.End+windowEntryCount < end }); end > windowEntryCount {
				runCountSum, sampleCount, maxEntryCount = runCountSum+uint64(len(runs)), sampleCount+1, max(maxEntryCount, end-runs[0].Positions.First)
			}
		}
		t.Logf("%d/s: %d runs on average, with at most %d%% of the window's IDs", rate, runCountSum/sampleCount, 100*maxEntryCount/windowEntryCount)
		require.LessOrEqual(t, runCountSum/sampleCount, uint64(20))
		require.Less(t, maxEntryCount, windowEntryCount*4/3)
	}
}

func newFilteredRun(first, end uint64) *run {
	return &run{runFooter: runFooter{Positions: positionRange{first, end}}, runContent: runContent{filters: [classCount]*bloom.Filter{{}, {}}}}
}
