package api_test

import (
	"fmt"
	"os"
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

func newVersion4Ledger(t *testing.T, nodeCount int) *apitest.Ledger {
	return apitest.NewLedgerFrom(t, nodeCount, protocoltest.NewVersion4Fixture(4, 4, 4))
}

func newVersion4LedgerWithSecondary(t *testing.T) *apitest.Ledger {
	return apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion4Fixture(4, 4, 4))
}

func deleteTokensDirectory(t *testing.T, ledger *apitest.Ledger, node *apitest.Node) {
	restartNode(ledger, node, func() { require.NoError(t, os.RemoveAll(node.GetTokensDirectory())) })
}

// connectWithApprovalChain returns a payer and an approver that descend from the tokens "payer-creator" and "approver-creator".
func connectWithApprovalChain(t *testing.T, node *apitest.Node) (payer, approver *client.Client) {
	connectWithDescendant := func(creatorName string, request client.TokenRequest) *client.Client {
		scopes := append([]client.Scope{client.ScopeOperate}, request.Scopes...)
		return connectWithToken(t, connectWithToken(t, node, client.TokenRequest{Name: creatorName, Scopes: scopes}), request).Client
	}
	return connectWithDescendant("payer-creator", payerRequest), connectWithDescendant("approver-creator", approverRequest)
}

func TestFenceEndsWhatALostTokensDirectoryRecorded(t *testing.T) {
	t.Parallel()
	for name, isPaid := range map[string]bool{"payer": false, "payer-creator": false, "treasurer": false, "approver-creator": false, "unrelated": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger, ctx, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion5Fixture(4, 4, 4)), t.Context(), newRemittance()
			node, r := ledger.AddRestartableNode(), remittances{Ledger: ledger, t: t, creditor: ledger.Nodes[1].Client}
			ledger.StartFinalizing()
			payer, approver := connectWithApprovalChain(t, node)
			approve := func(request func() error) {
				assertCode(t, client.CodeApprovalRequired, request())
				for _, approval := range must(node.Client.ListApprovals(ctx)) {
					must(approver.DecideApproval(ctx, approval.ID, client.ApprovalApproved))
				}
				require.NoError(t, request())
			}
			offers := []client.ExchangeOffer{newOffer(""), newOffer("Ada")}
			for index, offer := range offers {
				approve(func() (err error) { offers[index].CounterLeg, err = payer.SignCounterLeg(ctx, offer); return err })
			}
			r.setPolicy(client.IncomingRequireAcceptance)
			approve(func() error {
				return getError(payer.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
			})
			r.setPolicy(client.IncomingAutomatic)
			deleteTokensDirectory(t, ledger, node)

			require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, name)), "it has now ended")
			expectState := r.expectState(client.StatusRejected, "DS02")
			if isPaid {
				expectState = r.expectState(client.StatusFinal, "")
			}
			expectState(r.acceptTransfer(transfer.ID))
			for _, offer := range offers {
				expectState(r.creditor.SubmitExchange(ctx, offer.ExchangeRequest, untilTerminal))
			}
		})
	}
}

func TestRevocationEndsItsReservedTransferAndNamesOneOfVersion4(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfers := newVersion4Ledger(t, 2), t.Context(), []client.TransferRequest{newRemittance(), newRemittance()}
	node, r := ledger.Nodes[0], remittances{Ledger: ledger, t: t, creditor: ledger.Nodes[1].Client}
	clerk := connectWithToken(t, node, clerkRequest).Client
	ledger.CommitOperations(protocoltest.NewPolicy(0, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600}))
	must(clerk.SubmitTransfer(ctx, transfers[0], client.Options{}))
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	must(clerk.SubmitTransfer(ctx, transfers[1], client.Options{}))
	pendingBatches := ledger.DelayBatches(1)
	ledger.CommitActivation(protocol.Version5)
	ledger.CommitDelayedBatches(pendingBatches)
	ledger.StartFinalizing()

	err := getError(node.Client.RevokeToken(ctx, "clerk"))
	require.ErrorContains(t, err, transfers[0].ID)
	require.NotContains(t, err.Error(), transfers[1].ID)
	must(r.refuseTransfer(transfers[0].ID, "FRAD"))
	must(node.Client.RevokeToken(ctx, "clerk"))
	r.expectState(client.StatusRejected, "DS02")(r.acceptTransfer(transfers[1].ID))
}

