package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFormat3GapBalancesOpen(t *testing.T) {
	t.Parallel()
	const name, position = "gap-balances.299", 299
	fs := vfs.NewMem()
	store := newTestChain(t, 12, 1).openStore(t, fs)
	require.NoError(t, vfs.CopyAcrossFS(vfs.Default, "testdata/format-3/"+name, fs, store.getPath(name)))
	actual, err := store.readGapBalances(position)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"eur": 99999993, "usd": 99995456, "usd2": 3346, "usd.3": 5688}, actual)
}
