package statestore

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

func TestBackfillCompletesAnUnverifiedHistory(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkBackfillCompletesAnUnverifiedHistory)
}

func checkBackfillCompletesAnUnverifiedHistory(t *testing.T) {
	t.Parallel()
	for name, removedCount := range map[string]int{"unaltered": 0, "altered": 2} {
		t.Run(name, func(t *testing.T) {
			f := newGapFixture(t)
			f.fillGaps(t, f.store)
			pruneUpTo(t, f.store, f.chain.commits[50].certificate.Checkpoint.Slot)
			entries, store := f.chain.buildExpectedState(t, len(f.chain.commits)).entries, f.store
			own := slices.DeleteFunc(slices.Clone(entries), func(entry ledger.Entry) bool { return !memberhistory.IsParty(testSelf, entry.Operation) })
			if removedCount > 0 {
				forgeHistory(t, store, entries, func(position uint64) bool { return position == own[3].Position || position == own[70].Position })
				store = f.chain.openStore(t, f.fs)
			}
			require.NoError(t, errors.Join(store.MarkPrunedHistoryUnverified(), store.Close()))

			store = f.chain.openStore(t, f.fs)
			require.Equal(t, store.GetCoverage().FirstPosition, store.GetCoverage().CountGapEntries())
			proof, err := store.ProveEntry(own[0].Position)
			require.NoError(t, err)
			requireValidProof(t, f.chain, proof)
			reopenCount := 0
			for len(store.GetCoverage().Gaps) > 0 {
				if err = store.FillGap(f.readPage(t, store, 30), store.GetHead().Certificate); errors.Is(err, ErrNeedsReopen) {
					require.NoError(t, store.Close())
					store, err, reopenCount = f.chain.openStore(t, f.fs), nil, reopenCount+1
				}
				require.NoError(t, err)
			}
			require.Equal(t, removedCount, reopenCount)
			requireCompleteHistory(t, f.chain, f.complete, store)
			require.NoError(t, store.Close())
			requireCompleteHistory(t, f.chain, f.complete, f.chain.openStore(t, f.fs))
		})
	}
}

// forgeHistory is convertHistory by a forger, who also removes the filled ranges that would expose it.
func forgeHistory(t *testing.T, store *Store, entries []ledger.Entry, isOmitted func(position uint64) bool) {
	store.updateCoverage(func(next *Coverage) { next.filledRanges = nil })
	require.NoError(t, store.writeSavepoint(store.head.Load()))
	convertHistory(t, store, entries, isOmitted)
}

// Once no gap remains, the member history alone decides that an own ID is new, so it must regain every omitted entry.
func TestOwnEntriesCompleteAnUnverifiedHistory(t *testing.T) {
	runWithCounts(t, func(t *testing.T, f *gapFixture) {
		f.fillGaps(t, f.store)
		pruneUpTo(t, f.store, f.chain.commits[50].certificate.Checkpoint.Slot)
		entries := f.chain.buildExpectedState(t, len(f.chain.commits)).entries
		own := slices.DeleteFunc(slices.Clone(entries), func(entry ledger.Entry) bool { return entry.Operation.Member != testSelf })
		omitted := []ledger.Entry{own[0], own[30]}
		forgeHistory(t, f.store, entries, func(position uint64) bool { return position == omitted[0].Position || position == omitted[1].Position })
		store := f.chain.openStore(t, f.fs)
		require.NoError(t, errors.Join(store.discardUnprovenCounts(), store.MarkPrunedHistoryUnverified(), store.Close()))

		store = f.chain.openStore(t, f.fs)
		gap := store.GetCoverage().Gaps[0]
		require.Less(t, omitted[1].Position, gap.EndPosition)
		requireResults := func(expected ledger.IDResult) {
			for _, entry := range omitted {
				resolution, err := store.ResolveID(entry.Operation.GetKey())
				require.NoError(t, err)
				require.Equal(t, expected, resolution.GetResult(), "position %d", entry.Position)
			}
		}
		requireResults(ledger.IDUnknown)
		f.stageEntries(t, store, gap, f.listOwnEntries(t, gap))
		for range omitted {
			require.ErrorIs(t, store.AdoptStagedEntries(t.Context(), listCountedGaps(t, store)[0]), ErrNeedsReopen)
			require.NoError(t, store.Close())
			store = f.chain.openStore(t, f.fs)
		}
		adoptStagedEntries(t, store)
		requireResults(ledger.IDFound)
		requireCompleteHistory(t, f.chain, f.complete, store)
	})
}
