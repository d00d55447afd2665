package api_test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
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

func TestVersion4RevocationFailsWhileANodeOfRelease4MayHaveAnUnknownDescendant(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger, ctx := newVersion4LedgerWithSecondary(t), t.Context()
	revoking, released := ledger.Nodes[0], ledger.Nodes[1]
	ledger.StartFinalizingWithHeartbeat()
	sendTokens := func() { // Release 0.4.0 sends no report.
		part := creatorHashPattern.ReplaceAll(must(released.Tokens.ExportStateWhileBehind())[0], nil)
		require.NoError(t, revoking.Tokens.ImportState(ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1], part))
	}
	stolen := released.Tokens.FindToken(connectWithToken(t, released, clerkRequest).Token)
	sendTokens()
	child := must(released.Tokens.CreateToken(stolen, client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}, nil, 0))
	offer := newOffer("")
	offer.CounterLeg = must(connectWithSecret(released, child.Secret).SignCounterLeg(ctx, offer))
	revokeToken := func() error { return getError(revoking.Client.RevokeToken(ctx, "clerk")) }
	require.ErrorContains(t, revokeToken(), "another node of the member")

	sendTokens()
	require.ErrorContains(t, revokeToken(), "another node of the member", "an export without a report can stem from a new tokens directory")
	require.True(t, revoking.GetStore().GetHead().Records.IsFenced(0, released.Tokens.FindToken(child.Secret).GetCredential()))
	ledger.SendTokens(released, revoking)
	require.NoError(t, revokeToken())
}

func TestVersion4RevocationFailsWhileADescendantAtARemovedNodeCanPay(t *testing.T) {
	t.Parallel()
	ledger := newVersion4LedgerWithSecondary(t)
	revoking, removed := ledger.Nodes[0], ledger.Nodes[1]
	connectWithToken(t, removed, clerkRequest)
	ledger.SendTokens(removed, revoking)
	action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 1}}
	removal := must(governanceSender{t, ledger, revoking}.fetchState().SignAction(protocoltest.GetSigner(0, "administration"), action))
	ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(removal.Encoded))})
	revokeToken := func() error {
		result := make(chan error, 1)
		go func() { result <- getError(revoking.Client.RevokeToken(t.Context(), "clerk")) }()
		ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
		return <-result
	}
	require.ErrorContains(t, revokeToken(), "only a removed node recorded")
	ledger.AdvanceTime(time.Hour + 4*protocol.MaxFinalityLag)
	ledger.CommitOperations()
	require.NoError(t, revokeToken())
}

func TestVersion4RevocationFailsAfterAnotherNodeHasLostItsTokens(t *testing.T) {
	t.Parallel()
	ledger := newVersion4LedgerWithSecondary(t)
	revoking, emptied := ledger.Nodes[0], ledger.Nodes[1]
	connectWithToken(t, emptied, clerkRequest)
	ledger.SendTokens(emptied, revoking)
	ledger.AdvanceTime(2 * time.Hour)
	ledger.CommitOperations()
	restartNode(ledger, emptied, func() { require.NoError(t, os.RemoveAll(emptied.GetTokensDirectory())) })
	ledger.SendTokens(emptied, revoking)
	ledger.StartFinalizing()
	revokeToken := func() error { return getError(revoking.Client.RevokeToken(t.Context(), "clerk")) }
	require.ErrorContains(t, runInBackground(revokeToken, func() { ledger.SendTokens(emptied, revoking) }), "a new or restored tokens directory lacks")
}
