package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func getCallError[T any](_ T, err error) error { return err }

func TestPageOfAProxyIsNoAcknowledgment(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	for _, page := range []string{`{}`, `{"message":"down for maintenance"}`, `{"status":"ok"}`} {
		node := newScriptedClient(t, respondWithText("%s", page))
		for name, err := range map[string]error{
			"transfer":             getCallError(node.SubmitTransfer(ctx, newTransfer(""), client.Options{})),
			"cancellation":         getCallError(node.CancelOperation(ctx, client.CancellationRequest{ID: client.NewID()}, client.Options{})),
			"file cancellation":    getCallError(node.CancelFile(ctx, "payroll")),
			"token creation":       getCallError(node.CreateToken(ctx, client.TokenRequest{Name: "payroll"})),
			"revocation":           getCallError(node.RevokeToken(ctx, "payroll")),
			"barrier":              getCallError(node.PassBarrier(ctx)),
			"counter leg":          getCallError(node.SignCounterLeg(ctx, client.ExchangeOffer{})),
			"search for transfers": getCallError(node.FindEqualPayments(ctx, newTransfers(1))),
			"search for returns":   node.CheckEqualReturns(ctx, client.ReturnRequest{}),
			"network":              getCallError(node.GetNetwork(ctx)),
			"decline":              getCallError(node.DecideApproval(ctx, "1", client.ApprovalDeclined)),
		} {
			require.ErrorContains(t, err, "is not a node's", "%s with the page %s", name, page)
		}
	}
	node := newScriptedClient(t, respondWithText("<html><body>Down for maintenance</body></html>"))
	require.ErrorContains(t, getCallError(node.SubmitMessage(ctx, []byte("<Document/>"), client.MessageOptions{}, client.Options{})), "is not a node's")
}

func TestPageOfAProxyStillPassesForARead(t *testing.T) {
	t.Parallel()
	_, err := newScriptedClient(t, respondWithText(`{"message":"down for maintenance"}`)).ListApprovals(t.Context())
	testtier.RequireKnownIssue(t, "proxy-page-passes-for-read", err == nil)
}
