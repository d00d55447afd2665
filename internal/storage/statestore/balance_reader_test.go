package statestore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

// latestVersionName names a subtest for which versiontest.SelectVersion returns the latest protocol version.
var latestVersionName = fmt.Sprint("protocol_version_", protocol.LatestVersion)

func (f *gapFixture) readLastEntries(t *testing.T, gap Gap) ProvenPage {
	first := gap.EndPosition - min(20, gap.EndPosition-gap.FirstPosition)
	page, err := f.complete.ReadProvenPage(first, gap.EndPosition, f.store.GetHead().Checkpoint.LedgerSize, 1<<20)
	require.NoError(t, err)
	return page
}

// countRefusedStatements requests each account's statement for each slot of period, which must be refused or right.
// The quick tier takes a sample of the slots.
func (f *gapFixture) countRefusedStatements(t *testing.T, period Gap) (refusedCount int) {
	slotStep := protocol.Slot(32)
	if testtier.IsFull() {
		slotStep = 1
	}
	accounts, _, err := f.store.ListAccounts("", 1000)
	require.NoError(t, err)
	for _, account := range accounts {
		for slot := period.FirstSlot; slot < period.EndSlot; slot += slotStep {
			query := StatementQuery{Account: account.Name, FromSlot: slot, ToSlot: period.EndSlot, Limit: 3}
			actual, err := f.store.ReadStatement(query)
			if IsPruned(err) {
				refusedCount++
				continue
			}
			require.NoError(t, err)
			expected, err := f.complete.ReadStatement(query)
			require.NoError(t, err)
			expected.Head = actual.Head
			requireEqual(t, "statement", expected, actual)
		}
	}
	return refusedCount
}

func TestEntriesBetweenTwoOpenGapsAreStoredWithoutBalances(t *testing.T) {
	t.Parallel()
	t.Run(latestVersionName, checkEntriesBetweenTwoOpenGapsAreStoredWithoutBalances)
}

func checkEntriesBetweenTwoOpenGapsAreStoredWithoutBalances(t *testing.T) {
	t.Parallel()
	for name, gapIndex := range map[string]int{"the earlier gap closes first": 0, "the later gap closes first": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHiddenBalanceFixture(t)
			require.NoError(t, f.store.removeGapBalances(nil)) // As after release 0.2.0.
			fillPage := func(gapIndex int) {
				require.NoError(t, f.store.FillGap(f.readLastEntries(t, f.store.GetCoverage().Gaps[gapIndex]), f.store.GetHead().Certificate))
			}
			filled := f.store.GetCoverage().Gaps[0]
			for f.store.GetCoverage().Gaps[0].EndPosition > (filled.FirstPosition+filled.EndPosition)/2 {
				fillPage(0)
			}
			require.NoError(t, f.store.Close())
			f.store = f.chain.openStore(t, f.fs)
			filled.FirstSlot = f.store.GetCoverage().Gaps[0].EndSlot
			comparePartialStore(t, f.chain, f.complete, f.store)
			require.Positive(t, f.countRefusedStatements(t, filled))
			require.NoError(t, f.store.verifyStatements(t.Context()))

			for len(f.store.GetCoverage().Gaps) == 2 {
				fillPage(gapIndex)
			}
			require.Zero(t, f.countRefusedStatements(t, filled))
			f.fillGaps(t, f.store)
			requireCompleteHistory(t, f.chain, f.complete, f.store)
			require.NoError(t, f.store.verifyStatements(t.Context()))

			accounts, head, err := f.store.ListAccounts("", 1000)
			require.NoError(t, err)
			expected, err := f.complete.ReadOpeningBalances(accounts, head, filled.FirstSlot)
			require.NoError(t, err)
			actual, err := f.store.ReadOpeningBalances(accounts, head, filled.FirstSlot)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestReadOnlyLedgerStoresNoRelativeBalance(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersion(t, protocol.Version1, checkReadOnlyLedgerStoresNoRelativeBalance)
}

func checkReadOnlyLedgerStoresNoRelativeBalance(t *testing.T) {
	t.Parallel()
	f := newHiddenBalanceFixture(t)
	require.True(t, f.store.GetHead().Configuration.IsReadOnly())
	require.NoError(t, f.store.removeGapBalances(nil))
	require.ErrorIs(t, f.fillFirstGapPartly(t), ErrUnknownBalance)
}
