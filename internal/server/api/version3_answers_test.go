package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// requireVersion3Revocation expects the refusal of a revocation that is on the ledger, but ends no pending payment.
func requireVersion3Revocation(t *testing.T, err error) {
	t.Helper()
	assertCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "can pay until its expiry")
}

func TestRevocationInVersion3DoesNotSucceedWhilePaymentsCanPay(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context(), newTransfer("1")
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, submittingClerk).Client
	must(node.Client.CreateToken(ctx, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}}))
	must(clerk.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.DelayBatches(1)
	ledger.StartFinalizing()

	requireVersion3Revocation(t, getError(node.Client.RevokeToken(ctx, "clerk")))
	assertCode(t, client.CodeUnauthenticated, getError(clerk.SubmitTransfer(ctx, newTransfer("1"), client.Options{})))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "reader")))
	ledger.CommitActivation(protocol.Version4)
	ledger.PassDuplicateWindow()
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "clerk")))
}

func TestMessageWithADeadlineIsRefusedUntilVersion4(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewVersion3Fixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	ledger := apitest.NewLedgerFrom(t, 1, fixture)
	ledger.StartFinalizing()
	submitMessage := func(message string) error {
		return getError(ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{}, untilTerminal))
	}
	deadline := ledger.GetTime().Add(30 * time.Minute).Truncate(time.Second).UTC()
	message := strings.Replace(formatTransferMessage(1), "</GrpHdr>", deadline.Format("<XpryDtTm>2006-01-02T15:04:05Z</XpryDtTm></GrpHdr>"), 1)
	err := submitMessage(message)
	assertCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "XpryDtTm needs protocol version 4")
	require.NoError(t, submitMessage(formatEditedTransfer(2)))

	ledger.CommitActivation(protocol.Version4)
	require.NoError(t, submitMessage(message))
	paid := must(ledger.Nodes[0].Client.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), untilTerminal))
	require.Equal(t, client.StatusFinal, paid.Status)
	require.WithinDuration(t, deadline, paid.SettleBy, 0)
}
