package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRevocationOfAnApproverCoversTheCounterLegOfARemovedNode(t *testing.T) {
	t.Parallel()
	for version, newLedger := range map[string]func(*testing.T) *apitest.Ledger{
		"version 4": newVersion4LedgerWithSecondary,
		"version 5": func(t *testing.T) *apitest.Ledger {
			return apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion5Fixture(4, 4, 4))
		},
	} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			ledger, ctx, offer := newLedger(t), t.Context(), newOffer("")
			primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
			createToken := func(request client.TokenRequest) *client.Client {
				head := primary.GetStore().GetHead()
				token := must(primary.Tokens.CreateToken(primary.Tokens.FindToken(primary.Token), request, head.Configuration.Currencies, head.Checkpoint.LedgerSize))
				return connectWithSecret(secondary, token.Secret)
			}
			payer, approver := createToken(payerRequest), createToken(approverRequest)
			ledger.SendTokens(primary, secondary)
			sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
			approveWithToken(t, secondary, approver, sign)
			require.NoError(t, sign())
			action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{RemoveSecondary: 1}}
			removal := must((&governanceSender{t, ledger, primary}).fetchState().SignAction(protocoltest.GetSigner(0, "administration"), action))
			ledger.CommitDelayedBatches([]*protocol.Batch{must(protocol.DecodeBatch(removal.Encoded))})
			revokeApprover := func() error {
				result := make(chan error, 1)
				go func() { result <- getError(primary.Client.RevokeToken(ctx, "treasurer")) }()
				ledger.FinalizeBatchesUntil("the response to the revocation", func() bool { return len(result) > 0 })
				return <-result
			}
			if version == "version 4" {
				require.ErrorContains(t, revokeApprover(), "only a removed node recorded")
				ledger.AdvanceTime(time.Duration(ledger.GetNetwork().Timing.MaxLifetimeMs)*time.Millisecond + 2*protocol.MaxFinalityLag)
				ledger.CommitOperations()
			}
			require.NoError(t, revokeApprover())
		})
	}
}
