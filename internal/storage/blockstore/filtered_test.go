package blockstore

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestFilteredBlockIsNotServedUntilTheWholeOneReplacesIt(t *testing.T) {
	fs := vfs.NewMem()
	whole, filtered := protocoltest.NewMemoBlock(1, protocol.Hash{1})
	for _, added := range []*protocol.Block{filtered, whole} {
		checkReads := func(store *Store) {
			block, err := store.ReadBlock(added.Hash)
			require.NoError(t, err)
			require.Equal(t, added.AppendTo(nil), block.AppendTo(nil))
			isFiltered, err := store.IsFiltered(added.Hash)
			require.NoError(t, err)
			require.Equal(t, added == filtered, isFiltered)
			encoded, err := store.ReadEncodedBlock(added.Hash)
			require.NoError(t, err)
			require.Equal(t, isFiltered, encoded == nil)
			block, err = store.ReadStoredBlock(protocol.Hash{1})
			require.NoError(t, err)
			require.Nil(t, block)
		}
		for _, step := range []string{"add", "reopen", "rebuild the index"} {
			if step == "rebuild the index" {
				require.NoError(t, fs.RemoveAll(fs.PathJoin("blocks", IndexDirectory)))
			}
			store, err := Open(fs, "blocks", slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			if step == "add" {
				store.AddBlock(added)
			}
			checkReads(store)
			require.NoError(t, store.Flush())
			require.NoError(t, store.Close())
		}
	}
}
