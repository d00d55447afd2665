package api_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNewTokenGets503AtANodeThatHasNotReceivedIt(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	useSecret := func(node *apitest.Node, secret string) error {
		return getError(connectWithSecret(node, secret).GetNetwork(t.Context()))
	}
	ledger.SendTokens(primary, secondary)
	secret := must(primary.Client.CreateToken(t.Context(), clerkRequest)).Secret
	mistyped := "1" + secret[1:]
	assertCode(t, client.CodeUnavailable, useSecret(secondary, secret))
	assertCode(t, client.CodeUnauthenticated, useSecret(secondary, strings.Repeat("Z", len(secret))))
	assertCode(t, client.CodeUnauthenticated, useSecret(apitest.NewLedger(t, 1).Nodes[0], mistyped))
	ledger.SendTokens(primary, secondary)
	must(connectWithSecret(secondary, secret).GetNetwork(t.Context()))
}
