package predecessorids_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
)

func TestIndexFindsExactlyTheUsedIDsOfEveryPredecessor(t *testing.T) {
	directory, random, members := t.TempDir(), rand.NewChaCha8([32]byte{1}), protocol.MemberList{{Name: "own"}, {Name: "other"}, {Name: "idle"}}
	drawID := func() (id protocol.OperationID) {
		_, _ = random.Read(id[:])
		id[6] = 0x40
		return id
	}
	var predecessors []protocol.ClosedLedger
	var expected []predecessorids.UsedError
	datedID := protocol.NewDatedID()
	for number := range byte(2) {
		writer, genesisHash := predecessorids.NewWriter(), protocol.Hash{number}
		for position := range uint64(300) {
			id := drawID()
			require.NoError(t, writer.AddID(protocol.OperationKey{ID: id}, position))
			expected = append(expected, predecessorids.UsedError{ID: id, GenesisHash: genesisHash, Position: position})
		}
		require.NoError(t, writer.AddID(protocol.OperationKey{Member: 1, ID: datedID}, 300+uint64(number)))
		usedIDs, err := writer.WriteFiles(directory, members)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		predecessors = append(predecessors, protocol.ClosedLedger{GenesisHash: genesisHash, UsedIDs: usedIDs})
	}

	index, err := predecessorids.Open(directory, predecessors, "own")
	require.NoError(t, err)
	for _, used := range expected {
		require.Equal(t, &used, index.CheckID("own", used.ID))
		require.NoError(t, index.CheckID("own", drawID()))
		require.NoError(t, index.CheckID("idle", used.ID))
	}
	laterID := datedID
	laterID[1]++
	require.ErrorIs(t, index.CheckID("other", drawID()), predecessorids.ErrUnverifiable)
	require.ErrorIs(t, index.CheckID("other", datedID), predecessorids.ErrUnverifiable)
	require.NoError(t, index.CheckID("other", laterID))
	require.NoError(t, index.Close())

	path := filepath.Join(directory, predecessors[1].UsedIDs[0].FileHash.String())
	require.NoError(t, os.Truncate(path, 24))
	_, err = predecessorids.Open(directory, predecessors, "own")
	require.ErrorContains(t, err, "expected its name")
	require.NoError(t, os.Remove(path))
	_, err = predecessorids.Open(directory, predecessors, "own")
	require.ErrorIs(t, err, os.ErrNotExist)
}
