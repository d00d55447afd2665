package statestore

import (
	"bytes"
	"io"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// replaceEntry returns a copy of the store in current whose entry name is that of outdated, or an empty directory if outdated is nil.
func replaceEntry(t *testing.T, current, outdated *vfs.MemFS, name string) *vfs.MemFS {
	mixed, entryPath := cloneFiles(current), path.Join(testDirectory, name)
	require.NoError(t, mixed.RemoveAll(entryPath))
	require.NoError(t, mixed.MkdirAll(entryPath, 0o700))
	if outdated != nil {
		_, err := vfs.Clone(outdated, mixed, entryPath, entryPath)
		require.NoError(t, err)
	}
	return mixed
}

// removeExtents returns a copy of the store in fs as release 0.4.0 writes it.
func removeExtents(t *testing.T, fs *vfs.MemFS) *vfs.MemFS {
	fs = cloneFiles(fs)
	for _, name := range []string{savepointFileName, coverageFileName} {
		file, err := fs.Open(path.Join(testDirectory, name))
		if err != nil {
			continue
		}
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		lastOffset := 0
		for input := bytes.NewReader(content); input.Len() > 0; require.NoError(t, err) {
			lastOffset = len(content) - input.Len()
			_, err = durablefile.ReadFrame(input, nil)
		}
		require.NoError(t, durablefile.Replace(fs, path.Join(testDirectory, name), func(file vfs.File) error {
			_, err := file.Write(content[:lastOffset])
			return err
		}))
	}
	return fs
}

func requireRefusedOpen(t *testing.T, chain *testChain, fs *vfs.MemFS) {
	t.Helper()
	for range 2 {
		_, err := openWithLimits(chain.getConfig(fs), testLimits)
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, "a file is missing or short")
	}
}

func TestOpenRefusesAnOutdatedOrEmptyArchive(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 30), vfs.NewCrashableMem()
	var outdated *vfs.MemFS
	for _, commitIndex := range []int{10, 25} {
		outdated = cloneFiles(fs)
		store := chain.openStore(t, fs)
		chain.commitUpTo(t, store, len(chain.commits))
		pruneUpTo(t, store, chain.commits[commitIndex].certificate.Checkpoint.Slot)
		require.NoError(t, store.Close())
	}
	for _, current := range []*vfs.MemFS{fs, removeExtents(t, fs)} {
		requireRefusedOpen(t, chain, replaceEntry(t, current, outdated, archiveDirectory))
		requireRefusedOpen(t, chain, replaceEntry(t, current, nil, archiveDirectory))
		require.NoError(t, chain.openStore(t, cloneFiles(current)).Close())
	}
}

func TestOpenRefusesFilesFromBeforeTheEndOfABackfill(t *testing.T) {
	t.Parallel()
	f := newGapFixtureWithRanges(t, [][2]int{{0, 15}, {24, 45}})
	require.NoError(t, f.store.Close())
	var copies []*vfs.MemFS
	for isComplete := false; !isComplete; {
		copies = append(copies, cloneFiles(f.fs))
		store := f.chain.openStore(t, f.fs)
		require.NoError(t, store.FillGap(f.readPage(t, store, 150), store.GetHead().Certificate))
		store.background.Wait()
		require.NoError(t, store.writeSavepoint(store.head.Load()))
		isComplete = len(store.GetCoverage().Gaps) == 0
		require.NoError(t, store.Close())
	}
	for _, outdated := range copies {
		for _, current := range []*vfs.MemFS{f.fs, removeExtents(t, f.fs)} {
			requireRefusedOpen(t, f.chain, replaceEntry(t, current, outdated, memberHistoryDirectory))
			requireRefusedOpen(t, f.chain, replaceEntry(t, current, outdated, archiveDirectory))
		}
		requireRefusedOpen(t, f.chain, replaceEntry(t, replaceEntry(t, f.fs, outdated, archiveDirectory), outdated, memberHistoryDirectory))
	}
	comparePartialStore(t, f.chain, f.complete, f.chain.openStore(t, f.fs))
}

func TestOpenRefusesAnArchiveWithoutTheMarksOfUnknownOutcomes(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	require.NoError(t, f.store.Close())
	outdated, store := cloneFiles(f.fs), f.chain.openStore(t, f.fs)
	require.NoError(t, store.StoreUnknownOutcomes([]protocol.OperationKey{{Member: testSelf, ID: protocol.OperationID{7}}}))
	require.NoError(t, store.WriteRequestedSavepoint())
	require.NoError(t, store.Close())
	requireRefusedOpen(t, f.chain, replaceEntry(t, f.fs, outdated, archiveDirectory))
}
