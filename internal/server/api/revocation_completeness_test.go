package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

var (
	approverRequest = client.TokenRequest{Name: "treasurer", Scopes: []client.Scope{client.ScopeApprove}}
	payerRequest    = client.TokenRequest{Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "1"}}}
)

// signOffer returns a function that submits, at the debtor's node, an exchange whose counter leg creditor has signed.
func signOffer(t *testing.T, creditor *client.Client) (submitExchange func(debtor *apitest.Node) client.Status) {
	offer := newOffer("")
	offer.CounterLeg = must(creditor.SignCounterLeg(t.Context(), offer))
	return func(debtor *apitest.Node) client.Status {
		return must(debtor.Client.SubmitExchange(t.Context(), offer.ExchangeRequest, untilTerminal)).Status
	}
}

func restartNode(ledger *apitest.Ledger, node *apitest.Node, change func()) {
	ledger.RestartNode(node, change)
}

// runInBackground returns the result of call, which runs while step is repeated.
func runInBackground(call func() error, step func()) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	for ; len(result) == 0; time.Sleep(time.Millisecond) {
		step()
	}
	return <-result
}

func TestRevocationAfterARestoredTokensDirectoryEndsTheForgottenToken(t *testing.T) {
	t.Parallel()
	for name, olderScopes := range map[string][]client.Scope{"an older token": {client.ScopeSubmit}, "an older reader": {client.ScopeRead}, "no older token": nil} {
		t.Run(name, func(t *testing.T) {
			ledger, ctx, copyDirectory := apitest.NewLedger(t, 2), t.Context(), t.TempDir()
			node := ledger.AddRestartableNode()
			ledger.StartFinalizing()
			if olderScopes != nil {
				connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: olderScopes})
				require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
				must(node.Client.RevokeToken(ctx, "clerk"))
			}
			submitExchange := signOffer(t, connectWithToken(t, node, clerkRequest).Client)
			restartNode(ledger, node, func() {
				require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
				require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(copyDirectory)))
			})
			err := getError(node.Client.RevokeToken(ctx, "clerk"))
			require.True(t, err == nil || (olderScopes == nil && client.HasCode(err, client.CodeNotFound)), "error %v", err)
			require.Equal(t, client.StatusRejected, submitExchange(ledger.Nodes[1]))
		})
	}
}

func TestRevocationEndsTheTokensThatTheTokenCreated(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	descendant := connectWithToken(t, node, clerkRequest)
	for _, name := range []string{"child", "grandchild"} {
		descendant = connectWithToken(t, descendant, client.TokenRequest{Name: name, Scopes: clerkRequest.Scopes})
	}
	unrelated, submitExchange := connectWithToken(t, node, client.TokenRequest{Name: "unrelated", Scopes: clerkRequest.Scopes}), signOffer(t, descendant.Client)
	must(node.Client.RevokeToken(ctx, "clerk"))
	require.Equal(t, client.StatusRejected, submitExchange(ledger.Nodes[1]))
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, descendant.Client))
	require.NoError(t, sendPayment(t, unrelated.Client))
}

func TestNamedTokenCreatesAPayingTokenOnlyWithTheOtherNodes(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger, clerk := newPartitionedMember(t)
	ledger.StartFinalizingWithHeartbeat()
	primary, secondary, ctx := ledger.Nodes[0], ledger.Nodes[1], t.Context()
	request := client.TokenRequest{Name: "child", Scopes: []client.Scope{client.ScopeSubmit}}
	require.ErrorContains(t, getError(clerk.CreateToken(ctx, request)), "was discarded")
	request.Name = "replicated"
	require.NoError(t, runInBackground(func() error { return getError(clerk.CreateToken(ctx, request)) }, func() {
		ledger.SendTokens(secondary, primary)
		ledger.SendTokens(primary, secondary)
	}))
}

