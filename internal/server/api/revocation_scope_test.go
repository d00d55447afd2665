package api_test

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

var clerkRequest = client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeOperate}}

func sendPayment(t *testing.T, payer *client.Client) error {
	return getError(payer.SubmitTransfer(t.Context(), newTransfer("1"), client.Options{}))
}

func connectWithSecret(node *apitest.Node, secret string) *client.Client {
	return must(client.New(client.Config{Node: client.Endpoint{URL: node.URL, Token: secret}, MaxAttemptCount: 1}))
}

// revokeWhileFinalizing revokes "clerk" on a ledger that does not finalize by itself.
func revokeWhileFinalizing(t *testing.T, ledger *apitest.Ledger, node *apitest.Node) {
	result := make(chan error, 1)
	go func() { result <- getError(node.Client.RevokeToken(t.Context(), "clerk")) }()
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	if must(node.Client.GetNetwork(t.Context())).ProtocolVersion < protocol.Version4 {
		requireVersion3Revocation(t, <-result)
		return
	}
	require.NoError(t, <-result)
}

func TestRevocationEndsATokenThatOnlyAnotherNodeKnows(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondary(t), t.Context()
	ledger.StartFinalizing()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	connectWithToken(t, primary, clerkRequest)
	// The first token is created while the nodes are apart, and each later one replaces a revoked one.
	for range 3 {
		clerk := connectWithToken(t, secondary, clerkRequest).Client
		require.NoError(t, sendPayment(t, clerk))
		must(primary.Client.RevokeToken(ctx, "clerk"))
		assertCode(t, client.CodeUnauthenticated, sendPayment(t, clerk))
	}
}

func TestTransferWithTheIDOfARevocationNeitherRevokesNorPreventsIt(t *testing.T) {
	t.Parallel()
	ledger, clerk := newPartitionedVersion5Member(t)
	ledger.StartFinalizing()
	transfer := newTransfer("1")
	transfer.ID = tokenstore.ComputeNameRevocationID("clerk", 0).String()
	must(clerk.SubmitTransfer(t.Context(), transfer, untilTerminal))
	require.NoError(t, sendPayment(t, clerk))
	must(ledger.Nodes[0].Client.RevokeToken(t.Context(), "clerk"))
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, clerk))
}

func TestNameIsNotReusedWhileItsRevocationIsInTransit(t *testing.T) {
	testtier.RequireFull(t)
	ledger, _ := newPartitionedMember(t)
	primary, ctx := ledger.Nodes[0], t.Context()
	assertCode(t, client.CodeUnavailable, getError(primary.Client.RevokeToken(ctx, "clerk")))
	assertCode(t, client.CodeUnavailable, getError(primary.Client.CreateToken(ctx, clerkRequest)))
	ledger.StartFinalizing()
	require.NoError(t, sendPayment(t, connectWithToken(t, primary, clerkRequest).Client))
}

func TestSyncingNodeDoesNotAssumeThatItIsTheOnlyOne(t *testing.T) {
	node, ctx := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4)).Nodes[0], t.Context()
	clerk := connectWithToken(t, node, clerkRequest).Client
	node.SetState(client.NodeSyncing)
	assertCode(t, client.CodeSyncing, getError(clerk.CreateToken(ctx, client.TokenRequest{Name: "successor", Scopes: clerkRequest.Scopes})))
	require.ErrorContains(t, getError(node.Client.RevokeToken(ctx, "clerk")), "other nodes may still accept it")
	assertCode(t, client.CodeUnauthenticated, getError(clerk.ListTokens(ctx)))
	node.SetState(client.NodeStalled)
	requireVersion3Revocation(t, getError(node.Client.RevokeToken(ctx, "clerk")))
}

func TestOnlyNodePutsARevocationOnTheLedger(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	connectWithToken(t, node, clerkRequest)
	must(node.Client.RevokeToken(ctx, "clerk"))
	require.Len(t, must(node.Client.ReadLedger(ctx, client.LedgerQuery{})).Entries, 2, "the fence and the token's revocation")
}

func TestRevocationOfASyncingNodeReachesTheLedgerAfterwards(t *testing.T) {
	testtier.RequireFull(t)
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node := ledger.Nodes[0]
	connectWithToken(t, node, clerkRequest)
	node.SetState(client.NodeSyncing)
	assertCode(t, client.CodeUnavailable, getError(node.Client.RevokeToken(ctx, "clerk")))
	node.SetState(client.NodeReady)
	ledger.StartFinalizing()
	require.Eventually(t, func() bool { return len(must(node.Client.ReadLedger(ctx, client.LedgerQuery{})).Entries) == 2 }, time.Minute, 10*time.Millisecond)
}

// revokeInHistoryGap revokes "clerk" in history that the secondary node of ledger lacks, and returns that token's client of the node.
func revokeInHistoryGap(t *testing.T, ledger *apitest.Ledger) *client.Client {
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	secret := connectWithToken(t, primary, clerkRequest).Token
	ledger.SendTokens(primary, secondary)
	ledger.StopNode(secondary)
	revokeWhileFinalizing(t, ledger, primary)
	ledger.PassDuplicateWindow()
	ledger.StartFromSnapshot(secondary)
	return connectWithSecret(secondary, secret)
}

