package api_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestTokenFromALongerLedgerUsesUpNoID(t *testing.T) {
	s := newIDScenario(t)
	root := s.debtor.Tokens.FindToken(s.debtor.Token)
	token := must(s.debtor.Tokens.CreateToken(root, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}}, nil, 100))
	s.AdvanceTime(max(0, token.CreatedAt.Sub(s.GetTime())) + time.Minute)
	s.CommitOperations()
	clerk := must(client.New(client.Config{Node: client.Endpoint{URL: s.debtor.URL, Token: token.Secret}, MaxAttemptCount: 1}))
	transfer := newScenarioTransfer(1, 500)
	_, err := clerk.SubmitTransfer(t.Context(), convertToTransferRequest(transfer), client.Options{})
	require.True(t, client.HasCode(err, client.CodeUnauthenticated), "actual error: %v", err)
	require.ErrorContains(t, err, "create it again")
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.finalizeUntilLookup("200 final", transfer, s.debtor)
}

// On protocol version 5, an operation also states the credentials of its token's ancestors and of its approver.
func TestCreatorOrApproverFromALongerLedgerUsesUpNoID(t *testing.T) {
	t.Parallel()
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion5Fixture(4, 4, 4)))
	tokens, scopes := s.debtor.Tokens, []client.Scope{client.ScopeSubmit, client.ScopeApprove, client.ScopeOperate}
	administrator := must(tokens.CreateToken(tokens.FindToken(s.debtor.Token), client.TokenRequest{Name: "administrator", Scopes: scopes}, nil, 100))
	descendant := must(tokens.CreateToken(tokens.FindToken(administrator.Secret), client.TokenRequest{Name: "descendant", Scopes: scopes}, nil, 0))
	s.AdvanceTime(max(0, descendant.CreatedAt.Sub(s.GetTime())) + time.Minute)
	s.CommitOperations()
	requireRefusal := func(payer *client.Client, transfer protocol.Operation) {
		_, err := payer.SubmitTransfer(t.Context(), convertToTransferRequest(transfer), client.Options{})
		require.True(t, client.HasCode(err, client.CodeUnauthenticated), "actual error: %v", err)
		require.ErrorContains(t, err, `token "administrator" was created at ledger size 100`)
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	requireRefusal(connectWithSecret(s.debtor, descendant.Secret), newScenarioTransfer(1, 500))

	clerk := connectWithLimit(t, s.debtor, client.TokenLimit{ApprovalThreshold: "0"})
	for index, approver := range []client.Token{administrator, descendant} {
		transfer := newScenarioTransfer(2, uint64(600+index))
		transfer.ID = uuid.New()
		assertCode(t, client.CodeApprovalRequired, getError(clerk.SubmitTransfer(t.Context(), convertToTransferRequest(transfer), client.Options{})))
		for _, approval := range must(s.debtor.Client.ListApprovals(t.Context())) {
			if approval.Status == client.ApprovalWaiting {
				must(connectWithSecret(s.debtor, approver.Secret).DecideApproval(t.Context(), approval.ID, client.ApprovalApproved))
			}
		}
		requireRefusal(clerk, transfer)
	}
}

// Only the creditor holds the entries that the debtor's node has missed.
func TestCreditorProvesAnAcceptedTransferInAGap(t *testing.T) {
	testtier.RequireFull(t)
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4)))
	s.requireAcceptance()
	accepted, refused := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	for _, transfer := range []protocol.Operation{accepted, refused} {
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	batches := s.DelayBatches(2)
	s.StopNode(s.debtor)
	s.CommitDelayedBatches(batches)
	must(s.creditor.Client.AcceptTransfer(t.Context(), client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: s.debtor.Member, OriginalID: accepted.ID.String()}, client.Options{}))
	must(s.creditor.Client.RefuseTransfer(t.Context(), client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: s.debtor.Member, OriginalID: refused.ID.String(), Reason: "AC04"}, client.Options{}))
	s.finalizeUntilLookup("200 final", accepted, s.creditor)
	s.finalizeUntilLookup("200 rejected", refused, s.creditor)
	s.CommitActivation(protocol.Version4)
	s.PassDuplicateWindow()
	s.PruneHistory(s.archive)
	s.PruneHistory(s.creditor)
	s.StartFromSnapshot(s.debtor)
	s.RunBackfillUntilStalled(s.debtor)
	s.requireLookup("200 final", accepted, s.debtor)
	s.requireResponse("200 final", s.debtor, getOperationPath(accepted)+"/receipt", nil)
	require.Equal(t, client.CodeOutcomeUnknown, s.requireLookup("503 retryable", refused, s.debtor).problem.Code, "the gap may have a later use of the ID")
}

func TestBackfillResolvesAnAcknowledgedTransferWithoutACommit(t *testing.T) {
	s, unsent := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewFixture(5, 5, 5))), newScenarioTransfer(1, 500)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(unsent))
	s.StopNode(s.debtor)
	s.commitOperation(newScenarioTransfer(2, 500))
	s.enactChange(&governance.Change{Remove: []string{s.debtor.Member}}, governance.ActionPropose, governance.ActionReady)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	s.requireLookup("503 retryable", unsent, s.debtor)
	s.FillGaps(s.debtor)
	require.Eventually(t, func() bool { return s.sendRequest(s.debtor, getOperationPath(unsent), nil).summary == "200 expired" }, 20*time.Second, 20*time.Millisecond)
}
