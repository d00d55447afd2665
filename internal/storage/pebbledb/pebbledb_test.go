package pebbledb

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const testDirectory = "/data/index"

// appendKeys opens the database, and commits keys from the first absent one up to keyCount. It
// returns how many it found, and fails if those have a gap.
func appendKeys(fs vfs.FS, keyCount int, options Options, committedCount *atomic.Int64) (foundCount int, err error) {
	database, err := Open(fs, testDirectory, slog.New(slog.DiscardHandler), options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	for key := range keyCount {
		_, closer, err := database.Get([]byte{byte(key)})
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		} else if err != nil {
			return 0, err
		}
		if foundCount++; closer.Close() != nil || foundCount != key+1 {
			return 0, fmt.Errorf("key %d exists, but an earlier one is missing", key)
		}
	}
	for key := foundCount; key < keyCount; key++ {
		batch := database.NewBatch()
		if err := errors.Join(batch.Set([]byte{byte(key)}, make([]byte, 100), nil), batch.Commit(pebble.Sync), batch.Close()); err != nil {
			return foundCount, err
		}
		committedCount.Store(int64(key + 1))
	}
	return foundCount, nil
}

// runWorkload creates the database and reopens it, which covers a flush and a manifest rotation.
func runWorkload(fs vfs.FS, committedCount *atomic.Int64) error {
	for run, options := range []Options{{}, {FlushesOnSync: true}, {}} {
		if _, err := appendKeys(fs, 2*run+2, options, committedCount); err != nil {
			return err
		}
	}
	return nil
}

func requireRecovery(t *testing.T, fs vfs.FS, committedCount int64) {
	t.Helper()
	if foundCount, err := appendKeys(fs, 7, Options{}, new(atomic.Int64)); err != nil || int64(foundCount) < committedCount {
		t.Fatalf("found %d keys with error %v, expected at least %d", foundCount, err, committedCount)
	}
}

func TestPowerLossBeforeEveryWriteKeepsSyncedCommits(t *testing.T) {
	t.Parallel()
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var committedCount atomic.Int64
	crashes := map[*vfs.MemFS]int64{}
	require.NoError(t, runWorkload(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for attempt := 0; attempt < 6 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; attempt++ {
			count := committedCount.Load()
			crashes[fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})] = count
		}
		return nil
	})), &committedCount))
	for crashed, count := range crashes {
		requireRecovery(t, crashed, count)
		delete(crashes, crashed)
	}
}

func TestFullDiskAtEveryWriteIsAnError(t *testing.T) {
	t.Parallel()
	failingKinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename}
	for allowedCount := int64(0); ; allowedCount++ {
		fs := vfs.NewCrashableMem()
		var writeCount, committedCount atomic.Int64
		err := runWorkload(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(failingKinds, operation.Kind) && writeCount.Add(1) > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		})), &committedCount)
		if writeCount.Load() <= allowedCount {
			require.NoError(t, err)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, durablefile.ErrCorrupt) || !strings.Contains(err.Error(), testDirectory) {
			t.Fatalf("after %d writes: expected ENOSPC with the path, actual %v", allowedCount, err)
		}
		requireRecovery(t, fs.CrashClone(vfs.CrashCloneCfg{}), committedCount.Load())
	}
}

func TestDamagedOrMissingFileNeverLosesAKeySilently(t *testing.T) {
	t.Parallel()
	const keyCount, damageCount = 3, 24
	fs := vfs.NewCrashableMem()
	_, err := appendKeys(fs, keyCount, Options{FlushesOnSync: true}, new(atomic.Int64))
	require.NoError(t, err)
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		for damage := range damageCount + 2 {
			damaged, path := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), fs.PathJoin(testDirectory, name)
			var data []byte
			require.NoError(t, readFile(damaged, path, func(file vfs.File) (err error) { data, err = io.ReadAll(file); return err }))
			require.NoError(t, damaged.Remove(path))
			if damage == damageCount {
				data = data[:len(data)/2]
			} else if damage < damageCount && len(data) > 0 {
				data[len(data)*damage/damageCount] ^= 1
			}
			if damage <= damageCount {
				require.NoError(t, durablefile.Replace(damaged, path, func(file vfs.File) error { _, err := file.Write(data); return err }))
			}
			foundCount, err := appendKeys(damaged, keyCount, Options{}, new(atomic.Int64))
			if (err == nil && foundCount != keyCount) || (err != nil && !errors.Is(err, durablefile.ErrCorrupt)) {
				t.Errorf("damage %d to %s: found %d keys with error %v, expected %d or ErrCorrupt", damage, name, foundCount, err, keyCount)
			}
		}
	}
}
