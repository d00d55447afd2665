package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// The administration key loses its authority for cancellations when the member sets a new payment key.
func TestNewPaymentKeySignsAPendingCancellationOfTheAdministrationKey(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion5Fixture(5, 5, 5)), newTransfer("1")
	f := cutoffFixture{ledger, t, ledger.AddRestartableNode()}
	must(f.node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	f.DelayBatches(1)
	f.commitAction(governance.Action{Type: governance.ActionRevokePaymentKey}, 0)
	unsigned := f.SignBatch(*protocol.NewCancellation(protocol.OperationKey{ID: uuid.MustParse(transfer.ID)}, 0))
	batch := must(protocol.SignBatch(f.GetNetwork().GenesisHash, protocoltest.GetSigner(0, "administration"), unsigned.Reference, unsigned.Operations))
	require.Nil(t, must(f.node.Client.SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{}))[0].Error)
	f.DelayBatches(1)
	f.StopNode(f.node) // The router loses the cancellation that the node derived at the cutoff.
	f.rotatePaymentKey()
	f.StartAfterCatchUp(f.node)
	require.Equal(t, "rejected DS02", finalizeTransfer(t, f.Ledger, f.node, transfer.ID))
}
