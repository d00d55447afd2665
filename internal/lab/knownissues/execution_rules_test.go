package knownissues

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func isTransferPendingWithoutPaymentKey(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 1), newTransfer()
	node := testLedger.Nodes[0]
	_, err := node.Client.SubmitTransfer(t.Context(), transfer, client.Options{})
	require.NoError(t, err)
	testLedger.DelayBatches(1)
	testLedger.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0))
	testLedger.AdvanceTime(time.Hour)
	blockCount := 0
	testLedger.FinalizeUntil("20 blocks", func() bool { blockCount++; return blockCount == 20 })
	actual, err := node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, client.Options{})
	require.NoError(t, err)
	return !actual.Status.IsTerminal()
}
