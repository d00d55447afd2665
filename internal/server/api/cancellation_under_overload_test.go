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

func TestOverloadRefusesNoCancellationOfAPendingIDByTheAdministrationKey(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion5Fixture(4, 4, 4)), t.Context(), newTransfer("1")
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.DelayBatches(1)
	ledger.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0))
	submitBatch := func(batch *protocol.Batch) error {
		return getFirstError(connectWithSecret(node, node.Token).SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{}))
	}
	var err error
	for number := uint64(1); err == nil; number++ {
		ledger.ExhaustByteQuota(node)
		err = submitBatch(ledger.SignBatch(protocoltest.NewTransfer(number, 1, 2, 1, 0)))
	}
	assertCode(t, client.CodeOverloaded, err)

	template := ledger.SignBatch(protocoltest.NewTransfer(0, 1, 2, 1, 0))
	cancellation := protocol.NewCancellation(protocol.OperationKey{ID: uuid.MustParse(transfer.ID)}, template.Operations[0].ExpiresAtMs)
	batch := must(protocol.SignBatch(ledger.GetNetwork().GenesisHash, protocoltest.GetSigner(0, "administration"), template.Reference, []protocol.Operation{*cancellation}))
	require.NoError(t, submitBatch(batch))
}
