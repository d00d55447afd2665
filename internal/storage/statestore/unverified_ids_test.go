package statestore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
)

// forgeIDIndex replaces the ID index of the closed store by one of all entries, with forgedKey at forgedPosition.
func forgeIDIndex(t *testing.T, store *Store, entries []ledger.Entry, forgedPosition uint64, forgedKey protocol.OperationKey) {
	config := store.getIDIndexConfig(&Coverage{}, 0)
	require.NoError(t, config.FS.RemoveAll(config.Directory))
	index, err := idindex.Open(config)
	require.NoError(t, err)
	for _, entry := range entries {
		key := entry.Operation.GetKey()
		if entry.Position == forgedPosition {
			key = forgedKey
		}
		require.NoError(t, index.Add(entry.Position, entry.Slot, []protocol.OperationKey{key}))
	}
	require.NoError(t, errors.Join(index.Flush(), index.Close()))
}

func TestForgedIDIndexNeitherHidesNorInventsAPrunedPayment(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkForgedIDIndexNeitherHidesNorInventsAPrunedPayment)
}

func checkForgedIDIndexNeitherHidesNorInventsAPrunedPayment(t *testing.T) {
	t.Parallel()
	f := &gapFixture{chain: newTestChain(t, 12, 30), fs: vfs.NewMem()}
	f.complete, f.store = f.chain.openStore(t, vfs.NewMem()), f.chain.openStore(t, f.fs)
	f.chain.commitRemainder(t, f.complete)
	f.chain.commitRemainder(t, f.store)
	pruneUpTo(t, f.store, f.chain.commits[20].certificate.Checkpoint.Slot)
	entries := f.chain.buildExpectedState(t, len(f.chain.commits)).entries
	payment := entries[slices.IndexFunc(entries, func(entry ledger.Entry) bool {
		resolution, err := f.complete.ResolveID(entry.Operation.GetKey())
		return err == nil && entry.Operation.Member == testSelf && resolution.IsApplied() && resolution.Entry.Position == entry.Position
	})]
	require.Less(t, payment.Position, f.store.GetCoverage().FirstPosition)
	unusedKey := protocol.OperationKey{Member: testSelf, ID: [16]byte{0xfe, 0xed}}
	f.store.updateCoverage(func(next *Coverage) { next.FirstIndexedPosition, next.FirstIndexedSlot = 0, 0 })
	require.NoError(t, f.store.writeSavepoint(f.store.head.Load()))
	convertHistory(t, f.store, entries, func(position uint64) bool { return position == payment.Position })
	forgeIDIndex(t, f.store, entries, payment.Position, unusedKey)
	store := f.chain.openStore(t, f.fs)
	require.NoError(t, errors.Join(store.MarkPrunedHistoryUnverified(), store.Close()))

	store = f.chain.openStore(t, f.fs)
	resolution, err := store.ResolveID(payment.Operation.GetKey())
	require.NoError(t, err)
	require.Equal(t, ledger.IDUnknown, resolution.GetResult())
	require.True(t, IsPruned(store.CheckIDCoverage(testSelf)))
	for len(store.GetCoverage().Gaps) > 0 {
		if err = store.FillGap(f.readPage(t, store, 90), store.GetHead().Certificate); errors.Is(err, ErrNeedsReopen) {
			err = store.Close()
			store = f.chain.openStore(t, f.fs)
		}
		require.NoError(t, err)
	}
	require.NoError(t, store.CheckIDCoverage(testSelf))
	resolution, err = store.ResolveID(payment.Operation.GetKey())
	require.Equal(t, []any{true, payment.Position, nil}, []any{resolution.IsApplied(), resolution.Entry.Position, err})
	_, isFound, err := store.FindEntry(unusedKey)
	require.Equal(t, []any{false, nil}, []any{isFound, err})
}

func TestIDIndexThatLacksAHeldEntryFailsVerification(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 12, 5), vfs.NewMem()
	store := chain.openStore(t, fs)
	chain.commitRemainder(t, store)
	require.NoError(t, errors.Join(store.verifyHistory(t.Context()), store.Close()))
	entries := chain.buildExpectedState(t, len(chain.commits)).entries
	foreign := slices.IndexFunc(entries, func(entry ledger.Entry) bool {
		return entry.Operation.Member != testSelf && entry.Operation.Creditor != testSelf
	})
	forgeIDIndex(t, store, entries, uint64(foreign), protocol.OperationKey{})
	require.ErrorContains(t, chain.openStore(t, fs).verifyHistory(t.Context()), "the ID index lacks")
}
