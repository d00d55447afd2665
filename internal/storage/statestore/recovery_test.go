package statestore

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func cloneFiles(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func rewriteFile(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(change(data), 0)
	require.NoError(t, err)
}

// listFiles returns the sorted paths of the files under directory.
func listFiles(t *testing.T, fs vfs.FS, directory string) (paths []string) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		information, err := fs.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			continue // An open store deletes obsolete files in the background.
		}
		require.NoError(t, err)
		if information.IsDir() {
			paths = append(paths, listFiles(t, fs, path)...)
		} else if information.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// buildFiles returns the files of a closed store that has a recent savepoint and commits after it.
func buildFiles(t *testing.T, chain *testChain) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, len(chain.commits)-2)
	store.background.Wait()
	require.NoError(t, store.writeSavepoint(store.head.Load()))
	store.bytesSinceLastSavepoint = 0
	chain.commitUpTo(t, store, len(chain.commits))
	require.NoError(t, store.Close())
	return fs
}

// crashPoint is the disk after a power loss, and the commits that had returned before it.
type crashPoint struct {
	fs             *vfs.MemFS
	committedCount int
}

// collectCrashPoints opens a store on fs and runs all commits. It simulates a power loss before one
// in every interval writes, including those of recovery and of the background work.
func collectCrashPoints(t *testing.T, chain *testChain, start crashPoint, random *rand.Rand, interval int) (points []crashPoint) {
	var mutex sync.Mutex
	var committedCount atomic.Int64
	committedCount.Store(int64(start.committedCount))
	store := chain.openStore(t, errorfs.Wrap(start.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(interval) == 0 {
			count := int(committedCount.Load())
			points = append(points, crashPoint{start.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), count})
		}
		return nil
	})))
	recoveredCount := chain.countCommits(t, store)
	if recoveredCount < start.committedCount || recoveredCount > start.committedCount+1 {
		t.Fatalf("recovered %d commits, expected %d or one more", recoveredCount, start.committedCount)
	}
	committedCount.Store(int64(recoveredCount))
	require.NoError(t, chain.compareStore(t, store))
	for count := recoveredCount + 1; count <= len(chain.commits); count++ {
		chain.commitUpTo(t, store, count)
		committedCount.Store(int64(count))
	}
	require.NoError(t, errors.Join(chain.compareStore(t, store), store.Close()))
	return points
}

func TestPowerLossKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkPowerLossKeepsEveryCommit)
}

func checkPowerLossKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	chain, random := newTestChain(t, 10, 24), rand.New(rand.NewPCG(10, 0))
	points := collectCrashPoints(t, chain, crashPoint{fs: vfs.NewCrashableMem()}, random, 6)
	pointCount := 0
	for ; len(points) > 0; pointCount++ {
		// A crash point has fewer than one successor on average, so repeated crashes die out.
		points = append(points[1:], collectCrashPoints(t, chain, points[0], random, 1000)...)
	}
	t.Logf("%d crash points", pointCount)
}

func TestTornCommitAtEveryOffset(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkTornCommitAtEveryOffset)
}

func checkTornCommitAtEveryOffset(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 3, 2), vfs.NewCrashableMem()
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, 1)
	before, start := cloneFiles(fs), store.head.Load().location
	chain.commitUpTo(t, store, 2)
	end, path := store.head.Load().location, listFiles(t, fs, store.getPath(chainLogDirectory))[0]
	var segment []byte
	rewriteFile(t, cloneFiles(fs), path, func(data []byte) []byte { segment = data; return data })
	const recordHeaderSizeBytes = 16
	for size := start.Offset + recordHeaderSizeBytes + start.Size; size < end.Offset+recordHeaderSizeBytes+end.Size; size++ {
		if !testtier.IsFull() && size%97 != 0 { // The quick tier, which has the race detector, takes a sample.
			continue
		}
		torn := cloneFiles(before)
		rewriteFile(t, torn, path, func([]byte) []byte { return segment[:size] })
		store := chain.openStore(t, torn)
		requireEqual(t, "commit count", 1, chain.countCommits(t, store))
		chain.commitUpTo(t, store, 2)
		require.NoError(t, errors.Join(chain.compareStore(t, store), store.Close()))
	}
}