func TestRevocationAfterTheActivationNamesACounterLegThatStatesNoApprover(t *testing.T) {
	t.Parallel()
	ledger, ctx, offer := newVersion4Ledger(t, 1), t.Context(), newOffer("")
	node := ledger.Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
	approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, sign)
	require.NoError(t, sign())
	ledger.CommitActivation(protocol.Version5)
	ledger.StartFinalizing()
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), offer.ID)
}

func TestDescendantWithADailyLimitIsRefundedAndOwnsItsPayment(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	ledger, ctx, transfer := apitest.NewLedger(t, 1), t.Context(), newTransfer("6")
	request := client.TokenRequest{Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "10"}}}
	payer := connectWithToken(t, connectWithToken(t, ledger.Nodes[0], clerkRequest), request).Client
	must(payer.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.DelayBatches(1)
	must(payer.CancelOperation(ctx, client.CancellationRequest{ID: transfer.ID}, client.Options{}))
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	must(payer.SubmitTransfer(ctx, newTransfer("6"), client.Options{}))
	assertCode(t, client.CodeLimitExceeded, getError(payer.SubmitTransfer(ctx, newTransfer("6"), client.Options{})))
}

func TestTokenWithTheMostAncestorsPaysAndCreatesNoToken(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	descendant := ledger.Nodes[0]
	for generation := range 1 + protocol.MaxTokenAncestorCount {
		descendant = connectWithToken(t, descendant, client.TokenRequest{Name: fmt.Sprint("generation-", generation), Scopes: clerkRequest.Scopes})
	}
	require.Equal(t, client.StatusFinal, must(descendant.Client.SubmitTransfer(t.Context(), newTransfer("1"), wait)).Status)
	assertCode(t, client.CodeLimitExceeded, getError(descendant.Client.CreateToken(t.Context(), clerkRequest)))
}

func TestVersion4RevocationOfAnApproverNeedsTheIntactApprovalsOfEveryNode(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"a lost directory at the revoking node", "a lost directory at the other node", "a silent node"} {
		t.Run(fault, func(t *testing.T) {
			if t.Parallel(); fault == "a silent node" {
				testtier.RequireFull(t)
			}
			ledger, ctx, offer := newVersion4LedgerWithSecondary(t), t.Context(), newOffer("")
			ledger.StartFinalizing()
			intact, signing := ledger.Nodes[0], ledger.Nodes[1]
			exchangeTokens := func() { ledger.SendTokens(intact, signing); ledger.SendTokens(signing, intact) }
			exchangeTokens()
			payer, approver := connectWithToken(t, signing, payerRequest).Client, connectWithToken(t, signing, approverRequest).Client
			exchangeTokens()
			sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
			approveWithToken(t, signing, approver, sign)
			require.NoError(t, sign())
			revoking := intact
			if fault == "a silent node" {
				exchangeTokens = func() {}
			} else if deleteTokensDirectory(t, ledger, signing); fault == "a lost directory at the revoking node" {
				revoking = signing
			}
			exchangeTokens()
			err := runInBackground(func() error { return getError(revoking.Client.RevokeToken(ctx, "treasurer")) }, exchangeTokens)
			require.ErrorContains(t, err, "payment that it approved")
		})
	}
}

func TestVersion4RevocationNamesAReservedTransferUnderAForgottenApproval(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer, copyDirectory := newVersion4Ledger(t, 1), t.Context(), newRemittance(), t.TempDir()
	node := ledger.AddRestartableNode()
	ledger.CommitOperations(protocoltest.NewPolicy(0, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 12 * 3600}))
	payer, approver := connectWithToken(t, node, payerRequest).Client, connectWithToken(t, node, approverRequest).Client
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
	pay := func() error { return getError(payer.SubmitTransfer(ctx, transfer, client.Options{})) }
	approveWithToken(t, node, approver, pay)
	require.NoError(t, pay())
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	restartNode(ledger, node, func() {
		require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
		require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(copyDirectory)))
	})
	ledger.AdvanceTime(time.Hour + 2*protocol.MaxFinalityLag)
	ledger.CommitOperations()
	ledger.StartFinalizing()
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), transfer.ID)
}

