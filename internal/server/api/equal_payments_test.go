package api_test

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func newFileRow(origin string) client.TransferRequest {
	row := newRemittance()
	row.DuplicateCheck = &client.DuplicateCheck{Origin: origin}
	return row
}

func requireProblem(t *testing.T, err error, status int, code string) client.Problem {
	t.Helper()
	problem, isProblem := errors.AsType[*client.Problem](err)
	require.True(t, isProblem, "error %v", err)
	require.Equal(t, []any{status, code, status == http.StatusServiceUnavailable}, []any{problem.Status, problem.Code, problem.IsRetryable}, problem.Detail)
	return *problem
}

// finalizeOperation commits blocks until the operation of node's member with id is terminal.
func finalizeOperation(t *testing.T, ledger *apitest.Ledger, node *apitest.Node, id string) (operation client.Operation) {
	t.Helper()
	ledger.FinalizeUntil(id+" is terminal", func() bool {
		operation = must(node.Client.GetTransfer(t.Context(), node.Member, id, client.Options{}))
		return operation.Status.IsTerminal()
	})
	return operation
}

func TestEqualRowIsRefusedWithoutConsumingItsID(t *testing.T) {
	t.Parallel()
	r, first, second := newMessageLedger(t), newFileRow("january"), newFileRow("jan")
	paid := r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), first, untilTerminal))
	_, err := r.debtor.SubmitTransfer(t.Context(), second, untilTerminal)
	problem := requireProblem(t, err, http.StatusConflict, client.CodeEqualPayment)
	require.Equal(t, "AM05", problem.Reason)
	require.Contains(t, problem.Detail, first.ID+", which was paid at "+paid.Time.Format(time.RFC3339))

	results := must(r.debtor.SubmitTransfers(t.Context(), []client.TransferRequest{second, newFileRow(""), newFileRow("january"), newRemittance()}, untilTerminal))
	requireProblem(t, results[0].Error, http.StatusConflict, client.CodeEqualPayment)
	requireProblem(t, results[1].Error, http.StatusConflict, client.CodeEqualPayment)
	require.Equal(t, []client.Status{client.StatusFinal, client.StatusFinal}, []client.Status{results[2].Status, results[3].Status})

	second.DuplicateCheck.AllowsEqualPayments = true
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), second, untilTerminal))
	// A repeat gets its state, although an equal payment of another origin is now the latest.
	require.Equal(t, paid.Position, must(r.debtor.SubmitTransfer(t.Context(), first, untilTerminal)).Position)
	first.DuplicateCheck = nil
	require.Equal(t, paid.Position, must(r.debtor.SubmitTransfer(t.Context(), first, untilTerminal)).Position)
	r.assertAuditPasses()

	seed := protocoltest.GetSeed(0, "payment")
	_, err = must(client.NewSigner(must(r.debtor.GetNetwork(t.Context())), remitter, ed25519.NewKeyFromSeed(seed[:]))).SignTransfers(second)
	require.ErrorContains(t, err, "duplicate_check")
}

func TestSearchForEqualPaymentsListsRowsAcrossRequestsAndSendsNone(t *testing.T) {
	t.Parallel()
	r, first := newMessageLedger(t), newFileRow("a")
	paid := r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), first, untilTerminal))
	rows := make([]client.TransferRequest, 1000)
	var expected []client.EqualPayment
	for index := range rows {
		if rows[index] = newFileRow("b"); index%333 != 0 {
			rows[index].Memo = strings.Repeat("x", client.MaxMemoSizeBytes)
			continue
		}
		expected = append(expected, client.EqualPayment{Index: index, ID: first.ID, Status: client.StatusFinal, Position: *paid.Position, Time: paid.Time, HasOrigin: true})
	}
	rows[0].ID, rows[333].DuplicateCheck = "", nil
	require.Equal(t, expected, must(r.debtor.FindEqualPayments(t.Context(), rows)))
	_, err := r.debtor.GetTransfer(t.Context(), remitter, rows[1].ID, client.Options{})
	assertCode(t, client.CodeNotFound, err)

	for field, check := range map[string]client.DuplicateCheck{"origin": {Origin: strings.Repeat("x", 65)}, "earlier_id": {EarlierID: "17"}} {
		rows[1].DuplicateCheck = &check
		_, err = r.debtor.FindEqualPayments(t.Context(), rows[:2])
		require.Contains(t, requireProblem(t, err, http.StatusUnprocessableEntity, client.CodeInvalidField).Detail, "transfers.1: duplicate_check."+field)
	}
}