func TestLedgerRevocationOfItsCreatorEndsATokenThatOnlyAnotherNodeKnows(t *testing.T) {
	t.Parallel()
	ledger, clerk := newPartitionedVersion5Member(t)
	ledger.StartFinalizing()
	child := connectWithSecret(ledger.Nodes[1], must(clerk.CreateToken(t.Context(), client.TokenRequest{Name: "child", Scopes: []client.Scope{client.ScopeRead}})).Secret)
	must(ledger.Nodes[0].Client.RevokeToken(t.Context(), "clerk"))
	assertCode(t, client.CodeUnauthenticated, getError(child.GetStatus(t.Context())))
}

// approveWithToken lets approver approve what pay requests, and returns the approval's ID.
func approveWithToken(t *testing.T, node *apitest.Node, approver *client.Client, pay func() error) string {
	assertCode(t, client.CodeApprovalRequired, pay())
	approval := must(node.Client.ListApprovals(t.Context()))[0]
	require.Equal(t, client.ApprovalWaiting, approval.Status)
	return must(approver.DecideApproval(t.Context(), approval.ID, client.ApprovalApproved)).ID
}

func TestApprovalOfARevokedTokenWaitsAgain(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedger(t, 1), t.Context(), newTransfer("2")
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	pay := func() error { return getError(payer.SubmitTransfer(ctx, transfer, wait)) }
	approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, pay)
	must(node.Client.RevokeToken(ctx, "treasurer"))
	approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, pay) // A new token of that name revives nothing.
	require.NoError(t, pay())
}

func TestApprovalEndsAtANodeThatLearnsOfTheRevocationFromTheLedger(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion5Fixture(4, 4, 4)), t.Context(), newTransfer("2")
	ledger.StartFinalizing()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	payer, approver := connectWithToken(t, secondary, payerRequest).Client, connectWithToken(t, secondary, approverRequest).Client
	ledger.SendTokens(secondary, primary)
	pay := func() error { return getError(payer.SubmitTransfer(ctx, transfer, wait)) }
	approveWithToken(t, secondary, approver, pay)
	must(primary.Client.RevokeToken(ctx, "treasurer"))
	assertCode(t, client.CodeApprovalRequired, pay())
}

func TestRevocationOfAnApproverCancelsThePendingPayment(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer := apitest.NewLedger(t, 1), t.Context(), newTransfer("2")
	node := ledger.Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	pay := func() error { return getError(payer.SubmitTransfer(ctx, transfer, client.Options{})) }
	approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, pay)
	require.NoError(t, pay())
	delayed := ledger.DelayBatches(1)
	result := make(chan error, 1)
	go func() { result <- getError(node.Client.RevokeToken(ctx, "treasurer")) }()
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	ledger.CommitDelayedBatches(delayed)
	require.Equal(t, client.StatusRejected, must(node.Client.GetTransfer(ctx, node.Member, transfer.ID, client.Options{})).Status)
}

func TestRevocationOfAnApproverNamesTheSignedCounterLeg(t *testing.T) {
	t.Parallel()
	ledger, ctx, offer := newVersion4Ledger(t, 1), t.Context(), newOffer("")
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
	approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, sign)
	require.NoError(t, sign())
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), offer.ID)
	must(node.Client.RevokeToken(ctx, "payer"))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "treasurer")))
}

func TestRevocationFailsWhileItsReservedTransferIsOpen(t *testing.T) {
	t.Parallel()
	ledger, transfer := newVersion4Ledger(t, 2), newRemittance()
	r := remittances{Ledger: ledger, t: t, debtor: ledger.Nodes[0].Client, creditor: ledger.Nodes[1].Client}
	r.StartFinalizing()
	r.setPolicy(client.IncomingRequireAcceptance)
	node, ctx := r.Nodes[0], t.Context()
	r.reserveTransfer() // That of the root token does not count.
	must(connectWithToken(t, node, clerkRequest).Client.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "clerk")), transfer.ID)
	must(r.refuseTransfer(transfer.ID, "FRAD"))
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "clerk")))
}

