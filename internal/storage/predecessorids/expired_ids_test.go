package predecessorids_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
)

func TestIDIsUsedIfOnlyItsMarkerOrItsRetryIsRecorded(t *testing.T) {
	key := protocol.OperationKey{ID: protocol.NewDatedID()}
	for _, recorded := range []protocol.OperationKey{key.ToggleExpiryMarker(), {ID: protocol.DeriveRetryID(key.ID)}} {
		directory, writer := t.TempDir(), predecessorids.NewWriter()
		require.NoError(t, writer.AddID(recorded, 7))
		usedIDs, err := writer.WriteFiles(directory, protocol.MemberList{{Name: "own"}})
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		index, err := predecessorids.Open(directory, []protocol.ClosedLedger{{UsedIDs: usedIDs}}, "own")
		require.NoError(t, err)
		require.Equal(t, &predecessorids.UsedError{ID: key.ID, Position: 7}, index.CheckID("own", key.ID))
		require.NoError(t, index.Close())
	}
}