func TestCorruptionIsNeverServed(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkCorruptionIsNeverServed)
}

func checkCorruptionIsNeverServed(t *testing.T) {
	t.Parallel()
	chain, random := newTestChain(t, 12, 24), rand.New(rand.NewPCG(12, 0))
	fs := buildFiles(t, chain)
	for _, path := range listFiles(t, fs, testDirectory) {
		detectedCount := 0
		for attempt := range 12 {
			damaged := cloneFiles(fs)
			rewriteFile(t, damaged, path, func(data []byte) []byte {
				data[(len(data)*attempt+random.IntN(len(data)))/12] ^= 1 << random.IntN(8)
				return data
			})
			store, err := openWithLimits(chain.getConfig(damaged), testLimits)
			if err == nil {
				requireEqual(t, "commit count", len(chain.commits), chain.countCommits(t, store))
				err = errors.Join(chain.compareStore(t, store), store.Close())
			}
			if err == nil {
				continue
			}
			if detectedCount++; !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path) {
				t.Fatalf("expected ErrCorrupt for %s, actual %v", path, err)
			}
		}
		if name := fs.PathBase(path); detectedCount == 0 && slices.Contains([]string{savepointFileName, heightFileName, merkleFileName}, name) {
			t.Errorf("no damage to %s was detected", path)
		}
	}
}

func TestDeletedDerivedFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 13, 24)
	fs := buildFiles(t, chain)
	runPaths := listFiles(t, fs, fs.PathJoin(testDirectory, idIndexDirectory))
	for _, name := range []string{savepointFileName, heightFileName, merkleFileName, idIndexDirectory, memberHistoryDirectory, strings.TrimPrefix(runPaths[0], testDirectory)} {
		damaged := cloneFiles(fs)
		require.NoError(t, damaged.RemoveAll(fs.PathJoin(testDirectory, name)))
		for range 2 {
			store := chain.openStore(t, damaged)
			requireEqual(t, "commit count", len(chain.commits), chain.countCommits(t, store))
			require.NoError(t, errors.Join(chain.compareStore(t, store), store.Close()))
		}
	}
}

func TestLostChainLogIsCorruption(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 14, 24)
	fs := buildFiles(t, chain)
	segmentPaths := listFiles(t, fs, fs.PathJoin(testDirectory, chainLogDirectory))
	for _, paths := range [][]string{segmentPaths, segmentPaths[len(segmentPaths)-1:], append(segmentPaths, fs.PathJoin(testDirectory, heightFileName))} {
		damaged := cloneFiles(fs)
		for _, path := range paths {
			require.NoError(t, damaged.Remove(path))
		}
		if _, err := openWithLimits(chain.getConfig(damaged), testLimits); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("without %v: expected ErrCorrupt, actual %v", paths, err)
		}
	}
}

func TestWriteErrorStopsCommits(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 15, 40)
	for _, name := range []string{chainLogDirectory, heightFileName, merkleFileName, idIndexDirectory, savepointFileName, memberHistoryDirectory} {
		fs := vfs.NewCrashableMem()
		var isFailing atomic.Bool
		store := chain.openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, fs.PathJoin(testDirectory, name)) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		isFailing.Store(true)
		var err error
		committedCount := 0
		for ; committedCount < len(chain.commits); committedCount++ {
			if err = store.Commit(chain.commits[committedCount].diffs, chain.commits[committedCount].certificate); err != nil {
				break
			}
			store.background.Wait()
		}
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Fatalf("expected an error that names %s, actual %v", name, err)
		}
		isFailing.Store(false)
		requireEqual(t, "later commit", err, store.Commit(chain.commits[committedCount].diffs, chain.commits[committedCount].certificate))
		_ = store.Close()
		collectCrashPoints(t, chain, crashPoint{fs.CrashClone(vfs.CrashCloneCfg{}), committedCount}, rand.New(rand.NewPCG(0, 0)), 1<<30)
	}
}
