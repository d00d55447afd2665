package idindex

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const keysPerSlot = 500

func openIndex(t testing.TB, fs vfs.FS, memtableEntryCount int) *Index {
	t.Helper()
	index, err := Open(Config{FS: fs, Directory: "/ids", MemtableEntryCount: memtableEntryCount})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

// getKey returns nearly identical keys, as a member with a counter would choose.
func getKey(number uint64) protocol.OperationKey {
	key := protocol.OperationKey{Member: protocol.MemberIndex(number % 2)}
	binary.BigEndian.PutUint64(key.ID[8:], number/2)
	return key
}

// addSlots adds the key with the number of each position of the slots [first, end).
func addSlots(t testing.TB, index *Index, first, end uint64) {
	for slot := first; slot < end; slot++ {
		keys := make([]protocol.OperationKey, keysPerSlot)
		for offset := range keys {
			keys[offset] = getKey(slot*keysPerSlot + uint64(offset))
		}
		require.NoError(t, index.Add(slot*keysPerSlot, protocol.Slot(slot), keys))
	}
}

func requireConsumption(t *testing.T, find func(protocol.OperationKey) (ledger.Consumption, bool, error), number, position uint64) {
	expected := ledger.Consumption{Position: position, Slot: protocol.Slot(position / keysPerSlot)}
	if actual, isFound, err := find(getKey(number)); !isFound || actual != expected {
		t.Fatalf("key %d: expected %v, actual %v, %v, %v", number, expected, actual, isFound, err)
	}
}

func waitForCompaction(t testing.TB, index *Index) {
	require.NoError(t, index.Flush())
	index.tasks.Wait()
}

func TestLookupsDuringCompaction(t *testing.T) {
	const slotCount = 200
	fs := vfs.NewCrashableMem()
	index := openIndex(t, fs, 700)
	var reader sync.WaitGroup
	reader.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		for size := uint64(0); size < slotCount*keysPerSlot; size = index.GetLedgerSize() {
			if number := random.Uint64N(size + 1); number < size {
				requireConsumption(t, index.FindInWindow, number, number)
			}
		}
	})
	addSlots(t, index, 0, slotCount)
	reader.Wait()
	waitForCompaction(t, index)

	index = openIndex(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(2, 2))}), 700)
	for number := range uint64(slotCount * keysPerSlot) {
		if _, isFound, err := index.FindInWindow(getKey(1<<40 + number)); isFound || err != nil {
			t.Fatalf("fresh key %d: %v, %v", number, isFound, err)
		}
	}
	if statistics := index.GetStatistics(); statistics.RunCount > 15 || statistics.PageReadCount > slotCount*keysPerSlot/50 {
		t.Fatalf("expected at most 15 runs and 2%% false positives, actual %+v", statistics)
	}
	for number := range uint64(slotCount * keysPerSlot) {
		requireConsumption(t, index.FindInWindow, number, number)
	}
}

func TestLatestConsumptionWinsAcrossOverflowPages(t *testing.T) {
	index := openIndex(t, vfs.NewMem(), 300)
	for position := range uint64(2000) {
		require.NoError(t, index.Add(position, protocol.Slot(position/keysPerSlot), []protocol.OperationKey{getKey(7)}))
		if requireConsumption(t, index.FindInWindow, 7, position); position%170 == 0 {
			waitForCompaction(t, index)
			requireConsumption(t, index.FindInWindow, 7, position)
		}
	}
	if index.Add(2001, 9, nil) == nil {
		t.Fatal("expected an error for a gap in the positions")
	}
}

func TestRunsOutsideTheWindowUseNoMemory(t *testing.T) {
	index := openIndex(t, vfs.NewMem(), keysPerSlot)
	addSlots(t, index, 0, 23)
	waitForCompaction(t, index)
	index.SetWindowStart(22)
	requireConsumption(t, index.FindInWindow, 22*keysPerSlot, 22*keysPerSlot)
	index.SetWindowStart(1000)
	addSlots(t, index, 23, 70)
	waitForCompaction(t, index)
	before := index.GetStatistics()
	if _, isFound, err := index.FindInWindow(getKey(0)); isFound || err != nil || before != index.GetStatistics() || before.FilterSizeBytes != 0 || before.RunCount > 12 {
		t.Fatalf("expected no result, read or filter, actual %v, %v, %+v", isFound, err, index.GetStatistics())
	}
	for number := uint64(0); number < 70*keysPerSlot; number += 7 {
		requireConsumption(t, index.FindInHistory, number, number)
	}
}

func TestLookupsDoNotWaitForStalledDisk(t *testing.T) {
	var isStalled atomic.Bool
	resume := make(chan struct{})
	index := openIndex(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			<-resume
		}
		return nil
	})), keysPerSlot)
	isStalled.Store(true)
	addSlots(t, index, 0, maxMemtableCount)
	var writer sync.WaitGroup
	writer.Go(func() { addSlots(t, index, maxMemtableCount, 20) })
	for index.GetStatistics().StallCount == 0 {
		requireConsumption(t, index.FindInWindow, 1, 1)
	}
	requireConsumption(t, index.FindInWindow, 2, 2)
	close(resume)
	writer.Wait()
	requireConsumption(t, index.FindInWindow, 19*keysPerSlot, 19*keysPerSlot)
}

func FuzzDamagedRunIsNeverAbsent(f *testing.F) {
	fs := vfs.NewMem()
	original := openIndex(f, fs, keysPerSlot)
	addSlots(f, original, 0, 1)
	waitForCompaction(f, original)
	path := original.runs[0].path
	data, err := io.ReadAll(original.runs[0].file)
	require.NoError(f, err)
	for offset := 0; offset < len(data); offset += 1 + (len(data)-offset)/20 {
		f.Add(uint(offset), byte(offset))
	}
	f.Fuzz(func(t *testing.T, offset uint, difference byte) {
		damaged := append([]byte(nil), data...)
		if offset %= uint(len(data)); difference == 0 {
			damaged = damaged[:offset]
		} else {
			damaged[offset] ^= difference
		}
		require.NoError(t, durablefile.Replace(fs, path, func(file vfs.File) error { _, err := file.Write(damaged); return err }))
		index, err := Open(original.config)
		if err == nil {
			defer index.Close()
		}
		var isFound bool
		for number := uint64(0); err == nil; number++ {
			if _, isFound, err = index.FindInWindow(getKey(number)); err == nil && !isFound {
				if number < keysPerSlot {
					t.Fatalf("key %d is absent", number)
				}
				return // The damage is in a page that holds no entry.
			}
		}
		if !errors.Is(err, durablefile.ErrCorrupt) {
			t.Fatalf("expected ErrCorrupt, actual %v", err)
		}
	})
}
