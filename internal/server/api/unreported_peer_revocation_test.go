package api_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func commitMemberAction(t *testing.T, ledger *apitest.Ledger, action governance.Action) {
	signed := must(governanceSender{t, ledger, ledger.Nodes[0]}.fetchState().SignAction(protocoltest.GetSigner(0, "administration"), action))
	ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(signed.Encoded))})
}

func revokeClerkAtPrimary(t *testing.T, ledger *apitest.Ledger) error {
	result := make(chan error, 1)
	go func() { result <- getError(ledger.Nodes[0].Client.RevokeToken(t.Context(), clerkRequest.Name)) }()
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	return <-result
}

func TestVersion4RevocationOfANewTokenRequiresReportsFromBeforeItsCreation(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range map[string]func(*testing.T, *apitest.Ledger){
		"removed": func(t *testing.T, ledger *apitest.Ledger) {
			commitMemberAction(t, ledger, governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 1}})
		},
		"emptied": func(t *testing.T, ledger *apitest.Ledger) {
			secondary := ledger.Nodes[1]
			restartNode(ledger, secondary, func() { require.NoError(t, os.RemoveAll(secondary.GetTokensDirectory())) })
			ledger.SendTokens(secondary, ledger.Nodes[0])
		},
	} {
		for name, hasReported := range map[string]bool{"without a report": false, "after a report": true} {
			t.Run(faultName+" "+name, func(t *testing.T) {
				t.Parallel()
				ledger := newVersion4LedgerWithSecondary(t)
				if hasReported {
					ledger.SendTokens(ledger.Nodes[1], ledger.Nodes[0])
				}
				connectWithToken(t, ledger.Nodes[0], clerkRequest)
				ledger.AdvanceTime(time.Minute)
				ledger.CommitOperations()
				injectFault(t, ledger)
				if !hasReported {
					require.ErrorContains(t, revokeClerkAtPrimary(t, ledger), "any token that it created")
					ledger.AdvanceTime(time.Duration(ledger.GetNetwork().Timing.MaxLifetimeMs)*time.Millisecond + 4*protocol.MaxFinalityLag)
					ledger.CommitOperations()
				}
				require.NoError(t, revokeClerkAtPrimary(t, ledger))
			})
		}
	}
}

func TestVersion4RevocationAwaitsAPeerReportDespiteARevokedPaymentKey(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger := newVersion4LedgerWithSecondary(t)
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	connectWithToken(t, secondary, clerkRequest)
	for _, part := range must(secondary.Tokens.ExportStateWhileBehind()) { // Like release 0.4.0, this export has no report.
		require.NoError(t, primary.Tokens.ImportState(ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1], part))
	}
	commitMemberAction(t, ledger, governance.Action{Type: governance.ActionRevokePaymentKey})
	ledger.StartFinalizing()
	revokeToken := func() error { return getError(primary.Client.RevokeToken(t.Context(), clerkRequest.Name)) }
	require.ErrorContains(t, revokeToken(), "under release 0.4.0 at another node of the member")
	ledger.SendTokens(secondary, primary)
	require.NoError(t, revokeToken())
}

func TestKnownIssueDescendantAtAnUnheardNodeIsNotFenced(t *testing.T) {
	t.Parallel()
	ledger := newVersion4LedgerWithSecondary(t)
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	secret := connectWithToken(t, primary, clerkRequest).Token
	ledger.SendTokens(primary, secondary)
	// Like release 0.4.0, this creation does not wait for the primary.
	child := must(secondary.Tokens.CreateToken(secondary.Tokens.FindToken(secret), client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}, nil, 0))
	err := revokeClerkAtPrimary(t, ledger)
	isFenced := primary.GetStore().GetHead().Records.IsFenced(0, secondary.Tokens.FindToken(child.Secret).GetCredential())
	testtier.RequireKnownIssue(t, "unheard-secondary-leg-pays", err == nil && !isFenced)
}
