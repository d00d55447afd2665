package knownissues

import (
	"crypto/ed25519"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRevocationAfterLostTokensReportsNoFalseSuccess(t *testing.T) {
	t.Parallel()
	t.Run("a forgotten approval", func(t *testing.T) { require.False(t, isForgottenApprovalPaid(t)) })
	t.Run("a new secondary", func(t *testing.T) { require.False(t, isDescendantMissedByNewSecondary(t)) })
}

// isExchangePaid commits offer, whose counter leg is signed, in a batch of member 1.
func isExchangePaid(t *testing.T, testLedger *apitest.Ledger, offer client.ExchangeOffer) bool {
	seed := protocoltest.GetSeed(1, "payment")
	signer := requireValue(client.NewSigner(requireValue(testLedger.Nodes[0].Client.GetNetwork(t.Context())), offer.Debtor, ed25519.NewKeyFromSeed(seed[:])))
	batch := requireValue(protocol.DecodeBatch(requireValue(signer.SignExchange(offer.ExchangeRequest)).Encoded))
	return testLedger.CommitOperations(batch.Operations...)[0].Outcome == protocol.OutcomeApplied
}

func isForgottenApprovalPaid(t *testing.T) bool {
	testLedger, ctx := apitest.NewLedger(t, 1), t.Context()
	node, offer := testLedger.AddRestartableNode(), newOffer(testLedger)
	trader := connectWithSecret(node, requireValue(node.Client.CreateToken(ctx, client.TokenRequest{
		Name: "trader", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "1"}},
	})).Secret)
	approver := connectWithSecret(node, requireValue(node.Client.CreateToken(ctx, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeApprove}})).Secret)
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(node.GetTokensDirectory())))
	requireCode(t, client.CodeApprovalRequired, getError(trader.SignCounterLeg(ctx, offer)))
	requireValue(approver.DecideApproval(ctx, requireValue(node.Client.ListApprovals(ctx))[0].ID, client.ApprovalApproved))
	offer.CounterLeg = requireValue(trader.SignCounterLeg(ctx, offer))
	testLedger.StopNode(node)
	require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
	require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(backupDirectory)))
	testLedger.ResumeNode(node)
	return revokeClerk(t, testLedger, node) == nil && isExchangePaid(t, testLedger, offer)
}

func isDescendantMissedByNewSecondary(t *testing.T) bool {
	testLedger, scopes := apitest.NewLedgerWithSecondary(t), []client.Scope{client.ScopeSubmit, client.ScopeOperate}
	primary, secondary, offer := testLedger.Nodes[0], testLedger.Nodes[1], newOffer(testLedger)
	creator := primary.Tokens.FindToken(requireValue(primary.Client.CreateToken(t.Context(), client.TokenRequest{Name: "clerk", Scopes: scopes})).Secret)
	descendant := requireValue(primary.Tokens.CreateToken(creator, client.TokenRequest{Name: "descendant", Scopes: scopes}, nil, 0))
	offer.CounterLeg = requireValue(connectWithSecret(primary, descendant.Secret).SignCounterLeg(t.Context(), offer))
	err := revokeClerk(t, testLedger, secondary)
	return client.HasCode(err, client.CodeNotFound) && isExchangePaid(t, testLedger, offer)
}
