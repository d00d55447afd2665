package knownissues

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// createClerk creates the token "clerk" at node, and returns its secret.
func createClerk(t *testing.T, node *apitest.Node, limits ...client.TokenLimit) string {
	return requireValue(node.Client.CreateToken(t.Context(), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit, client.ScopeRead}, Limits: limits})).Secret
}

func connectWithSecret(node *apitest.Node, secret string) *client.Client {
	return requireValue(client.New(client.Config{Node: client.Endpoint{URL: node.URL, Token: secret}, MaxAttemptCount: 1}))
}

// revokeClerk repeats the revocation if its wait for finality times out, as it can on a slow machine.
func revokeClerk(t *testing.T, testLedger *apitest.Ledger, node *apitest.Node) error {
	return finalizeDuring(testLedger, func() error {
		for {
			if _, err := node.Client.RevokeToken(t.Context(), "clerk"); err == nil || !strings.Contains(err.Error(), "is not final on the ledger yet") {
				return err
			}
		}
	})
}

// newOffer returns an exchange of member 1, whose counter leg takes 10 USD from member 0.
func newOffer(testLedger *apitest.Ledger) client.ExchangeOffer {
	offer := client.ExchangeOffer{Debtor: "member-001"}
	offer.TransferRequest = client.TransferRequest{
		ID: uuid.NewString(), DebitAccount: "eur", Creditor: "member-000", CreditAccount: "eur", Amount: "10", Currency: "EUR", ExpiresAt: testLedger.GetTime().Add(30 * time.Minute).Truncate(time.Second),
	}
	offer.CounterLeg = client.CounterLeg{DebitAccount: "usd", CreditAccount: "usd", Amount: "10", Currency: "USD"}
	return offer
}

func isSentTransferPaidAfterVersion3Revocation(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)), newTransfer()
	node := testLedger.Nodes[0]
	transfer.ExpiresAt = testLedger.GetTime().Add(30 * time.Minute)
	clerk := connectWithSecret(node, createClerk(t, node))
	requireValue(clerk.SubmitTransfer(t.Context(), transfer, client.Options{}))
	delayed := testLedger.DelayBatches(1)
	revocationErr := revokeClerk(t, testLedger, node)
	requireCode(t, client.CodeUnauthenticated, getError(clerk.GetNetwork(t.Context())))
	testLedger.CommitDelayedBatches(delayed)
	if finalizeTransfer(t, testLedger, transfer.ID).Status != client.StatusFinal {
		return false
	}
	requireCode(t, client.CodeUnavailable, revocationErr)
	return true
}

func isUnrelatedExchangeRejectedAfterRevocation(t *testing.T) bool {
	testLedger := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4))
	creditor, debtor := testLedger.Nodes[0], testLedger.Nodes[1]
	createClerk(t, creditor)
	testLedger.CommitActivation(protocol.Version4)
	commitExchange := func() protocol.Outcome {
		offer := newOffer(testLedger)
		offer.CounterLeg = requireValue(newSigner(t, creditor).SignCounterLeg(offer))
		batch := requireValue(protocol.DecodeBatch(requireValue(newSigner(t, debtor).SignExchange(offer.ExchangeRequest)).Encoded))
		return testLedger.CommitOperations(batch.Operations...)[0].Outcome
	}
	require.Equal(t, protocol.OutcomeApplied, commitExchange())
	require.ErrorContains(t, revokeClerk(t, testLedger, creditor), `token "clerk" is revoked`)
	return commitExchange() == protocol.OutcomeFenced
}

// In isDeclineUnconfirmedAfterRestore, no node has ever signed the offer.
func isDeclineUnconfirmedAfterRestore(t *testing.T) bool {
	testLedger := apitest.NewLedger(t, 1)
	node, offer := testLedger.AddRestartableNode(), newOffer(testLedger)
	secret := createClerk(t, node, client.TokenLimit{Currency: "USD", ApprovalThreshold: "1"})
	requireCode(t, client.CodeApprovalRequired, getError(connectWithSecret(node, secret).SignCounterLeg(t.Context(), offer)))
	approvalID := requireValue(node.Client.ListApprovals(t.Context()))[0].ID
	requireValue(node.Client.DecideApproval(t.Context(), approvalID, client.ApprovalApproved))
	testLedger.StopNode(node)
	require.NoError(t, os.RemoveAll(filepath.Join(node.GetTokensDirectory(), "usage")))
	testLedger.RestartWithRestoredOutbox(node)
	err := finalizeDuring(testLedger, func() error {
		return getError(node.Client.DecideApproval(t.Context(), approvalID, client.ApprovalDeclined))
	})
	if err == nil {
		return false
	}
	requireCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "may have sent its payment")
	return true
}
