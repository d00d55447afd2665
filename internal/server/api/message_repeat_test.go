package api_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var uetrPattern = regexp.MustCompile(`<UETR>[^<]*</UETR>`)

// postMessage returns the status and the body of the response to message.
func postMessage(node *apitest.Node, query, message string, headers ...string) (int, string) {
	response := sendRequest(node, "POST", "/v1/iso20022?"+query, message, headers...)
	return response.status, string(response.body)
}

func TestGroupIsRejectedOnlyIfEveryIDIsKnownToBeUnused(t *testing.T) {
	r := newMessageLedger(t)
	node, damaged := r.Nodes[0], strings.Replace(formatTransferMessage(1), "<NbOfTxs>1", "<NbOfTxs>2", 1)
	status, _ := postMessage(node, "", uetrPattern.ReplaceAllString(damaged, ""))
	require.Equal(t, http.StatusUnprocessableEntity, status, "without a reference")
	node.SetState(client.NodeStalled)
	status, _ = postMessage(node, "", damaged)
	require.Equal(t, http.StatusUnprocessableEntity, status, "at a stalled node")
	node.SetState(client.NodeReady)
	r.expectReport(r.debtor, damaged, "RJCT: AM18")
}

func TestStalledNodeReportsNoRejectionThatARetryMayHaveFollowed(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	r.setPolicy(client.IncomingClosed)
	message := uetrPattern.ReplaceAllString(formatTransferMessage(1), "")
	_, report := postMessage(r.Nodes[0], "reference=17&wait=final", message)
	require.Contains(t, report, "<TxSts>RJCT")
	r.Nodes[0].SetState(client.NodeStalled)
	status, _ := postMessage(r.Nodes[0], "reference=17", message)
	require.Equal(t, http.StatusServiceUnavailable, status)
}

func TestRepeatOfARetryMakesNoFurtherAttempt(t *testing.T) {
	t.Parallel()
	for name, message := range map[string]string{
		"closed account": uetrPattern.ReplaceAllString(formatTransferMessage(1), ""), "lack of funds": strings.Replace(formatTransferMessage(1), "10.00", "2000000", 1),
	} {
		t.Run(name, func(t *testing.T) {
			r := newMessageLedger(t)
			if name == "closed account" {
				r.setPolicy(client.IncomingClosed)
			}
			for _, request := range []struct {
				query, messageID string
				attemptCount     int
			}{{"", "M1", 1}, {"&retry_rejected=true", "M1", 2}, {"&retry_rejected=true", "M1", 2}, {"&retry_rejected=true", "M2", 3}, {"&retry_rejected=true", "M2", 3}} {
				_, report := postMessage(r.Nodes[0], "reference=17&wait=final"+request.query, strings.Replace(message, "M1", request.messageID, 1))
				require.Contains(t, report, "<TxSts>RJCT")
				entries := must(r.debtor.ReadLedger(t.Context(), client.LedgerQuery{})).Entries
				require.Len(t, slices.DeleteFunc(entries, func(entry client.Entry) bool { return entry.Type != "transfer" }), request.attemptCount, "%+v", request)
			}
		})
	}
}

func TestPassedDeadlineRefusesOnlyItsUnsentTransaction(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	late := strings.Replace(apitest.FormatCreditTransfer(2), "<ChrgBr>", "<IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>10:00:00Z</RjctTm></SttlmTmReq><ChrgBr>", 1)
	r.expectReport(r.debtor, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), late, apitest.FormatCreditTransfer(3)), ": ACSC/ PDNG/TM01 ACSC/")
	// RJCT would be false, since a later deadline pays the transaction without retry_rejected.
	postponed := strings.Replace(late, "2020-01-01", time.Now().AddDate(0, 0, 2).Format(time.DateOnly), 1)
	_, report := postMessage(r.Nodes[0], "wait=final&ignore_settlement_date=true", apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), postponed))
	require.Contains(t, report, "<GrpSts>ACSC")
}

func TestUnknownTimeZoneRefusesOnlyUnsentTransactions(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	formatMessage := func(offset string, transactions ...string) string {
		return strings.Replace(apitest.FormatTransferMessage(transactions...), "Z</CreDtTm>", offset+"</CreDtTm><XpryDtTm>2999-01-01T00:00:00</XpryDtTm>", 1)
	}
	first := apitest.FormatCreditTransfer(1)
	r.expectReport(r.debtor, formatMessage("+01:00", first), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatMessage("Z", first), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatMessage("Z", first, apitest.FormatCreditTransfer(2)), ": ACSC/ PDNG/DT01")
	r.assertBalance(remitter, "999990.00", "0.00")
}

func TestNodeDoesNotGuessTheTimeZoneOfADeadline(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	formatMessage := func(offset string, deadline time.Time) string {
		return strings.Replace(formatTransferMessage(1), "08:00:00Z</CreDtTm>", "08:00:00"+offset+"</CreDtTm><XpryDtTm>"+deadline.Format("2006-01-02T15:04:05")+"</XpryDtTm>", 1)
	}
	east, west := time.Now().In(time.FixedZone("", 14*3600)), time.Now().In(time.FixedZone("", -12*3600))
	r.expectReport(r.debtor, formatMessage("+14:00", east.Add(-time.Minute)), "has passed (TM01)")
	r.expectReport(r.debtor, formatMessage("Z", east.Add(-time.Minute)), "unknown time zone")
	r.expectReport(r.debtor, formatMessage("", east.Add(-time.Minute)), "unknown time zone")
	r.expectReport(r.debtor, formatMessage("-12:00", west.Add(10*time.Minute)), "ACSC: ACSC/")
}

func TestReferenceWithPaidDerivedIDsServesNoOtherMessage(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	for _, request := range []struct {
		message        string
		expectedStatus int
	}{
		{uetrPattern.ReplaceAllString(formatTransferMessage(2), ""), http.StatusOK},
		{apitest.FormatTransferMessage(apitest.FormatCreditTransfer(2)), http.StatusUnprocessableEntity},
		{apitest.FormatTransferMessage(apitest.FormatCreditTransfer(3)), http.StatusUnprocessableEntity},
	} {
		status, body := postMessage(r.Nodes[0], "reference=17&wait=final", request.message)
		require.Equal(t, request.expectedStatus, status, body)
	}
	r.assertBalance(remitter, "999980.00", "0.00")
}

func TestRepeatOnAnotherDayHasTheTimesOfTheFirstRequest(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	// The message was created in 2020.
	r.expectReport(r.debtor, formatEditedTransfer(1, "<ChrgBr>", "<SttlmTmReq><RjctTm>23:59:59Z</RjctTm></SttlmTmReq><ChrgBr>"), "2020-01-25T23:59:59Z, has passed")
	future := formatEditedTransfer(2, "<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>")
	for _, query := range []string{"wait=final&ignore_settlement_date=true", ""} {
		_, report := postMessage(r.Nodes[0], query, future)
		require.Contains(t, report, "<TxSts>ACSC")
	}
}
