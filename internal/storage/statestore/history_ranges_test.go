package statestore

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

func listTransferPositions(t *testing.T, store *Store, query PageQuery) (positions []uint64) {
	for {
		page, err := store.ListEntries(memberhistory.Filter{}, query)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			positions = append(positions, entry.Position)
		}
		if query.Cursor = page.NextCursor; query.Cursor == nil {
			return positions
		}
	}
}

// requireCompleteHistory compares the member's events, statements and listings with those of complete.
func requireCompleteHistory(t *testing.T, chain *testChain, complete, store *Store) {
	t.Helper()
	expected := chain.buildExpectedState(t, len(chain.commits))
	require.NoError(t, errors.Join(expected.compareMemberEntries(t, store), expected.compareStatements(t, store)))
	for _, query := range []PageQuery{{Limit: 1000}, {Limit: 3}, {IsDescending: true, Limit: 1000}, {IsDescending: true, Limit: 3}} {
		require.Equal(t, listTransferPositions(t, complete, query), listTransferPositions(t, store, query), "%+v", query)
	}
}

// convertHistory closes store, and replaces its history by the conversion of entries from disk format 1.
func convertHistory(t *testing.T, store *Store, entries []ledger.Entry, isOmitted func(position uint64) bool) {
	fs := store.config.FS
	require.NoError(t, store.Close())
	writeFormat1History(t, fs, entries, isOmitted)
	migration := NewFormat2Migration(fs, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, errors.Join(migration.Prepare(), migration.CleanUp()))
}

func isInGaps(gaps []Gap) func(position uint64) bool {
	return func(position uint64) bool {
		return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.FirstPosition <= position && position < gap.EndPosition })
	}
}

func TestListingsIncludeBackfilledEntries(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkListingsIncludeBackfilledEntries)
}

func checkListingsIncludeBackfilledEntries(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 12, 30), vfs.NewMem()
	complete, snapshot := captureSnapshot(t, chain, 15)
	require.NoError(t, chain.openStore(t, fs).Install(snapshot))
	f := &gapFixture{chain: chain, complete: complete, store: chain.openStore(t, fs)}
	chain.commitRemainder(t, f.store)
	f.fillGaps(t, f.store)
	requireCompleteHistory(t, chain, complete, f.store)
}

func TestBackfillOfAConvertedHistoryKeepsTheEntriesAroundItsGaps(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	convertHistory(t, f.store, f.chain.buildExpectedState(t, len(f.chain.commits)).entries, isInGaps(f.store.GetCoverage().Gaps))
	store := f.chain.openStore(t, f.fs)
	f.fillGaps(t, store)
	requireCompleteHistory(t, f.chain, f.complete, store)
}

// Release 0.2.0 appended the backfill records behind converted records that span the gaps.
func TestOpenRepairsOverlappingRecordsAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkOpenRepairsOverlappingRecordsAcrossPowerLoss)
}

func checkOpenRepairsOverlappingRecordsAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	const logDirectory, backfillRecordType = testDirectory + "/history.v2/log", 2
	f := newGapFixture(t)
	gaps := f.store.GetCoverage().Gaps
	f.fillGaps(t, f.store)
	pruneUpTo(t, f.store, f.chain.commits[50].certificate.Checkpoint.Slot)
	require.NoError(t, f.store.Close())
	var payloads [][]byte
	log, err := recordlog.Open(f.fs, logDirectory, recordlog.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		if payload[0] == backfillRecordType {
			payloads = append(payloads, payload)
		}
		return nil
	}), log.Close()))
	convertHistory(t, f.store, f.chain.buildExpectedState(t, len(f.chain.commits)).entries, isInGaps(gaps))
	log, err = recordlog.Open(f.fs, logDirectory, recordlog.Options{})
	require.NoError(t, err)
	for _, payload := range payloads {
		_, err := log.Append(payload)
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())

	var points []*vfs.MemFS
	require.NoError(t, f.chain.openStore(t, recordCrashPoints(f.fs, 8, &points)).Close())
	for _, point := range append(points, f.fs) {
		store := f.chain.openStore(t, point)
		requireCompleteHistory(t, f.chain, f.complete, store)
		require.NoError(t, store.Close())
	}
}

func TestMigrationKeepsAConvertedHistoryBesideAnEmptyOldOne(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkMigrationKeepsAConvertedHistoryBesideAnEmptyOldOne)
}

