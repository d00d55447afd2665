package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
)

func TestOpenRefusesAFalseBalanceWithAValidChecksum(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 11, 5), vfs.NewMem()
	store := chain.openStore(t, fs)
	chain.commitRemainder(t, store)
	store.background.Wait()
	account, _ := store.GetAccount(1, []byte("eur"))
	account.Balance ^= 1 << 30
	store.accounts.Apply([]ledger.AccountChange{{Member: 1, Name: []byte("eur"), Account: account}})
	require.NoError(t, store.writeSavepoint(store.head.Load()))
	require.NoError(t, store.Close())
	_, err := openWithLimits(chain.getConfig(fs), testLimits)
	require.Equal(t, testDirectory+"/savepoint", durablefile.FindCorruptPath(err), "error %v", err)
	require.NoError(t, fs.Remove(testDirectory+"/savepoint"))
	require.NoError(t, chain.compareStore(t, chain.openStore(t, fs)))
}
