package statestore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore/memberhistory"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestLookUpOfAnIncomingTransferReadsNoBlock(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 1, 20)
	store := chain.openStore(t, vfs.NewMem())
	chain.commitUpTo(t, store, len(chain.commits))
	store.blocks = newBlockCache(&blockMap{}) // Every read of a block fails.
	hasLaterEntry := map[protocol.OperationKey]bool{}
	entries := chain.buildExpectedState(t, len(chain.commits)).entries
	incomingCount := 0
	for _, expected := range slices.Backward(entries) {
		key := expected.Operation.GetKey()
		if !hasLaterEntry[key] && key.Member != testSelf && memberhistory.IsParty(testSelf, expected.Operation) {
			actual, _, err := store.FindEntry(key)
			require.NoError(t, err)
			require.Equal(t, memberhistory.AppendEntry(expected, nil), memberhistory.AppendEntry(actual, nil))
			incomingCount++
		}
		hasLaterEntry[key] = true
	}
	require.Positive(t, incomingCount)
	require.NoError(t, store.Close())
}
