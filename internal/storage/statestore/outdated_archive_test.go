package statestore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func TestOpenRefusesAnArchiveFromBeforeABackfillThatNoSavepointFollows(t *testing.T) {
	t.Parallel()
	f := newGapFixtureWithRanges(t, [][2]int{{0, 15}, {24, 45}})
	f.store.background.Wait()
	require.NoError(t, f.store.writeSavepoint(f.store.head.Load()))
	require.NoError(t, f.store.Close())
	for isComplete := false; !isComplete; {
		outdated, store := cloneFiles(f.fs), f.chain.openStore(t, f.fs)
		require.NoError(t, store.FillGap(f.readPage(t, store, 150), store.GetHead().Certificate))
		isComplete = len(store.GetCoverage().Gaps) == 0
		require.NoError(t, store.Close())
		requireRefusedOpen(t, f.chain, replaceEntry(t, f.fs, outdated, archiveDirectory))
	}
	comparePartialStore(t, f.chain, f.complete, f.chain.openStore(t, f.fs))
}

func TestOpenRefusesAnArchiveWithoutTheCorrectedSlots(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersion(t, protocol.Version1, func(t *testing.T) {
		f := newGapFixture(t)
		for gap := f.store.GetCoverage().Gaps[1]; len(f.store.GetCoverage().Gaps) == 2; {
			page := f.readPage(t, f.store, 50)
			for index := range page.Entries {
				page.Entries[index].Slot = gap.FirstSlot
			}
			require.NoError(t, f.store.FillGapWithDisputedSlots(page, f.store.GetHead().Certificate, gap.EndSlot))
		}
		require.NoError(t, f.store.Close())
		outdated, store := cloneFiles(f.fs), f.chain.openStore(t, f.fs)
		disputed := store.GetDisputedRanges()[0]
		confirmed := f.readLastEntries(t, disputed).Entries
		_, err := store.ConfirmSlots(disputed, confirmed[0].Position, confirmed)
		require.NoError(t, errors.Join(err, store.WriteRequestedSavepoint(), store.Close()))
		requireRefusedOpen(t, f.chain, replaceEntry(t, f.fs, outdated, archiveDirectory))
	})
}

func TestOpenRefusesFilesFromBeforeAnImportOfGaps(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	require.NoError(t, f.store.Close())
	outdated, store := cloneFiles(f.fs), f.chain.openStore(t, f.fs)
	require.NoError(t, errors.Join(store.FillGapsFrom(t.Context(), f.complete), store.Close()))
	requireRefusedOpen(t, f.chain, replaceEntry(t, f.fs, outdated, archiveDirectory))

	store = f.chain.openStore(t, f.fs)
	require.Zero(t, store.CountGaps())
	store.background.Wait()
	require.NoError(t, errors.Join(store.writeSavepoint(store.head.Load()), store.Close()))
	requireRefusedOpen(t, f.chain, replaceEntry(t, f.fs, outdated, memberHistoryDirectory))
}