func TestOnlyNodeWithoutAPaymentKeyRevokesOnceNothingCanPay(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node := ledger.AddRestartableNode()
	signOffer(t, connectWithToken(t, node, clerkRequest).Client)
	restartNode(ledger, node, func() { node.LacksPaymentKey = true })
	revokeToken := func(name string) error {
		result := make(chan error, 1)
		go func() { result <- getError(node.Client.RevokeToken(ctx, name)) }()
		ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
		return <-result
	}
	require.ErrorContains(t, revokeToken("clerk"), "no payment key")
	connectWithToken(t, node, client.TokenRequest{Name: "relay", Scopes: clerkRequest.Scopes})
	require.NoError(t, revokeToken("relay"), "this node has signed nothing for it")
	ledger.AdvanceTime(time.Hour + 2*protocol.MaxFinalityLag)
	ledger.CommitOperations() // The outbox refuses a fence until it has a checkpoint of the new time.
	require.NoError(t, revokeToken("clerk"), "its counter leg has expired")
}

func TestNodeWithoutAPaymentKeyWaitsForTheFenceOfAnother(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondary(t), t.Context()
	primary, keyless := ledger.Nodes[0], ledger.Nodes[1]
	restartNode(ledger, keyless, func() { keyless.LacksPaymentKey = true })
	ledger.StartFinalizingWithHeartbeat()
	connectWithToken(t, primary, clerkRequest)
	ledger.SendTokens(primary, keyless)
	primary.SetState(client.NodeStalled)
	require.ErrorContains(t, getError(keyless.Client.RevokeToken(ctx, "clerk")), "no other node has written one")
	primary.SetState(client.NodeReady)
	require.NoError(t, getError(keyless.Client.RevokeToken(ctx, "clerk")))
}

func TestRootTokenRevokesANameThatOnlyAnotherNodeKnows(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion5Fixture(4, 4, 4)), t.Context()
	ledger.StartFinalizing()
	connectWithToken(t, ledger.Nodes[0], approverRequest)
	earlierState := must(ledger.Nodes[0].Tokens.ExportState())
	clerk, secondary := connectWithToken(t, ledger.Nodes[0], clerkRequest).Client, ledger.Nodes[1]
	operator := connectWithToken(t, secondary, client.TokenRequest{Name: "operator", Scopes: []client.Scope{client.ScopeOperate}}).Client
	assertCode(t, client.CodeUnavailable, getError(operator.RevokeToken(ctx, "clerk")))
	for _, part := range earlierState {
		require.NoError(t, secondary.Tokens.ImportState(ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[0], part))
	}
	require.ErrorContains(t, getError(secondary.Client.RevokeToken(ctx, "clerk")), "it has now ended")
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, clerk))
}

func TestRevocationOfAnUnknownNameFailsUntilANewStoreHasImportedTokens(t *testing.T) {
	t.Parallel()
	ledger, ctx := newVersion4LedgerWithSecondary(t), t.Context()
	ledger.StartFinalizing()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	creator := connectWithToken(t, primary, clerkRequest)
	must(primary.Tokens.CreateToken(primary.Tokens.ListTokens()[0], client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}, nil, 0))
	err := getError(secondary.Client.RevokeToken(ctx, "clerk"))
	assertCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "can still pay")
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, creator.Client))
	ledger.SendTokens(primary, secondary)
	require.NoError(t, getError(secondary.Client.RevokeToken(ctx, "clerk")))
}

func TestRevocationOfAnUnknownNameReportsDescendantsAfterALostDirectory(t *testing.T) {
	t.Parallel()
	ledger := newVersion4Ledger(t, 1)
	node := ledger.AddRestartableNode()
	ledger.StartFinalizing()
	signOffer(t, connectWithToken(t, connectWithToken(t, node, clerkRequest), client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}).Client)
	restartNode(ledger, node, func() { require.NoError(t, os.RemoveAll(node.GetTokensDirectory())) })
	err := getError(node.Client.RevokeToken(t.Context(), "clerk"))
	assertCode(t, client.CodeNotFound, err)
	require.ErrorContains(t, err, "can still pay")
}

