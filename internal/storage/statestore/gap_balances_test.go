package statestore

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// newHiddenBalanceFixture returns a store with two gaps, between which one commit shows too few balances.
func newHiddenBalanceFixture(t *testing.T) *gapFixture {
	return newGapFixtureWithRanges(t, [][2]int{{6, 15}, {21, 45}})
}

// fillFirstGapPartly adds pages of the first gap until it is closed or a page fails.
func (f *gapFixture) fillFirstGapPartly(t *testing.T) (err error) {
	for err == nil && len(f.store.GetCoverage().Gaps) == 2 {
		err = f.store.FillGap(f.readLastEntries(t, f.store.GetCoverage().Gaps[0]), f.store.GetHead().Certificate)
	}
	return err
}

func (f *gapFixture) countGapBalancesFiles(t *testing.T) int {
	return len(slices.DeleteFunc(listFiles(t, f.fs, testDirectory), func(path string) bool { return !strings.Contains(path, gapBalancesFilePrefix) }))
}

func TestBalancesStoredAtAnInstallationLetAnEarlierGapBeFilled(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkBalancesStoredAtAnInstallationLetAnEarlierGapBeFilled)
}

func checkBalancesStoredAtAnInstallationLetAnEarlierGapBeFilled(t *testing.T) {
	t.Parallel()
	f := newHiddenBalanceFixture(t)
	require.NoError(t, f.fillFirstGapPartly(t))
	comparePartialStore(t, f.chain, f.complete, f.store)
	require.Equal(t, 1, f.countGapBalancesFiles(t))
	f.fillGaps(t, f.store)
	requireCompleteHistory(t, f.chain, f.complete, f.store)
	require.NoError(t, f.store.Close())
	f.chain.openStore(t, f.fs)
	require.Zero(t, f.countGapBalancesFiles(t))
}

func TestCorruptBalancesBeforeAGapAreIgnored(t *testing.T) {
	t.Parallel()
	t.Run(latestVersionName, checkCorruptBalancesBeforeAGapAreIgnored)
}

func checkCorruptBalancesBeforeAGapAreIgnored(t *testing.T) {
	t.Parallel()
	f := newHiddenBalanceFixture(t)
	path := f.store.getPath(formatGapBalancesName(f.store.GetCoverage().Gaps[1].FirstPosition))
	require.NoError(t, durablefile.Replace(f.fs, path, func(vfs.File) error { return nil }))
	require.NoError(t, f.fillFirstGapPartly(t))
	comparePartialStore(t, f.chain, f.complete, f.store)
}

func TestUnauthenticatedBackupKeepsNoBalancesBeforeAGap(t *testing.T) {
	t.Parallel()
	f := newHiddenBalanceFixture(t)
	require.NoError(t, f.store.MarkPrunedHistoryUnverified())
	require.Zero(t, f.countGapBalancesFiles(t))
}

func TestBackupFillsAnEarlierGapAlthoughItLacksTheLastOne(t *testing.T) {
	t.Parallel()
	f := newHiddenBalanceFixture(t)
	require.NoError(t, f.store.removeGapBalances(nil)) // As after release 0.2.0.
	source, lastGap := f.chain.openStore(t, vfs.NewMem()), f.store.GetCoverage().Gaps[1]
	f.chain.commitUpTo(t, source, 21)
	require.NoError(t, f.store.FillGapsFrom(t.Context(), source))
	require.Equal(t, []Gap{lastGap}, f.store.GetCoverage().Gaps)
	comparePartialStore(t, f.chain, f.complete, f.store)
	f.fillGaps(t, f.store)
	requireCompleteHistory(t, f.chain, f.complete, f.store)
}

func TestBackupFillsTheStartOfAGapAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	source := f.chain.openStore(t, vfs.NewMem())
	f.chain.commitUpTo(t, source, 35)
	expected, head := f.store.GetCoverage().Gaps[1], source.GetHead().Checkpoint
	expected.FirstPosition, expected.FirstSlot = head.LedgerSize, head.Slot+1
	pruneUpTo(t, f.store, f.chain.commits[57].certificate.Checkpoint.Slot)
	require.NoError(t, f.store.Close())
	var points []*vfs.MemFS
	store := f.chain.openStore(t, recordCrashPoints(f.fs, 40, &points))
	require.NoError(t, errors.Join(store.FillGapsFrom(t.Context(), source), store.Close()))
	for _, point := range append(points, f.fs) {
		store := f.chain.openStore(t, point)
		require.NoError(t, store.FillGapsFrom(t.Context(), source))
		require.Equal(t, []Gap{expected}, store.GetCoverage().Gaps)
		comparePartialStore(t, f.chain, f.complete, store)
		f.fillGaps(t, store)
		requireCompleteHistory(t, f.chain, f.complete, store)
		require.NoError(t, store.Close())
	}
}