func TestSearchForEqualPaymentsConfirmsNoMemoToAReadOnlyToken(t *testing.T) {
	t.Parallel()
	r, first := newMessageLedger(t), newFileRow("a")
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), first, untilTerminal))
	searchWith := func(scopes ...client.Scope) string {
		token := must(r.debtor.CreateToken(t.Context(), client.TokenRequest{Name: "only-" + uuid.NewString()[:8], Scopes: scopes}))
		body := encodeJSON(client.BulkRequest{Transfers: []client.TransferRequest{newFileRow("b")}})
		return string(sendRequest(r.Nodes[0], http.MethodPost, "/v1/transfers/equal", body, "Authorization", "Bearer "+token.Secret).body)
	}
	require.Contains(t, searchWith(client.ScopeRead), client.CodeMissingScope)
	response := searchWith(client.ScopeSubmit)
	require.Contains(t, response, first.ID)
	require.NotContains(t, response, first.Memo)
}

func TestEqualRowsThatArePendingAtTwoNodesPayOnce(t *testing.T) {
	t.Parallel()
	ledger, rows := apitest.NewLedgerWithSecondary(t), []client.TransferRequest{newFileRow("a"), newFileRow("")}
	for index, node := range ledger.Nodes {
		require.Equal(t, client.StatusPending, must(node.Client.SubmitTransfer(t.Context(), rows[index], client.Options{})).Status)
	}
	var outcomes []string
	for index, node := range ledger.Nodes {
		operation := finalizeOperation(t, ledger, node, rows[index].ID)
		outcomes = append(outcomes, string(operation.Status)+" "+operation.Reason)
	}
	require.ElementsMatch(t, []string{"final ", "rejected AM05"}, outcomes)
}

func TestRowIsNotCheckedAcrossAGapInTheHistory(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondary(t)
	primary, secondary, first := ledger.Nodes[0], ledger.Nodes[1], newFileRow("a")
	ledger.StopNode(secondary)
	must(primary.Client.SubmitTransfer(t.Context(), first, client.Options{}))
	finalizeOperation(t, ledger, primary, first.ID)
	ledger.StartFromSnapshot(secondary)
	checkRows := func(status int, code string) {
		for _, origin := range []string{"b", ""} {
			_, err := secondary.Client.SubmitTransfer(t.Context(), newFileRow(origin), client.Options{})
			requireProblem(t, err, status, code)
		}
	}
	checkRows(http.StatusServiceUnavailable, client.CodeUnavailable)
	_, err := secondary.Client.FindEqualPayments(t.Context(), []client.TransferRequest{newFileRow("b")})
	require.Contains(t, requireProblem(t, err, http.StatusServiceUnavailable, client.CodeUnavailable).Detail, "history.member_gaps")
	ledger.FillGaps(secondary)
	checkRows(http.StatusConflict, client.CodeEqualPayment)
}

func TestRowIsCheckedAgainAfterItsApproval(t *testing.T) {
	t.Parallel()
	r, row := newMessageLedger(t), newFileRow("b")
	token := must(r.debtor.CreateToken(t.Context(), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit},
		Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "1"}}}))
	clerk := must(client.New(client.Config{Node: client.Endpoint{URL: r.Nodes[0].URL, Token: token.Secret}, MaxAttemptCount: 1}))
	_, err := clerk.SubmitTransfer(t.Context(), row, untilTerminal)
	assertCode(t, client.CodeApprovalRequired, err)
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), newFileRow("a"), untilTerminal))
	must(r.debtor.DecideApproval(t.Context(), must(r.debtor.ListApprovals(t.Context()))[0].ID, client.ApprovalApproved))
	_, err = clerk.SubmitTransfer(t.Context(), row, untilTerminal)
	assertCode(t, client.CodeEqualPayment, err)
}

