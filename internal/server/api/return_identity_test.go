package api_test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func formatReturnMessage(messageID, returnID string) string {
	return strings.Replace(apitest.FormatReturnMessage(apitest.FormatReturn(returnID, 1, "1")), "<MsgId>M1", "<MsgId>"+messageID, 1)
}

func TestReturnIDOfNotProvidedIsAbsent(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	for range 2 {
		r.expectReport(r.creditor, formatReturnMessage("M1", "NOTPROVIDED"), "ACSC: ACSC/")
	}
	r.expectReport(r.creditor, formatReturnMessage("M2", "NOTPROVIDED"), client.CodeEqualPayment)
	r.expectReport(r.creditor, formatReturnMessage("M1", "R1"), client.CodeEqualPayment)
}

func TestRetryOfAReturnWithoutAReturnIDRefusesAnEqualOne(t *testing.T) {
	t.Parallel()
	m := newReturningMember(t)
	node, first := m.Nodes[0], newReturnWithoutReturnID(m.originalID, "999999")
	require.NoError(t, m.submitReturn(0, first))
	retry := newReturn(m.originalID, "1")
	retry.ID = finalizeOperation(t, m.Ledger, node, first.ID).RetryID
	m.payReturn(0, retry)
	requireProblem(t, m.submitReturn(0, newReturn(m.originalID, "1")), http.StatusConflict, client.CodeEqualPayment)
	m.payReturn(0, newReturn(m.originalID, "2"))
}

func TestOriginalAmountSelectsOneOfSeveralTransfers(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	formatReturn := func(amount string) string {
		return formatReturnOf(`<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId><OrgnlIntrBkSttlmAmt Ccy="USD">` + amount + `</OrgnlIntrBkSttlmAmt>`)
	}
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatEditedTransfer(2, "E2E-2", "E2E-1", "10.00", "20.00"), "ACSC: ACSC/")
	r.expectReport(r.creditor, formatReturn("30"), "AM09")
	r.expectReport(r.creditor, formatReturn("10"), "ACSC: ACSC/")
	require.Equal(t, "1.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestMessageWithoutMemoAccessReturnsARetriedOriginal(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "10.00", "2000000"), "RJCT: RJCT/AM04")
	must(r.debtor.SubmitMessage(t.Context(), []byte(formatTransferMessage(1)), client.MessageOptions{RetriesRejected: true}, client.Options{Wait: true}))
	token := must(r.creditor.CreateToken(t.Context(), client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}}))
	gateway := must(client.New(client.Config{Node: client.Endpoint{URL: r.Nodes[1].URL, Token: token.Secret}, MaxAttemptCount: 1}))
	r.expectReport(gateway, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "ACSC: ACSC/")
}

func TestMessageGetsItsReportAfterARevocationOfThePaymentKey(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	message := formatEditedTransfer(1, "10.00", "2000000")
	r.expectReport(r.debtor, message, "RJCT: RJCT/AM04")
	r.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, uuid.New(), 0))
	r.expectReport(r.debtor, message, "RJCT: RJCT/AM04")
}

func TestMessageWithARepeatedReturnSendsNoOtherOne(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(2), "ACSC: ACSC/ ACSC/")
	r.expectReport(r.creditor, formatReturnMessage("M0", ""), "ACSC: ACSC/")
	otherReturn := apitest.FormatReturn("R2", 2, "1")
	for _, repeat := range []string{apitest.FormatReturn("R1", 1, "1"), apitest.FormatReturn("", 2, "2")} {
		r.expectReport(r.creditor, apitest.FormatReturnMessage(repeat, otherReturn), "nothing was sent")
	}
	require.Empty(t, must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(2), client.Options{})).ReturnedAmount)

	request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: apitest.FormatUETR(1), Amount: "1", Reason: "AC04"}
	requireProblem(t, r.creditor.CheckEqualReturns(t.Context(), request), http.StatusConflict, client.CodeEqualPayment)
	request.Amount = "2"
	require.NoError(t, r.creditor.CheckEqualReturns(t.Context(), request))
	_, err := r.creditor.GetTransfer(t.Context(), r.Nodes[1].Member, request.ID, client.Options{})
	require.True(t, client.IsAbsent(err), err)
}

