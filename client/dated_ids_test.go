package client_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestFailoverNodeGetsNoIDThatItCouldPayAgain(t *testing.T) {
	f := newFailoverFixture(t)
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	failoverNode := startNodeWithRoutes(t, f.Nodes[2], map[string]http.HandlerFunc{
		"/v1/batches": func(http.ResponseWriter, *http.Request) { t.Error("the failover node received the batch") },
	})
	config := client.Config{Node: f.startMock(abortRequest), FailoverNodes: []client.Endpoint{failoverNode}, MaxAttemptCount: 2}
	const maxAge = 11 * time.Hour // Half of the duplicate window, less the maximum lifetime.
	for _, id := range []uuid.UUID{uuid.New(), protocol.SetIDTime(uuid.New(), time.Now().Add(-maxAge-time.Minute).UnixMilli())} {
		transfer := newTransfer("")
		transfer.ID = id.String()
		batch := must(signer.SignTransfers(newTransfer(""), transfer))[0]
		_, err := must(client.New(config)).SubmitBatch(f.ctx, batch, client.Options{})
		require.ErrorIs(t, err, client.ErrUndatedID)
		require.Equal(t, client.StatusFinal, must(f.newClient(f.Nodes[0].Endpoint, failoverNode).SubmitBatch(f.ctx, batch, wait))[1].Status)
	}
}

func TestUndatedBatchReachesTheOwnNodeBesideManyFailoverNodes(t *testing.T) {
	f := newFailoverFixture(t)
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	ownNode := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{"/v1/transfers/": abortRequest, "/readyz": abortRequest})
	node := must(client.New(client.Config{Node: ownNode, FailoverNodes: slices.Repeat([]client.Endpoint{f.Nodes[2].Endpoint}, 8), Genesis: must(f.Nodes[0].Client.GetGenesis(f.ctx))}))
	must(node.GetTransfer(f.ctx, "member-000", f.paid.ID, wait)) // The client now takes its own node to be down.
	transfer := newTransfer("")
	transfer.ID = uuid.NewString()
	require.Equal(t, client.StatusFinal, must(node.SubmitBatch(f.ctx, must(signer.SignTransfers(transfer))[0], wait))[0].Status)
}