func TestRevocationFailsWhileAForgottenApprovalCanPay(t *testing.T) {
	t.Parallel()
	ledger, ctx, offer, copyDirectory := newVersion4Ledger(t, 1), t.Context(), newOffer(""), t.TempDir()
	node := ledger.AddRestartableNode()
	ledger.StartFinalizing()
	payer, approver := connectWithToken(t, node, payerRequest).Client, connectWithToken(t, node, approverRequest).Client
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
	sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
	approveWithToken(t, node, approver, sign)
	require.NoError(t, sign())
	restartNode(ledger, node, func() {
		require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
		require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(copyDirectory)))
	})
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), "restored tokens directory")
	connectWithToken(t, node, client.TokenRequest{Name: "later", Scopes: approverRequest.Scopes})
	require.NoError(t, getError(node.Client.RevokeToken(ctx, "later")), "the directory has every approval of this token")
}

func TestNodeThatIsBehindTheActivationRevokesWithAFence(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion3Fixture(4, 4, 4))
	secondary := ledger.Nodes[1]
	connectWithToken(t, secondary, clerkRequest)
	deliverCommits := ledger.WithholdCommits(secondary)
	ledger.CommitActivation(protocol.Version4)
	result := make(chan error, 1)
	go func() { result <- getError(secondary.Client.RevokeToken(t.Context(), "clerk")) }()
	batches := ledger.DelayBatches(1)
	deliverCommits()
	ledger.CommitDelayedBatches(batches)
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	entries := must(secondary.Client.ReadLedger(t.Context(), client.LedgerQuery{})).Entries
	require.True(t, slices.ContainsFunc(entries, func(entry client.Entry) bool { return entry.Type == "fence" }), "result %v", <-result)
}

func TestRevocationOfAnApproverNamesTheCounterLegOfAChangedApproval(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"a late decline", "a restored tokens directory"} {
		t.Run(change, func(t *testing.T) {
			ledger, ctx, offer, copyDirectory := newVersion4Ledger(t, 1), t.Context(), newOffer(""), t.TempDir()
			node := ledger.AddRestartableNode()
			ledger.StartFinalizing()
			payer := connectWithToken(t, node, payerRequest).Client
			sign := func() error { return getError(payer.SignCounterLeg(ctx, offer)) }
			id := approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, sign)
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
			require.NoError(t, sign())
			if change == "a late decline" {
				assertCode(t, client.CodeApprovalUsed, getError(node.Client.DecideApproval(ctx, id, client.ApprovalDeclined)))
			}
			restartNode(ledger, node, func() {
				if change == "a restored tokens directory" {
					require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
					require.NoError(t, os.CopyFS(node.GetTokensDirectory(), os.DirFS(copyDirectory)))
				}
			})
			require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), offer.ID)
			must(node.Client.RevokeToken(ctx, "payer"))
			if err := getError(node.Client.RevokeToken(ctx, "treasurer")); change == "a late decline" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "restored tokens directory", "the copy may lack another approval")
				require.NotContains(t, err.Error(), offer.ID)
			}
		})
	}
}

func TestRevocationOfAnApproverSucceedsAfterTheDeclineThatItAdvises(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger, ctx, transfer := newVersion4LedgerWithSecondary(t), t.Context(), newTransfer("2")
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	payer := connectWithToken(t, node, payerRequest).Client
	id := approveWithToken(t, node, connectWithToken(t, node, approverRequest).Client, func() error { return getError(payer.SubmitTransfer(ctx, transfer, wait)) })
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "treasurer")), "unless you decline approval "+id)
	must(node.Client.DecideApproval(ctx, id, client.ApprovalDeclined))
	revokeToken := func() error { return getError(node.Client.RevokeToken(ctx, "treasurer")) }
	require.NotContains(t, revokeToken().Error(), id, "only the approvals of the silent node remain")
	require.NoError(t, runInBackground(revokeToken, func() { ledger.SendTokens(ledger.Nodes[1], node) }))
}

