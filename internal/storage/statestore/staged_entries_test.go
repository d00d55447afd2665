package statestore

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// runWithCounts runs test in parallel, on a chain of the latest protocol version.
func runWithCounts(t *testing.T, test func(*testing.T, *gapFixture)) {
	t.Parallel()
	t.Run(latestVersionName, func(t *testing.T) { test(t, newGapFixture(t)) })
}

func (f *gapFixture) listOwnEntries(t *testing.T, gap Gap) []ledger.Entry {
	entries, err := f.complete.ReadMemberEntriesIn(gap.FirstPosition, gap.EndPosition, math.MaxInt)
	require.NoError(t, err)
	return entries
}

func (f *gapFixture) proveEntries(t *testing.T, entries []ledger.Entry) MemberPage {
	ledgerSize := f.complete.GetHead().Checkpoint.LedgerSize
	hashes, err := f.complete.ReadProofHashes(ListProofNodes(entries, ledgerSize), ledgerSize)
	require.NoError(t, err)
	return MemberPage{Entries: entries, Hashes: hashes}
}

func (f *gapFixture) stageEntries(t *testing.T, store *Store, gap Gap, entries []ledger.Entry) int64 {
	addedCount, err := store.StageEntries(f.proveEntries(t, entries), gap, store.GetHead().Certificate)
	require.NoError(t, err)
	return addedCount
}

func listCountedGaps(t *testing.T, store *Store) []CountedGaps {
	groups, err := store.ListCountedGaps()
	require.NoError(t, err)
	return groups
}

func adoptStagedEntries(t *testing.T, store *Store) {
	for _, group := range slices.Backward(listCountedGaps(t, store)) {
		require.NoError(t, store.AdoptStagedEntries(t.Context(), group))
	}
}

// recoverOwnEntries stages the entries of each gap in random, overlapping subsets.
func (f *gapFixture) recoverOwnEntries(t *testing.T, store *Store) {
	random := rand.New(rand.NewPCG(5, 0))
	for _, group := range listCountedGaps(t, store) {
		for missingCount := group.MissingCount; missingCount > 0; {
			gap := group.Gaps[random.IntN(len(group.Gaps))]
			missingCount -= f.stageEntries(t, store, gap, slices.DeleteFunc(f.listOwnEntries(t, gap), func(ledger.Entry) bool { return random.IntN(2) == 0 }))
		}
	}
	adoptStagedEntries(t, store)
}

func TestOwnEntriesCloseTheGapsAcrossPowerLossAndPruning(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		pruneUpTo(t, f.store, f.chain.commits[50].certificate.Checkpoint.Slot)
		require.NoError(t, f.store.Close())
		var points []*vfs.MemFS
		store := f.chain.openStore(t, recordCrashPoints(f.fs, 40, &points))
		f.recoverOwnEntries(t, store)
		lastPoint := f.fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, store.Close()) // Until then, background writes append to points.
		points = append(points, lastPoint)
		require.Greater(t, len(points), 3)
		expected := f.chain.buildExpectedState(t, len(f.chain.commits))
		for _, point := range points {
			recovered := f.chain.openStore(t, point)
			comparePartialStore(t, f.chain, f.complete, recovered)
			f.recoverOwnEntries(t, recovered)
			require.Zero(t, recovered.CountGaps())
			pruneUpTo(t, recovered, f.chain.commits[56].certificate.Checkpoint.Slot)
			comparePartialStore(t, f.chain, f.complete, recovered)
			require.NoError(t, errors.Join(recovered.CheckIDCoverage(testSelf), expected.compareMemberEntries(t, recovered), expected.compareStatements(t, recovered), recovered.Close()))
		}
	})
}

func TestOneOmittedEntryKeepsItsGapOpen(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		gaps := f.store.GetCoverage().Gaps
		entries := f.listOwnEntries(t, gaps[1])
		f.stageEntries(t, f.store, gaps[0], f.listOwnEntries(t, gaps[0]))
		require.EqualValues(t, len(entries)-1, f.stageEntries(t, f.store, gaps[1], entries[1:]))
		require.Zero(t, f.stageEntries(t, f.store, gaps[1], entries[1:2]))
		adoptStagedEntries(t, f.store)
		require.Equal(t, []CountedGaps{{Gaps: gaps[1:], MissingCount: 1}}, listCountedGaps(t, f.store))
		comparePartialStore(t, f.chain, f.complete, f.store)

		// The full backfill can shorten the gap meanwhile.
		require.NoError(t, f.store.FillGap(f.readPage(t, f.store, 40), f.store.GetHead().Certificate))
		require.EqualValues(t, 1, listCountedGaps(t, f.store)[0].MissingCount)
		f.stageEntries(t, f.store, gaps[1], entries[:1])
		adoptStagedEntries(t, f.store)
		require.Zero(t, f.store.CountGaps())
		comparePartialStore(t, f.chain, f.complete, f.store)
	})
}

func TestStagingRefusesAFalsePage(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		gaps, groups := f.store.GetCoverage().Gaps, listCountedGaps(t, f.store)
		all, err := f.complete.ReadEntries(gaps[1].FirstPosition, 50)
		require.NoError(t, err)
		foreign := slices.DeleteFunc(all, func(entry ledger.Entry) bool { return memberhistory.IsParty(testSelf, entry.Operation) })
		for name, alter := range map[string]func(*MemberPage){
			"repeated entry":  func(page *MemberPage) { *page = f.proveEntries(t, slices.Insert(page.Entries, 3, page.Entries[3])) },
			"foreign entry":   func(page *MemberPage) { *page = f.proveEntries(t, foreign) },
			"outside the gap": func(page *MemberPage) { *page = f.proveEntries(t, f.listOwnEntries(t, gaps[0])) },
			"outcome":         func(page *MemberPage) { page.Entries[3].Outcome++ },
			"slot":            func(page *MemberPage) { page.Entries[3].Slot++ },
			"operation":       func(page *MemberPage) { page.Entries[3].Operation = page.Entries[4].Operation },
			"hash":            func(page *MemberPage) { page.Hashes[5][0]++ },
			"hash count":      func(page *MemberPage) { page.Hashes = page.Hashes[1:] },
		} {
			page := f.proveEntries(t, f.listOwnEntries(t, gaps[1]))
			alter(&page)
			_, err := f.store.StageEntries(page, gaps[1], f.store.GetHead().Certificate)
			require.ErrorIs(t, err, ErrInvalidPage, name)
		}
		require.Equal(t, groups, listCountedGaps(t, f.store))
	})
}

func TestStoreOfUnknownOriginKeepsNoStagedEntryOrCount(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		gaps := f.store.GetCoverage().Gaps
		f.stageEntries(t, f.store, gaps[0], f.listOwnEntries(t, gaps[0]))
		require.NoError(t, f.store.discardUnprovenCounts())
		missingCount := len(f.listOwnEntries(t, gaps[0])) + len(f.listOwnEntries(t, gaps[1]))
		require.Equal(t, []CountedGaps{{Gaps: gaps, MissingCount: int64(missingCount)}}, listCountedGaps(t, f.store))
		f.recoverOwnEntries(t, f.store)
		require.Zero(t, f.store.CountGaps())
		comparePartialStore(t, f.chain, f.complete, f.store)
	})
}