func checkMigrationKeepsAConvertedHistoryBesideAnEmptyOldOne(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 10), vfs.NewMem()
	complete, store := chain.openStore(t, vfs.NewMem()), chain.openStore(t, fs)
	chain.commitRemainder(t, complete)
	chain.commitRemainder(t, store)
	pruneUpTo(t, store, chain.commits[7].certificate.Checkpoint.Slot)
	require.NoError(t, errors.Join(store.Close(), durablefile.CreateDirectory(fs, fs.PathJoin(testDirectory, format1HistoryDirectory))))
	migration := NewFormat2Migration(fs, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, errors.Join(migration.Prepare(), migration.CleanUp()))
	requireCompleteHistory(t, chain, complete, chain.openStore(t, fs))
}

func TestMigrationSetsAnOutdatedConvertedHistoryAside(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 10), vfs.NewMem()
	complete, store := chain.openStore(t, vfs.NewMem()), chain.openStore(t, fs)
	chain.commitRemainder(t, complete)
	chain.commitRemainder(t, store)
	pruneUpTo(t, store, chain.commits[7].certificate.Checkpoint.Slot)
	require.NoError(t, store.Close())
	writeFormat1History(t, fs, chain.buildExpectedState(t, len(chain.commits)).entries, isInGaps(nil))
	outdated, err := memberhistory.Open(memberhistory.Config{FS: fs, Directory: fs.PathJoin(testDirectory, memberHistoryDirectory)})
	require.NoError(t, err)
	require.NoError(t, errors.Join(outdated.Add(slices.Values([]ledger.Entry(nil)), nil, 3), outdated.Close()))
	migration := NewFormat2Migration(fs, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, errors.Join(migration.Prepare(), migration.CleanUp()))
	requireCompleteHistory(t, chain, complete, chain.openStore(t, fs))
	require.Contains(t, listFiles(t, fs, testDirectory), testDirectory+"/history.v2.before-3/log/0000000001.log")
}

func TestOpenReportsAMissingFirstSegment(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkOpenReportsAMissingFirstSegment)
}

func checkOpenReportsAMissingFirstSegment(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"history.v2/log", "chain"} {
		t.Run(name, func(t *testing.T) {
			chain, fs, path := newTestChain(t, 11, 30), vfs.NewMem(), testDirectory+"/"+name+"/0000000001.log"
			store := chain.openStore(t, fs)
			chain.commitUpTo(t, store, 3)
			require.NoError(t, store.Close())
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			information, err := file.Stat()
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("torn"), information.Size()) // The next Open starts a second segment.
			require.NoError(t, errors.Join(err, file.Close()))
			store = chain.openStore(t, fs)
			chain.commitRemainder(t, store)
			pruneUpTo(t, store, 0)
			require.NoError(t, errors.Join(store.Close(), fs.Remove(path), fs.RemoveAll(testDirectory+"/"+HistoryIndexDirectory)))
			_, err = openWithLimits(chain.getConfig(fs), testLimits)
			require.Equal(t, path, durablefile.FindCorruptPath(err), "error %v", err)
		})
	}
}

func TestOpenReportsMissingOldestBlocks(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 10), vfs.NewMem()
	store := chain.openStore(t, fs)
	chain.commitRemainder(t, store)
	pruneUpTo(t, store, protocol.Slot(0))
	require.NoError(t, store.Close())
	chain.blocks.Delete(chain.commits[0].diffs[0].Checkpoint.Block)
	_, err := openWithLimits(chain.getConfig(fs), testLimits)
	require.ErrorContains(t, err, "does not exist")
}

func TestBackfillUsesARangeFromBeforeTheHoldersSnapshot(t *testing.T) {
	t.Parallel()
	f, fs := newGapFixture(t), vfs.NewMem()
	_, snapshot := captureSnapshot(t, f.chain, 45)
	require.NoError(t, f.chain.openStore(t, fs).Install(snapshot))
	store := f.chain.openStore(t, fs)
	f.chain.commitRemainder(t, store)
	pruneUpTo(t, store, f.chain.commits[55].certificate.Checkpoint.Slot)
	for certificate := store.GetHead().Certificate; len(store.GetCoverage().Gaps) > 0; {
		end, holder := store.GetCoverage().Gaps[0].EndPosition, f.store
		if isInGaps(holder.GetCoverage().Gaps)(end - 1) {
			holder = f.complete
		}
		first := end - min(end, 20)
		for _, gap := range f.store.GetCoverage().Gaps {
			if gap.FirstPosition < end {
				first = max(first, gap.FirstPosition)
			}
		}
		page, err := holder.ReadProvenPage(first, end, end, math.MaxInt)
		require.NoError(t, err)
		slotHash, err := holder.ReadSlotHash(page.Entries[0].Position, end)
		requireEqual(t, "slot hash", []any{HashSlots(page.Entries), nil}, []any{slotHash, err})
		followingHashes, err := store.ReadFollowingHashes(end, certificate.Checkpoint.LedgerSize)
		page.Hashes = append(page.Hashes, followingHashes...)
		require.NoError(t, errors.Join(err, store.FillGap(page, certificate)))
	}
	comparePartialStore(t, f.chain, f.complete, store)
	requireCompleteHistory(t, f.chain, f.complete, store)
}

