package api_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// The node's ledger and tokens directory may both predate a payment, or the registration of another node.
func TestNodeThatHasNotCaughtUpConfirmsNoDeclineOrRevocation(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, action := range []string{"decline", "revocation"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			node := apitest.NewLedger(t, 1).Nodes[0]
			_, approvalID := approvePayment(t, node, newTransfer("5"))
			connectWithToken(t, node, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})
			node.HasRestarted.Store(true)
			node.SetStatus(client.NodeStatus{State: client.NodeStalled})
			if action == "decline" {
				assertCode(t, client.CodeUnavailable, declinePayment(t, node, approvalID))
			} else {
				assertCode(t, client.CodeUnavailable, getError(node.Client.RevokeToken(t.Context(), "reader")))
			}
		})
	}
}

func TestRevocationAfterALostTokensDirectoryEndsThePendingTransfer(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedger(t, 1), t.Context(), newTransfer("5")
	node := ledger.AddRestartableNode()
	must(connectWithToken(t, node, clerkRequest).Client.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.DelayBatches(1)
	restartNode(ledger, node, func() { require.NoError(t, os.RemoveAll(node.GetTokensDirectory())) })
	resent, result := ledger.DelayBatches(1), make(chan error, 1)
	go func() { result <- getError(node.Client.RevokeToken(ctx, "clerk")) }()
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	assertCode(t, client.CodeNotFound, <-result)
	ledger.CommitDelayedBatches(resent)
	require.Equal(t, "rejected DS02", finalizeTransfer(t, ledger, node, transfer.ID))
}