func TestVersion3TakesOnlyRowsAndReturnsWithStatedIDs(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4))
	ledger.StartFinalizing()
	r, stated := remittances{Ledger: ledger, t: t, debtor: ledger.Nodes[0].Client, creditor: ledger.Nodes[1].Client}, newFileRow("")
	_, err := r.debtor.SubmitTransfer(t.Context(), newFileRow("a"), untilTerminal)
	require.Contains(t, requireProblem(t, err, http.StatusServiceUnavailable, client.CodeUnavailable).Detail, "protocol version 4")
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), stated, untilTerminal))
	_, err = r.creditor.ReturnTransfer(t.Context(), newReturnWithoutReturnID(stated.ID, "1"), untilTerminal)
	requireProblem(t, err, http.StatusServiceUnavailable, client.CodeUnavailable)
	for range 2 {
		r.expectState(client.StatusFinal, "FOCR")(r.creditor.ReturnTransfer(t.Context(), newReturn(stated.ID, "1"), untilTerminal))
	}
}

// newReturnWithoutReturnID returns the request that a pacs.004 without a RtrId becomes under a new MsgId.
func newReturnWithoutReturnID(originalID, amount string) client.ReturnRequest {
	message := strings.NewReplacer("<RtrId>R1</RtrId>", "", "<MsgId>M1", "<MsgId>"+uuid.NewString()[:8]).Replace(apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, amount)))
	request := newReturn(originalID, amount)
	request.Memo = must(must(must(iso20022.Parse([]byte(message))).GetPayment(0)).EncodeMemo())
	return request
}

// returningMember is member 0 with two nodes, and a final transfer of 5.00 to it.
type returningMember struct {
	*apitest.Ledger
	t          *testing.T
	originalID string
}

func newReturningMember(t *testing.T) returningMember {
	ledger := apitest.NewLedgerWithSecondary(t)
	return returningMember{ledger, t, ledger.CommitOperations(protocoltest.NewTransfer(1, 1, 0, 500, 0))[0].Operation.ID.String()}
}

func (m returningMember) submitReturn(nodeIndex int, request client.ReturnRequest) error {
	request.OriginalDebtor = "member-001"
	_, err := m.Nodes[nodeIndex].Client.ReturnTransfer(m.t.Context(), request, client.Options{})
	return err
}

func (m returningMember) payReturn(nodeIndex int, request client.ReturnRequest) {
	m.t.Helper()
	require.NoError(m.t, m.submitReturn(nodeIndex, request))
	require.Equal(m.t, client.StatusFinal, finalizeOperation(m.t, m.Ledger, m.Nodes[nodeIndex], request.ID).Status)
}

func (m returningMember) requireReturnedAmount(expected string) {
	m.t.Helper()
	require.Equal(m.t, expected, must(m.Nodes[0].Client.GetTransfer(m.t.Context(), "member-001", m.originalID, client.Options{})).ReturnedAmount)
}

func TestReturnThatAStoppedNodeHoldsIsRejectedAfterItsResend(t *testing.T) {
	t.Parallel()
	m := newReturningMember(t)
	first := newReturnWithoutReturnID(m.originalID, "2")
	require.NoError(t, m.submitReturn(1, first))
	m.StopNode(m.Nodes[1])
	m.payReturn(0, newReturnWithoutReturnID(m.originalID, "2"))
	m.StartAfterCatchUp(m.Nodes[1])
	require.Equal(t, "AM05", finalizeOperation(t, m.Ledger, m.Nodes[1], first.ID).Reason)
	m.requireReturnedAmount("2.00")
}