func TestUnknownNameGets404AtNodesWithoutNamedTokens(t *testing.T) {
	t.Parallel()
	for _, ledger := range []*apitest.Ledger{newVersion4LedgerWithSecondary(t), apitest.NewLedgerWithSecondary(t)} {
		ledger.StartFinalizing()
		revokeToken := func() error { return getError(ledger.Nodes[0].Client.RevokeToken(t.Context(), "mistyped")) }
		assertCode(t, client.CodeNotFound, runInBackground(revokeToken, func() { ledger.SendTokens(ledger.Nodes[1], ledger.Nodes[0]) }))
	}
}

func TestVersion4RevocationNamesWhatAnExpiredApprovalHasAuthorized(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := newVersion4Ledger(t, 1), t.Context(), newRemittance()
	node := ledger.AddRestartableNode()
	advanceTime := func(duration time.Duration) {
		ledger.AdvanceTime(duration)
		ledger.CommitOperations()
	}
	ledger.CommitOperations(protocoltest.NewPolicy(0, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 12 * 3600}))
	payer, approver := connectWithToken(t, node, payerRequest).Client, connectWithToken(t, node, approverRequest).Client
	pay := func() error { return getError(payer.SubmitTransfer(ctx, transfer, client.Options{})) }
	approveWithToken(t, node, approver, pay)
	advanceTime(23*time.Hour + 50*time.Minute)
	require.NoError(t, pay())
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	revokeToken := func() error {
		result := make(chan error, 1)
		go func() { result <- getError(node.Client.RevokeToken(ctx, "treasurer")) }()
		ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
		return <-result
	}
	advanceTime(20 * time.Minute)
	restartNode(ledger, node, func() {})
	require.Empty(t, must(node.Client.ListApprovals(ctx)))
	require.ErrorContains(t, revokeToken(), transfer.ID+" that it approved", "the store retains the approval for the lifetime of an operation")
	advanceTime(2 * time.Hour)
	require.ErrorContains(t, revokeToken(), transfer.ID+", of whose token or approval this node has no record")
}

func TestRemovedMemberWithASecondaryGetsAPermanentResponse(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewFixture(5, 4, 4))
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, clerkRequest).Client
	change := &governance.Change{Remove: []string{node.Member}, Roles: []governance.Roles{{Member: "member-004", IsProducer: true, IsSigner: true}}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for _, member := range []protocol.MemberIndex{4, 1, 2, 3} {
			ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.New(), 0))
		}
	}
	assertCode(t, client.CodeKeyNotAuthorized, getError(node.Client.RevokeToken(t.Context(), "clerk")))
	assertCode(t, client.CodeUnauthenticated, getError(clerk.GetNetwork(t.Context())))
	assertCode(t, client.CodeNotFound, getError(node.Client.RevokeToken(t.Context(), "mistyped")))
}

func TestVersion4RevocationNamesTheReservedTransferOfAForgottenDescendant(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := newVersion4Ledger(t, 1), t.Context(), newRemittance()
	node := ledger.AddRestartableNode()
	ledger.CommitOperations(protocoltest.NewPolicy(0, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 12 * 3600}))
	creator, copyDirectory := connectWithToken(t, node, clerkRequest), t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
	must(connectWithToken(t, creator, client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}).Client.SubmitTransfer(ctx, transfer, client.Options{}))
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	restartNode(ledger, node, func() {
		require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
		require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(copyDirectory)))
	})
	ledger.AdvanceTime(2 * time.Hour)
	ledger.CommitOperations()
	ledger.StartFinalizing()
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "clerk")), transfer.ID)
}
