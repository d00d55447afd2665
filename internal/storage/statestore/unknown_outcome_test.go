package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestUnknownOutcomeSurvivesPowerLoss(t *testing.T) {
	chain, fs := newTestChain(t, 12, 60), vfs.NewCrashableMem()
	_, snapshot := captureSnapshot(t, chain, 45)
	require.NoError(t, chain.openStore(t, fs).Install(snapshot))
	uncovered := protocol.Operation{ID: protocol.OperationID{2}, ExpiresAtMs: chain.network.GetSlotTimeMs(1)}
	require.NoError(t, chain.openStore(t, fs).StoreUnknownOutcomes([]protocol.OperationKey{{Member: 1}, uncovered.GetKey()}))
	_, _, err := chain.openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).FindEntry(uncovered.GetKey())
	requireEqual(t, "the ID stays refused after a power loss", true, IsPruned(err))
}