func TestLaggingNodePaysNoFinalReturnOrRowAgain(t *testing.T) {
	t.Parallel()
	m := newReturningMember(t)
	primary, secondary, row := m.Nodes[0], m.Nodes[1], newFileRow("a")
	deliverCommits := m.WithholdCommits(secondary)
	m.payReturn(0, newReturnWithoutReturnID(m.originalID, "1"))
	must(primary.Client.SubmitTransfer(t.Context(), row, client.Options{}))
	require.Equal(t, client.StatusFinal, finalizeOperation(t, m.Ledger, primary, row.ID).Status)

	var ids []string
	for _, resent := range []client.ReturnRequest{newReturnWithoutReturnID(m.originalID, "1"), newReturn(m.originalID, "1")} {
		require.NoError(t, m.submitReturn(1, resent))
		ids = append(ids, resent.ID)
	}
	for _, origin := range []string{"b", ""} {
		ids = append(ids, must(secondary.Client.SubmitTransfer(t.Context(), newFileRow(origin), client.Options{})).ID)
	}
	deliverCommits()
	for _, id := range ids {
		require.Equal(t, "AM05", finalizeOperation(t, m.Ledger, secondary, id).Reason)
	}
	m.requireReturnedAmount("1.00")
}

func TestReturnWithAStatedIDIsRefusedOnlyAfterAnEqualOneWithoutAReturnID(t *testing.T) {
	t.Parallel()
	m := newReturningMember(t)
	m.payReturn(0, newReturnWithoutReturnID(m.originalID, "1"))
	m.payReturn(0, newReturn(m.originalID, "0.50"))
	m.payReturn(1, newReturn(m.originalID, "0.50"))
	for _, request := range []client.ReturnRequest{newReturn(m.originalID, "1"), newReturnWithoutReturnID(m.originalID, "2")} {
		requireProblem(t, m.submitReturn(1, request), http.StatusConflict, client.CodeEqualPayment)
		request.AllowsEqualPayments = true
		m.payReturn(1, request)
	}
	m.requireReturnedAmount("5.00")
}

func TestFurtherReturnWaitsForTheBackfillOfTheEarlierOne(t *testing.T) {
	t.Parallel()
	m := newReturningMember(t)
	m.StopNode(m.Nodes[1])
	m.payReturn(0, newReturnWithoutReturnID(m.originalID, "1"))
	m.StartFromSnapshot(m.Nodes[1])
	problem, _ := errors.AsType[*client.Problem](m.submitReturn(1, newReturn(m.originalID, "1")))
	require.True(t, problem != nil && problem.IsRetryable, "problem %v", problem)
	m.FillGaps(m.Nodes[1])
	requireProblem(t, m.submitReturn(1, newReturn(m.originalID, "1")), http.StatusConflict, client.CodeEqualPayment)
}

func TestNodeReturnsATransferWithTheLargestLabelOfVersion2(t *testing.T) {
	ledger, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion2Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 0, 1, 500, 0)
	transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionLabel, make([]byte, 12_280))
	require.Equal(t, protocol.OutcomeApplied, ledger.CommitOperations(transfer)[0].Outcome)
	creditor, request := ledger.Nodes[1], newReturn(transfer.ID.String(), "5")
	ledger.CommitActivation(protocol.Version3)
	_, err := creditor.Client.ReturnTransfer(t.Context(), request, client.Options{})
	require.ErrorContains(t, err, "version 4")
	ledger.CommitActivation(protocol.Version4)
	must(creditor.Client.ReturnTransfer(t.Context(), request, client.Options{}))
	require.Equal(t, client.StatusFinal, finalizeOperation(t, ledger, creditor, request.ID).Status)
	must(receipt.Verify(must(creditor.Client.GetGenesis(t.Context())), must(creditor.Client.GetReceipt(t.Context(), creditor.Member, request.ID, client.Options{}))))
}

// BenchmarkFileRows pays files of 20,000 distinct rows, from the client's request to its response.
func BenchmarkFileRows(b *testing.B) {
	for _, origin := range []string{"", "file"} {
		b.Run("origin="+origin, func(b *testing.B) {
			ledger, rows := apitest.NewLedger(b, 1), make([]client.TransferRequest, client.MaxBulkTransferCount)
			ledger.StartFinalizing()
			for b.Loop() {
				for index := range rows {
					rows[index] = newTransfer("0.01")
					if rows[index].Memo = rows[index].ID; origin != "" {
						rows[index].DuplicateCheck = &client.DuplicateCheck{Origin: origin}
					}
				}
				for _, result := range must(ledger.Nodes[0].Client.SubmitTransfers(b.Context(), rows, untilTerminal)) {
					require.True(b, result.Error == nil && result.Status == client.StatusFinal)
				}
			}
		})
	}
}
