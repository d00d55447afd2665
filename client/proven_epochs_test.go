package client_test

import (
	"errors"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func getError[T any](_ T, err error) error { return err }

func TestNodeReportsNothingFinalBeforeItsTrustedEpoch(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedger(t, 1), t.Context(), newTransfer("")
	ledger.StartFinalizing()
	node := ledger.Nodes[0].Client
	must(node.SubmitTransfer(ctx, transfer, wait))
	must(node.CreateToken(ctx, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}}))
	trusted := must(protocol.ParseGenesis(must(node.GetGenesis(ctx)))).Configuration
	trusted.Number = 1
	ledger.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(protocol.Hash{}, &trusted)})
	for name, err := range map[string]error{
		"look-up": getError(node.GetTransfer(ctx, "member-000", transfer.ID, client.Options{})),
		"receipt": getError(node.GetReceipt(ctx, "member-000", transfer.ID, client.Options{})),
		"repeat":  getError(node.SubmitTransfer(ctx, transfer, wait)),
	} {
		if problem, isProblem := errors.AsType[*client.Problem](err); !isProblem || problem.Code != client.CodeSyncing {
			t.Errorf("%s: error is %v, expected the code %s", name, err, client.CodeSyncing)
		}
	}
	must(node.GetStatus(ctx))
	must(node.ListTokens(ctx))
	must(node.RevokeToken(ctx, "clerk"))
}
