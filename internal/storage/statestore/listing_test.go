package statestore

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// listPositions returns the positions of all pages of transfers, and the error that ended them.
func listPositions(store *Store, query PageQuery) (positions []uint64, _ error) {
	for {
		page, err := store.ListEntries(memberhistory.Filter{}, query)
		for _, entry := range page.Entries {
			positions = append(positions, entry.Position)
		}
		if page.NextCursor == nil {
			return positions, err
		}
		query.Cursor = page.NextCursor
	}
}

func TestListingNeverSkipsAGap(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	requireListing := func(first, end uint64, isDescending, endsAtGap bool) {
		var expected []uint64
		for _, entry := range f.chain.buildExpectedState(t, len(f.chain.commits)).entries[first:end] {
			if entry.Operation.Kind == protocol.KindTransfer && memberhistory.IsParty(testSelf, entry.Operation) {
				expected = append(expected, entry.Position)
			}
		}
		if isDescending {
			slices.Reverse(expected)
		}
		actual, err := listPositions(f.store, PageQuery{IsDescending: isDescending, Limit: 7})
		requireEqual(t, "listing", []any{expected, endsAtGap, endsAtGap}, []any{actual, IsPruned(err), err != nil})
	}
	gaps, ledgerSize := f.store.GetCoverage().Gaps, f.store.GetHead().Checkpoint.LedgerSize
	requireListing(0, gaps[0].FirstPosition, false, true)
	requireListing(gaps[1].EndPosition, ledgerSize, true, true)
	f.fillGaps(t, f.store)
	requireListing(0, ledgerSize, false, false)
	requireListing(0, ledgerSize, true, false)
}

func TestStatementIncludesItsLastSlot(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 11, 16)
	store, expected := chain.openStore(t, vfs.NewMem()), chain.buildExpectedState(t, 16)
	chain.commitUpTo(t, store, len(chain.commits))
	pruneUpTo(t, store, chain.commits[8].certificate.Checkpoint.Slot)
	for _, diff := range expected.diffs {
		query := StatementQuery{Account: []byte("usd"), FromSlot: diff.Checkpoint.Slot, ToSlot: diff.Checkpoint.Slot + 1}
		require.NoError(t, expected.compareStatement(t, store, query, protocoltest.OpeningBalance))
	}
}

func TestReferencesThatAreDefinedLaterFindPrunedEntries(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 16), vfs.NewMem()
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, len(chain.commits))
	pruneUpTo(t, store, chain.commits[14].certificate.Checkpoint.Slot)
	ownEntries, err := store.ReadMemberEntries(0, math.MaxInt)
	require.NoError(t, errors.Join(err, store.Close()))
	config := chain.getConfig(fs)
	config.NewReferences = func(*protocol.Network) (memberhistory.References, error) {
		return memberhistory.References{Version: "hash", Extract: func(entry ledger.Entry) []string { return []string{entry.Operation.Hash.String()} }}, nil
	}
	store, err = openWithLimits(config, testLimits)
	require.NoError(t, err)
	defer store.Close()
	for _, entry := range ownEntries {
		page, err := store.FindByReference(PageQuery{}, entry.Operation.Hash.String())
		require.NoError(t, err)
		requireEqualEntries(t, []ledger.Entry{entry}, page.Entries)
	}
}
