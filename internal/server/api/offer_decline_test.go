package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// approveOffer requests and grants the approval of offer, and returns it.
func approveOffer(t *testing.T, node *apitest.Node, payer *client.Client, offer client.ExchangeOffer) (waiting tokenstore.Approval) {
	assertCode(t, client.CodeApprovalRequired, getError(payer.SignCounterLeg(t.Context(), offer)))
	for _, approval := range node.Tokens.ListApprovals() {
		if approval.Decision == tokenstore.Waiting {
			waiting = approval
		}
	}
	must(node.Client.DecideApproval(t.Context(), waiting.ID.String(), client.ApprovalApproved))
	return waiting
}

func TestDeclineOfASignedOfferFailsDespiteAnUnpaidAttempt(t *testing.T) {
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node := ledger.Nodes[0]
	payer, offer := connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"}), newOffer("")
	first := approveOffer(t, node, payer, offer)
	must(payer.SignCounterLeg(ctx, offer))
	ledger.CommitOperations(must(codec.Decode(first.EncodedOperation, protocol.ReadOperation)))
	require.Equal(t, client.StatusRejected, must(node.Client.ListApprovals(ctx))[0].Operation.Status)

	offer.ExpiresAt = offer.ExpiresAt.Add(time.Second)
	renewed := approveOffer(t, node, payer, offer)
	must(payer.SignCounterLeg(ctx, offer))
	assertCode(t, client.CodeApprovalUsed, declinePayment(t, node, renewed.ID.String()))
	assertCode(t, client.CodeApprovalUsed, declinePayment(t, node, first.ID.String()))

	offer.ExpiresAt = offer.ExpiresAt.Add(time.Second)
	unsigned := must(node.Client.DecideApproval(ctx, approveOffer(t, node, payer, offer).ID.String(), client.ApprovalDeclined))
	require.Equal(t, offer.ExpiresAt.UnixMilli(), unsigned.Operation.ExpiresAt.UnixMilli(), "the approval must not show the attempt of another offer")
}

func TestDeclineOfAnOfferFailsIfTheTokensDirectoryPredatesItsApproval(t *testing.T) {
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node, offer := ledger.Nodes[0], newOffer("")
	request := client.TokenRequest{Name: "old", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "1"}}}
	oldSecret := must(node.Client.CreateToken(ctx, request)).Secret
	tokensPath := filepath.Join(node.GetTokensDirectory(), "tokens")
	backup := must(os.ReadFile(tokensPath))
	approveOffer(t, node, connectWithSecret(node, oldSecret), offer)
	must(connectWithSecret(node, oldSecret).SignCounterLeg(ctx, offer))
	require.NoError(t, os.WriteFile(tokensPath, backup, 0o600))
	require.NoError(t, os.Remove(filepath.Join(node.GetTokensDirectory(), "usage")))
	ledger.StopNode(node)
	ledger.RestartWithRestoredOutbox(node)

	requestAndDecline := func(secret string) error {
		return declinePayment(t, node, approveOffer(t, node, connectWithSecret(node, secret), offer).ID.String())
	}
	err := requestAndDecline(oldSecret)
	assertCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "may have sent its payment")

	request.Name = "new"
	require.NoError(t, requestAndDecline(must(node.Client.CreateToken(ctx, request)).Secret))
	for _, approval := range node.Tokens.ListApprovals() {
		require.False(t, node.Tokens.MayLackUseSince(approval, time.Now().Add(time.Hour)), "token %q", approval.RequestedBy)
	}
}
