package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestDisputedTimesOfDiskFormat3AreLoaded(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 1, 1), vfs.NewMem()
	require.NoError(t, durablefile.CreateDirectory(fs, testDirectory))
	require.NoError(t, durablefile.ReplaceFrame(fs, testDirectory+"/disputed-times", []byte{1, 5, 9, 100, 0xac, 2}))
	require.Equal(t, []Gap{{FirstPosition: 5, EndPosition: 9, FirstSlot: 100, EndSlot: 300}}, chain.openStore(t, fs).GetDisputedRanges())
}