func TestMessageDoesNotRetryAgainAfterACancellationOfItsRetry(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "10.00", "2000000"), "RJCT: RJCT/AM04")
	retryID := must(r.debtor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).RetryID
	cancellation := must(r.debtor.CancelOperation(t.Context(), client.CancellationRequest{ID: retryID}, client.Options{Wait: true}))
	retryMessage := func(messageID string, createdAt time.Time) string {
		message := strings.NewReplacer("<MsgId>M1", "<MsgId>"+messageID, "2020-01-25T08:00:00Z", createdAt.Format(time.RFC3339)).Replace(formatTransferMessage(1))
		return must(r.debtor.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{RetriesRejected: true}, client.Options{Wait: true})).GroupStatus
	}
	require.Equal(t, "RJCT", retryMessage("M1", cancellation.Time.Add(time.Second)))
	require.Equal(t, "RJCT", retryMessage("M2", cancellation.Time.Add(-time.Minute)))
	require.Equal(t, "ACSC", retryMessage("M3", cancellation.Time.Add(time.Second)))
}

// A node or command of release 0.4.0 finds the return only under that ID, and would pay it again.
func TestFirstReturnWithAPlaceholderHasTheIDOfRelease040(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	sendReturn := func(messageID, returnID string) string {
		status, report := postMessage(r.Nodes[1], "wait=final&allow_equal_payments=true", formatReturnMessage(messageID, returnID))
		require.Equal(t, http.StatusOK, status, report)
		return regexp.MustCompile(`<ClrSysRef>(.*?)<`).FindStringSubmatch(report)[1]
	}
	firstID, secondID := sendReturn("M1", "NOTPROVIDED"), sendReturn("M2", "NOTPROVIDED")
	require.NotEqual(t, firstID, secondID)
	require.Equal(t, firstID, sendReturn("M1", "NOTPROVIDED"))
	require.Equal(t, secondID, sendReturn("M2", "NOTPROVIDED"))
	// Without a RtrId, every release derives the ID from the MsgId, so this message has the ID of release 0.4.0.
	_, conflict := postMessage(r.Nodes[1], "wait=final&allow_equal_payments=true", formatReturnMessage("NOTPROVIDED", ""))
	require.Contains(t, conflict, "it was sent with another memo as "+uuid.MustParse(firstID).String())
	require.Equal(t, "2.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestOnlyAPossibleReleasedCommandIsRefusedTheIDOfARetriedRow(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "10.00", "2000000"), "RJCT: RJCT/AM04")
	must(r.debtor.SubmitMessage(t.Context(), []byte(formatTransferMessage(1)), client.MessageOptions{RetriesRejected: true}, client.Options{Wait: true}))
	for userAgent, expectedStatus := range map[string]int{"curl/8.5.0": http.StatusOK, "Go-http-client/1.1": http.StatusConflict, "": http.StatusConflict} {
		response := sendRequest(r.Nodes[0], http.MethodGet, "/v1/transfers/known?ids="+apitest.FormatUETR(1), "", "User-Agent", userAgent, "Accept-Encoding", "identity")
		require.Equal(t, expectedStatus, response.status, "User-Agent %q: %s", userAgent, response.body)
	}
	path := "/v1/transfers/member-000/" + apitest.FormatUETR(1)
	require.Equal(t, http.StatusOK, sendRequest(r.Nodes[0], http.MethodGet, path, "").status, "the defaults of net/http")
	require.Equal(t, http.StatusConflict, sendRequest(r.Nodes[0], http.MethodGet, path, "", "X-Forwarded-For", "127.0.0.1").status)
}
