package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestFailoverTakesAnUnregisteredBranchBIC(t *testing.T) {
	f := newFailoverFixture(t)
	node := f.newClient(f.startMock(abortRequest), f.Nodes[2].Endpoint)
	operation, err := node.GetTransfer(f.ctx, apitest.DebtorBIC+"b01", f.paid.ID, client.Options{})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, operation.Status)
	require.Equal(t, client.EventCredit, readFirstEvent(f.ctx, node, client.EventQuery{Member: apitest.CreditorBIC + "B01"}).Event)
}
