package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCancellationByTheAdministrationKeyRefundsTheDailyLimit(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	ledger, ctx, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion5Fixture(5, 5, 5)), t.Context(), newTransfer("60")
	f := cutoffFixture{ledger, t, ledger.AddRestartableNode()}
	request := client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100"}}}
	must(connectWithToken(t, f.node, request).Client.SubmitTransfer(ctx, transfer, client.Options{}))
	getSpentAmount := func() string { return must(f.node.Client.ListTokens(ctx))[0].SpentToday["USD"] }
	f.DelayBatches(1)
	f.commitAction(governance.Action{Type: governance.ActionRevokePaymentKey}, 0)
	require.Equal(t, "60.00", getSpentAmount())
	unsigned := f.SignBatch(*protocol.NewCancellation(protocol.OperationKey{ID: uuid.MustParse(transfer.ID)}, 0))
	batch := must(protocol.SignBatch(f.GetNetwork().GenesisHash, protocoltest.GetSigner(0, "administration"), unsigned.Reference, unsigned.Operations))
	require.Nil(t, must(f.node.Client.SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{}))[0].Error)
	require.Equal(t, "rejected DS02", finalizeTransfer(t, f.Ledger, f.node, transfer.ID))
	require.Equal(t, "0.00", getSpentAmount())
}