func TestFenceInAHistoryGapRevokesItsToken(t *testing.T) {
	t.Parallel()
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, revokeInHistoryGap(t, apitest.NewLedgerWithSecondary(t))))
}

func TestRevocationInAHistoryGapIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion3Fixture(4, 4, 4)), t.Context()
	secondary, clerk := ledger.Nodes[1], revokeInHistoryGap(t, ledger)
	assertCode(t, client.CodeUnavailable, getError(clerk.CreateToken(ctx, client.TokenRequest{Name: "successor", Scopes: clerkRequest.Scopes})))
	assertCode(t, client.CodeUnavailable, getError(clerk.ReadLedger(ctx, client.LedgerQuery{})))
	newcomer := connectWithToken(t, secondary, client.TokenRequest{Name: "newcomer", Scopes: clerkRequest.Scopes}).Client
	require.NoError(t, getError(newcomer.CreateToken(ctx, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})), "the gap precedes this token")
	ledger.FillGaps(secondary)
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, clerk))
}

func TestNodeThatCouldMissARevocationServesNoMemoToANamedToken(t *testing.T) {
	ledger, ctx := apitest.NewLedgerWithSecondaryAt(t, time.Now().Add(-time.Minute)), t.Context()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	clerk := connectWithToken(t, secondary, clerkRequest)
	for _, path := range []string{"/v1/ledger", "/v1/accounts/member-000/usd/statement", "/v1/transfers", "/v1/approvals", "/v1/reservations"} {
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(clerk, http.MethodGet, path, "").status, path)
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(clerk, http.MethodGet, path+"?omit_memos=true", "").status, path)
		require.Equal(t, http.StatusOK, sendRequest(secondary, http.MethodGet, path, "").status, path)
	}
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(clerk, http.MethodGet, "/v1/transfers/search?reference=E2E&omit_memos=true", "").status)
	must(primary.Client.CreateToken(ctx, client.TokenRequest{Name: "other", Scopes: clerkRequest.Scopes}))
	ledger.SendTokens(primary, secondary)
	require.NoError(t, getError(clerk.Client.ReadLedger(ctx, client.LedgerQuery{})), "the member's nodes reach each other in a stall")
}

func TestRevocationEndsAWaitingLookUp(t *testing.T) {
	t.Parallel()
	for _, revokingIndex := range []int{0, 1} {
		ledger := apitest.NewLedgerWithSecondary(t)
		ledger.StartFinalizing()
		secondary, transfer := ledger.Nodes[1], newTransfer("1")
		clerk := connectWithToken(t, secondary, clerkRequest).Client
		ledger.SendTokens(secondary, ledger.Nodes[0])
		result, written := make(chan error, 1), make(chan struct{}, 1)
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteHeaders: func() { written <- struct{}{} }})
		go func(ctx context.Context) {
			result <- getError(clerk.GetTransfer(ctx, secondary.Member, transfer.ID, untilTerminal))
		}(ctx)
		<-written
		must(secondary.Client.SubmitTransfer(t.Context(), client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD",
		}, untilTerminal)) // The look-up starts to wait meanwhile.
		must(ledger.Nodes[revokingIndex].Client.RevokeToken(t.Context(), "clerk"))
		must(secondary.Client.SubmitTransfer(t.Context(), transfer, untilTerminal))
		assertCode(t, client.CodeUnauthenticated, <-result)
	}
}

func TestMarkerUnderTheIDOfARevocationDoesNotHideIt(t *testing.T) {
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion3Fixture(4, 4, 4))
	clerk, id := connectWithToken(t, ledger.Nodes[1], clerkRequest).Client, tokenstore.ComputeNameRevocationID("clerk", 0)
	ledger.CommitOperations(protocol.Operation{Kind: protocol.KindTokenRevocation, ID: id})
	ledger.PassDuplicateWindow()
	require.Len(t, ledger.CommitOperations(protocol.Operation{Kind: protocol.KindExpiryMarker, ID: id}), 1)
	assertCode(t, client.CodeUnauthenticated, getError(clerk.GetStatus(t.Context())))
}

func TestNodeWithAHistoryGapRevokesATokenThatOnlyAnotherNodeKnows(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	connectWithToken(t, primary, clerkRequest)
	ledger.SendTokens(primary, secondary)
	ledger.StopNode(secondary)
	revokeWhileFinalizing(t, ledger, primary)
	clerk := connectWithToken(t, primary, clerkRequest).Client
	ledger.PassDuplicateWindow()
	ledger.StartFromSnapshot(secondary)
	must(clerk.GetStatus(t.Context()))
	revokeWhileFinalizing(t, ledger, secondary)
	assertCode(t, client.CodeUnauthenticated, getError(clerk.GetStatus(t.Context())))
}