func TestGapsAreFilledFromAPrunedBackupAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	openBackup := func(commitCount int) *Store {
		backup := f.chain.openStore(t, vfs.NewMem())
		f.chain.commitUpTo(t, backup, commitCount)
		pruneUpTo(t, backup, f.chain.commits[30].certificate.Checkpoint.Slot)
		return backup
	}
	pruneUpTo(t, f.store, f.chain.commits[57].certificate.Checkpoint.Slot)
	shortBackup, gaps := f.chain.openStore(t, vfs.NewMem()), f.store.GetCoverage().Gaps
	f.chain.commitUpTo(t, shortBackup, 6)
	require.NoError(t, f.store.FillGapsFrom(t.Context(), shortBackup))
	require.Equal(t, gaps, f.store.GetCoverage().Gaps, "the backup ends where the first gap starts")
	require.NoError(t, f.store.Close())
	var points []*vfs.MemFS
	store, backup := f.chain.openStore(t, recordCrashPoints(f.fs, 40, &points)), openBackup(52)
	require.NoError(t, errors.Join(store.FillGapsFrom(t.Context(), backup), store.Close()))
	for _, point := range append(points, f.fs) {
		store := f.chain.openStore(t, point)
		require.NoError(t, store.FillGapsFrom(t.Context(), backup))
		require.Empty(t, store.GetCoverage().Gaps)
		comparePartialStore(t, f.chain, f.complete, store)
		requireCompleteHistory(t, f.chain, f.complete, store)
		require.NoError(t, store.Close())
	}
}

func TestPruningContinuesWithinARangeFromBeforeASnapshot(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 12, 60), vfs.NewMem()
	complete, snapshot := captureSnapshot(t, chain, 45)
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, 40)
	store.background.Wait()
	require.NoError(t, store.Install(snapshot))
	for _, commitIndex := range []int{3, 17, 35} {
		store = chain.openStore(t, fs)
		chain.commitRemainder(t, store)
		checkpoint := chain.commits[commitIndex].certificate.Checkpoint
		pruneUpTo(t, store, checkpoint.Slot)
		_, err := store.ReadEntries(checkpoint.LedgerSize-1, 1)
		require.True(t, IsPruned(err), "commit %d: error %v", commitIndex, err)
		_, err = store.ReadEntries(checkpoint.LedgerSize, 1)
		require.NoError(t, err)
		comparePartialStore(t, chain, complete, store)
		require.NoError(t, store.Close())
	}
	require.NotContains(t, listFiles(t, fs, testDirectory), testDirectory+"/chain/0000000001.log")
	comparePartialStore(t, chain, complete, chain.openStore(t, fs))
}

func TestEarlierGapIsFilledBeforeALaterOne(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	later, certificate := f.store.GetCoverage().Gaps[1], f.store.GetHead().Certificate
	fillFirstGap := func(store *Store) error {
		gap := store.GetCoverage().Gaps[0]
		page, err := f.complete.ReadProvenPage(gap.FirstPosition, gap.EndPosition, certificate.Checkpoint.LedgerSize, math.MaxInt)
		return errors.Join(err, store.FillGap(page, certificate))
	}
	require.NoError(t, fillFirstGap(f.store))
	require.Equal(t, []Gap{later}, f.store.GetCoverage().Gaps)
	comparePartialStore(t, f.chain, f.complete, f.store)
	f.fillGaps(t, f.store)
	requireCompleteHistory(t, f.chain, f.complete, f.store)
}

func TestRangeFromAnEarlierRangeIntoAGapIsRefusedBeforeAnyRead(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	coverage := f.store.GetCoverage()
	for _, gap := range coverage.Gaps {
		require.NoError(t, coverage.CheckRangeIsHeld(gap.FirstPosition-2, gap.FirstPosition))
		require.True(t, IsPruned(coverage.CheckRangeIsHeld(gap.FirstPosition-2, gap.FirstPosition+1)))
	}
	require.NoError(t, coverage.CheckRangeIsHeld(coverage.FirstPosition, coverage.FirstPosition+1000))
}
