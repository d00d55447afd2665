package statestore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func TestGapsFilledFromABackupKeepItsDisputedTimes(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersion(t, protocol.Version1, checkGapsFilledFromABackupKeepItsDisputedTimes)
}

func checkGapsFilledFromABackupKeepItsDisputedTimes(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	source := f.chain.openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))}))
	f.chain.commitRemainder(t, source)
	lastGap := source.GetCoverage().Gaps[1]
	for len(source.GetCoverage().Gaps) == 2 {
		require.NoError(t, source.FillGapWithDisputedSlots(f.readPage(t, source, 50), source.GetHead().Certificate, lastGap.EndSlot))
	}
	f.fillGaps(t, source)
	expected := source.GetDisputedRanges()
	require.Len(t, expected, 1)
	require.Equal(t, lastGap.FirstPosition, expected[0].FirstPosition)

	require.NoError(t, f.store.FillGapsFrom(t.Context(), source))
	require.Empty(t, f.store.GetCoverage().Gaps)
	require.NoError(t, f.store.Close())
	require.Equal(t, expected, f.chain.openStore(t, f.fs).GetDisputedRanges())
}

func TestBackupConfirmsDisputedTimesOnlyIfItSharesThem(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	f.fillGaps(t, f.store)
	head := f.store.GetHead().Checkpoint
	disputed := []Gap{{EndPosition: head.LedgerSize, EndSlot: head.Slot + 1}}
	require.NoError(t, errors.Join(f.store.writeDisputedRanges(disputed), f.complete.writeDisputedRanges(disputed)))
	require.NoError(t, f.store.FillGapsFrom(t.Context(), f.complete))
	require.Equal(t, disputed, f.store.GetDisputedRanges(), "after a backup that disputes the same times")

	require.NoError(t, f.complete.writeDisputedRanges(nil))
	require.NoError(t, errors.Join(f.store.FillGapsFrom(t.Context(), f.complete), f.store.Close()))
	require.Empty(t, f.chain.openStore(t, f.fs).GetDisputedRanges())
}
