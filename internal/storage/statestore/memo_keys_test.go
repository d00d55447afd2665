package statestore

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestMemoKeyIsNeededOnlyFromItsListingOn(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 11, 40)
	store := chain.openStore(t, vfs.NewMem())
	chain.commitUpTo(t, store, len(chain.commits))
	store.background.Wait()
	rotation, newKey := &store.head.Load().transitions[1], protocol.PublicKey{7}
	rotation.Configuration = &protocol.Configuration{Members: slices.Clone(rotation.Configuration.Members)}
	member := *rotation.Configuration.Members[testSelf]
	firstKey := member.Keys.Memo[0]
	member.Keys.Memo, rotation.Configuration.Members[testSelf] = []protocol.PublicKey{firstKey, newKey}, &member
	require.Zero(t, store.findMemoKeyListing(firstKey))
	require.Equal(t, rotation.Certificate.Checkpoint.LedgerSize, store.findMemoKeyListing(newKey))
	require.Equal(t, uint64(math.MaxUint64), store.findMemoKeyListing(protocol.PublicKey{8}))
}