func TestRevocationFailsWhileAForgottenDescendantCanPay(t *testing.T) {
	t.Parallel()
	t.Run("a new directory", func(t *testing.T) {
		checkForgottenDescendant(t, func(source, target string) {
			require.NoError(t, os.RemoveAll(target))
			require.NoError(t, os.CopyFS(target, os.DirFS(source)))
		})
	})
	t.Run("new files in the directory", func(t *testing.T) {
		checkForgottenDescendant(t, func(source, target string) {
			for _, name := range []string{"tokens", "usage"} {
				require.NoError(t, os.Rename(filepath.Join(source, name), filepath.Join(target, name)))
			}
		})
	})
}

func checkForgottenDescendant(t *testing.T, restoreDirectory func(source, target string)) {
	ledger, ctx, copyDirectory := newVersion4Ledger(t, 1), t.Context(), t.TempDir()
	node := ledger.AddRestartableNode()
	creator := connectWithToken(t, node, clerkRequest)
	createdID := durablefile.GetFileID(t.TempDir()) // The copy needs another birth time, whose resolution is a tick of the kernel.
	require.Eventually(t, func() bool { return durablefile.GetFileID(t.TempDir()) != createdID }, time.Minute, time.Millisecond)
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.GetTokensDirectory())))
	signOffer(t, connectWithToken(t, creator, client.TokenRequest{Name: "child", Scopes: clerkRequest.Scopes}).Client)
	restartNode(ledger, node, func() { restoreDirectory(copyDirectory, node.GetTokensDirectory()) })
	revokeToken := func(name string) error {
		result := make(chan error, 1)
		go func() { result <- getError(node.Client.RevokeToken(ctx, name)) }()
		ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
		return <-result
	}
	require.ErrorContains(t, revokeToken("clerk"), "restored tokens directory")
	restartNode(ledger, node, func() {})
	require.ErrorContains(t, revokeToken("clerk"), "restored tokens directory", "after a restart")
	connectWithToken(t, node, client.TokenRequest{Name: "later", Scopes: clerkRequest.Scopes})
	require.NoError(t, revokeToken("later"), "the directory has every token that it created")
	ledger.AdvanceTime(time.Hour + 2*protocol.MaxFinalityLag)
	ledger.CommitOperations()
	require.NoError(t, revokeToken("clerk"), "the counter leg has expired")
}

func TestRevocationOfAnApproverWaitsForTheApprovalsOfANodeThatIsBehind(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	ledger, ctx, transfer := newVersion4LedgerWithSecondary(t), t.Context(), newTransfer("2")
	ledger.StartFinalizing()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	payer := connectWithToken(t, primary, payerRequest).Client
	id := approveWithToken(t, primary, connectWithToken(t, primary, approverRequest).Client, func() error { return getError(payer.SubmitTransfer(ctx, transfer, wait)) })
	ledger.SendTokens(primary, secondary)
	revokeToken := func() error { return getError(primary.Client.RevokeToken(ctx, "treasurer")) }
	secondaryKey := ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1]
	require.ErrorContains(t, runInBackground(revokeToken, func() {
		for _, part := range must(secondary.Tokens.ExportStateWhileBehind()) {
			require.NoError(t, primary.Tokens.ImportState(secondaryKey, part))
		}
	}), id)
	require.NoError(t, runInBackground(revokeToken, func() { ledger.SendTokens(secondary, primary) }))
}

func TestRestartedNodeOfARemovedMemberRevokes(t *testing.T) {
	t.Parallel()
	s := newRemovalScenario(t)
	operator := connectWithToken(t, s.creditor, client.TokenRequest{Name: "operator", Scopes: []client.Scope{client.ScopeOperate}}).Client
	connectWithToken(t, s.creditor, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})
	s.removeCreditor()
	s.creditor.HasRestarted.Store(true)
	s.creditor.SetState(client.NodeStalled)
	require.NoError(t, getError(operator.RevokeToken(t.Context(), "reader")))
	require.NoError(t, getError(s.creditor.Client.RevokeToken(t.Context(), "operator")))
}
