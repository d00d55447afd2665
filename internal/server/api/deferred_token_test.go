package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestTokenThatANodeHasDeferredGetsARetryableError(t *testing.T) {
	ledger, sender := apitest.NewLedgerWithSecondary(t), protocol.PublicKey{1}
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	token := must(secondary.Client.CreateToken(t.Context(), clerkRequest))
	require.NoError(t, primary.Tokens.ImportStateWhileBehind(sender, must(secondary.Tokens.ExportState())[0]))
	clerk := must(client.New(client.Config{Node: client.Endpoint{URL: primary.URL, Token: token.Secret}, MaxAttemptCount: 1}))
	assertCode(t, client.CodeSyncing, getError(clerk.GetStatus(t.Context())))
	primary.Tokens.ImportDeferred([]protocol.PublicKey{sender})
	must(clerk.GetStatus(t.Context()))
}

func TestUnknownTokenGetsARetryableErrorOnlyAtOneOfSeveralNodesThatIsBehind(t *testing.T) {
	getStatusError := func(node *apitest.Node, secret string) error {
		return getError(must(client.New(client.Config{Node: client.Endpoint{URL: node.URL, Token: secret}, MaxAttemptCount: 1})).GetStatus(t.Context()))
	}
	ledger, onlyNode := apitest.NewLedgerWithSecondary(t), apitest.NewLedger(t, 1).Nodes[0]
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	token := must(primary.Client.CreateToken(t.Context(), clerkRequest))
	secondary.IsBehind.Store(true)
	onlyNode.IsBehind.Store(true)
	assertCode(t, client.CodeSyncing, getStatusError(secondary, token.Secret))
	assertCode(t, client.CodeUnauthenticated, getStatusError(onlyNode, token.Secret))
	assertCode(t, client.CodeUnauthenticated, getStatusError(primary, "unknown"))
	require.NoError(t, getStatusError(secondary, secondary.Token))
}
