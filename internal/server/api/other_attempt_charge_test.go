package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestAttemptStaysChargedAfterAnotherNodeHasPaidItsID(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	ledger.AdvanceTime(ledger.GetTime().Truncate(24 * time.Hour).Add(25 * time.Hour).Sub(ledger.GetTime())) // No day ends during the test.
	ledger.CommitOperations()
	node := ledger.Nodes[0]
	head := node.GetStore().GetHead()
	request := client.TokenRequest{Name: "payments", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1000"}}}
	payer := connectWithSecret(node, must(node.Tokens.CreateToken(node.Tokens.FindToken(node.Token), request, head.Configuration.Currencies, head.Checkpoint.LedgerSize)).Secret)
	otherAttempt, transfer := protocoltest.NewTransfer(1, 0, 1, 1, 0), newTransfer("400")
	transfer.ID = otherAttempt.ID.String()
	must(payer.SubmitTransfer(t.Context(), transfer, client.Options{}))
	require.Equal(t, protocol.OutcomeApplied, ledger.CommitOperations(otherAttempt)[0].Outcome)
	_, err := payer.SubmitTransfer(t.Context(), newTransfer("400"), client.Options{})
	testtier.RequireKnownIssue(t, "failover-repeat-is-charged-twice", client.HasCode(err, client.CodeLimitExceeded))
}
