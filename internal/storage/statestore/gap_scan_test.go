package statestore

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// scanGap passes the unscanned range of gap to ScanGapPage, in pages of 20 entries.
func (f *gapFixture) scanGap(t *testing.T, gap Gap) {
	certificate := f.store.GetHead().Certificate
	for remaining, isIncomplete := f.store.GetUnscannedRange(gap); isIncomplete; remaining, isIncomplete = f.store.GetUnscannedRange(gap) {
		page := f.readLastEntries(t, remaining)
		altered := ProvenPage{slices.Clone(page.Entries), page.Hashes}
		altered.Entries[0].Outcome++
		require.ErrorIs(t, f.store.ScanGapPage(gap, altered, certificate), ErrInvalidPage)
		require.NoError(t, f.store.ScanGapPage(gap, page, certificate))
	}
}

func (f *gapFixture) readLastEntries(t *testing.T, gap Gap) ProvenPage {
	first := gap.EndPosition - min(20, gap.EndPosition-gap.FirstPosition)
	page, err := f.complete.ReadProvenPage(first, gap.EndPosition, f.store.GetHead().Checkpoint.LedgerSize, 1<<20)
	require.NoError(t, err)
	return page
}

func TestScannedGapIsFilledAlthoughALaterOneHidesItsBalances(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	gaps, certificate := f.store.GetCoverage().Gaps, f.store.GetHead().Certificate
	adjacent := gaps[1]
	adjacent.FirstPosition = gaps[0].EndPosition + 1 // No posting between the gaps shows a balance.
	f.store.updateCoverage(func(next *Coverage) { next.Gaps = []Gap{gaps[0], adjacent} })
	require.ErrorIs(t, f.store.FillGap(f.readLastEntries(t, gaps[0]), certificate), ErrUnknownBalance)

	f.scanGap(t, gaps[0])
	for len(f.store.GetCoverage().Gaps) == 2 {
		require.NoError(t, f.store.FillGap(f.readLastEntries(t, f.store.GetCoverage().Gaps[0]), certificate))
	}
	f.store.updateCoverage(func(next *Coverage) { next.Gaps = gaps[1:] })
	comparePartialStore(t, f.chain, f.complete, f.store)
	f.fillGaps(t, f.store)
	requireCompleteHistory(t, f.chain, f.complete, f.store)
}

func TestBalanceBetweenTwoOpenGapsStaysUnknown(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	gaps := f.store.GetCoverage().Gaps
	earlier, later := Gap{EndPosition: gaps[0].FirstPosition - 1}, gaps[1]
	later.FirstPosition = gaps[0].EndPosition + 1
	f.store.updateCoverage(func(next *Coverage) { next.Gaps = []Gap{earlier, gaps[0], later} })
	f.scanGap(t, gaps[0])
	err := f.store.FillGap(f.readLastEntries(t, gaps[0]), f.store.GetHead().Certificate)
	require.True(t, errors.Is(err, ErrUnknownBalance), "error %v", err)
}
