package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestQuotaThatOneTokenExhaustsRefusesNoSmallLoadOfAnother(t *testing.T) {
	t.Parallel()
	heavyCount := 400
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node := ledger.Nodes[0]
	heavy := connectWithToken(t, node, client.TokenRequest{Name: "heavy", Scopes: clerkRequest.Scopes}).Client
	light := connectWithToken(t, node, clerkRequest).Client
	transfers := make([]client.TransferRequest, heavyCount)
	for index := range transfers {
		transfers[index] = newTransfer("1")
	}
	must(heavy.SubmitTransfers(ctx, transfers, client.Options{}))
	ledger.ExhaustByteQuota(node)
	pay := func(payer *client.Client) error {
		return getError(payer.SubmitTransfer(ctx, newTransfer("1"), client.Options{}))
	}

	for ; pay(heavy) == nil; heavyCount++ { // The notices take effect asynchronously.
		require.Less(t, heavyCount, client.MaxBulkTransferCount)
	}
	require.NoError(t, pay(light))
	batch := ledger.SignBatch(protocoltest.NewTransfer(1, 0, 1, 5, 0))
	require.NoError(t, getFirstError(light.SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{})))
	lightCount := 2
	for ; pay(light) == nil; lightCount++ {
		require.LessOrEqual(t, lightCount, heavyCount/4+1, "the reserve is a quarter of the heaviest token's load")
	}
	assertCode(t, client.CodeOverloaded, pay(heavy))
}
