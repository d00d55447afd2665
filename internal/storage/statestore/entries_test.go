package statestore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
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

func TestRepeatedProofReadsNoBlock(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 1, 20)
	store := chain.openStore(t, vfs.NewMem())
	for commitCount := 1; commitCount <= len(chain.commits); commitCount++ { // The last group of leaves grows.
		store.blocks = newBlockCache(&chain.blocks)
		chain.commitUpTo(t, store, commitCount)
		checkpoint := store.GetHead().Checkpoint
		for range 2 {
			for _, entry := range chain.buildExpectedState(t, commitCount).entries {
				path, err := store.ProveInclusion(entry.Position, checkpoint.LedgerSize)
				require.NoError(t, err)
				var proof tlog.RecordProof
				for _, hash := range path {
					proof = append(proof, tlog.Hash(hash))
				}
				leaf := tlog.Hash(entry.ComputeLeafHash(store.GetLogFormat()))
				require.NoError(t, tlog.CheckRecord(proof, int64(checkpoint.LedgerSize), tlog.Hash(checkpoint.LogRoot), int64(entry.Position), leaf))
			}
			store.blocks = newBlockCache(&blockMap{}) // Every read of a block fails.
		}
	}
	require.NoError(t, store.Close())
}
