package api_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

var creatorHashPattern = regexp.MustCompile(`,"CreatorHash":"[^"]+"`)

func TestRevocationEndsTheDescendantsOfRelease4AtASilentNode(t *testing.T) {
	t.Parallel()
	for name, isCreatorKnown := range map[string]bool{"unknown name": false, "known name": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger, ctx := newVersion4LedgerWithSecondary(t), t.Context()
			revoking, silent := ledger.Nodes[0], ledger.Nodes[1]
			revoking.Tokens.ConfirmTime()
			secrets := map[string]string{"root": silent.Token}
			createToken := func(creatorName, name string) {
				request := client.TokenRequest{Name: name, Scopes: clerkRequest.Scopes}
				secrets[name] = must(silent.Tokens.CreateToken(silent.Tokens.FindToken(secrets[creatorName]), request, nil, 0)).Secret
			}
			if createToken("root", "stolen"); isCreatorKnown {
				ledger.SendTokens(silent, revoking)
			}
			for _, pair := range [][2]string{{"stolen", "child"}, {"child", "grandchild"}, {"root", "other"}, {"other", "unrelated"}} {
				createToken(pair[0], pair[1])
			}
			parts := must(silent.Tokens.ExportState())
			deleteTokensDirectory(t, ledger, silent)
			require.NoError(t, silent.Tokens.ImportState(protocol.PublicKey{}, creatorHashPattern.ReplaceAll(parts[0], nil)))
			ledger.CommitActivation(protocol.Version5)
			ledger.AdvanceTime(2 * time.Hour)
			ledger.CommitOperations()
			ledger.StartFinalizing()

			if err := getError(revoking.Client.RevokeToken(ctx, "stolen")); isCreatorKnown {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "it has now ended")
			}
			for _, name := range []string{"grandchild", "child"} {
				assertCode(t, client.CodeUnauthenticated, sendPayment(t, connectWithSecret(silent, secrets[name])))
			}
			require.NoError(t, sendPayment(t, connectWithSecret(silent, secrets["unrelated"])))
		})
	}
}

func TestRevocationAtANodeWithAGapSucceedsAfterManyRepeats(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const repeatCount = 20
	ledger := newVersion4LedgerWithSecondary(t)
	node := ledger.Nodes[1]
	ledger.StopNode(node)
	ledger.PassDuplicateWindow()
	ledger.StartFromSnapshot(node)
	ledger.StartFinalizing()
	connectWithToken(t, node, client.TokenRequest{Name: "operator", Scopes: []client.Scope{client.ScopeOperate}})
	for index := range repeatCount {
		require.NoError(t, getError(node.Client.RevokeToken(t.Context(), "operator")), "request %d", index)
	}
}
