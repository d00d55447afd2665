package statestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestOpenRefusesAFalseBalanceWithAValidChecksum(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkOpenRefusesAFalseBalanceWithAValidChecksum)
}

func checkOpenRefusesAFalseBalanceWithAValidChecksum(t *testing.T) {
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

func TestOpenRefusesFalseBalancesThatKeepTheSupply(t *testing.T) {
	t.Parallel()
	chain, fs, path := newTestChain(t, 11, 5), vfs.NewMem(), testDirectory+"/savepoint"
	store := chain.openStore(t, fs)
	store.accounts.Apply([]ledger.AccountChange{
		{Member: 1, Name: []byte("eur"), Account: ledger.Account{Currency: protocoltest.EUR, Balance: protocoltest.OpeningBalance - 5}},
		{Member: 1, Name: []byte("first"), Account: ledger.Account{Currency: protocoltest.EUR, Balance: 2}},
		{Member: 1, Name: []byte("second"), Account: ledger.Account{Currency: protocoltest.EUR, Balance: 3}},
	})
	require.NoError(t, errors.Join(store.writeSavepoint(store.head.Load()), store.Close()))
	require.NoError(t, chain.openStore(t, fs).Close())
	const recordHeaderSizeBytes = 13
	falseBalances := map[string]uint64{"first": 3, "second": 2}
	rewriteFile(t, fs, path, func(content []byte) []byte {
		var output bytes.Buffer
		for input := bytes.NewReader(content); input.Len() > 0; {
			frame, err := durablefile.ReadFrame(input, nil)
			require.NoError(t, err)
			for name, balance := range falseBalances {
				if index := bytes.Index(frame, []byte(name)); index >= recordHeaderSizeBytes {
					binary.LittleEndian.PutUint64(frame[index-recordHeaderSizeBytes:], balance)
				}
			}
			require.NoError(t, durablefile.WriteFrame(&output, frame))
		}
		return output.Bytes()
	})
	_, err := openWithLimits(chain.getConfig(fs), testLimits)
	require.Equal(t, path, durablefile.FindCorruptPath(err), "error %v", err)
}
