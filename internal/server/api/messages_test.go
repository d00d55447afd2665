package api_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math/big"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022/schematest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var indentationPattern = regexp.MustCompile(`>\s+<`)

func newMessageLedger(t *testing.T) remittances {
	return startMessageLedger(t, (*apitest.Ledger).StartFinalizing)
}

// newLinkedMessageLedger has a ledger time that advances while a return or recall waits for a later search.
func newLinkedMessageLedger(t *testing.T) remittances {
	return startMessageLedger(t, (*apitest.Ledger).StartFinalizingEverySlot)
}

func startMessageLedger(t *testing.T, startFinalizing func(*apitest.Ledger)) remittances {
	ledger := apitest.NewMessageLedger(t, 3)
	startFinalizing(ledger)
	return remittances{ledger, t, ledger.Nodes[0].Client, ledger.Nodes[1].Client, ledger.Nodes[2].Client}
}

func formatTransferMessage(transactionCount int) string {
	transactions := make([]string, transactionCount)
	for index := range transactions {
		transactions[index] = apitest.FormatCreditTransfer(index + 1)
	}
	return apitest.FormatTransferMessage(transactions...)
}

// assertContains ignores the indentation of XML.
func assertContains(t *testing.T, actual string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(indentationPattern.ReplaceAllString(actual, "><"), expected) {
			t.Errorf("expected %q in %.3000s", expected, actual)
		}
	}
}

// expectReport submits message, and requires expected in the error or in the statuses and reasons of the report.
func (r remittances) expectReport(node *client.Client, message, expected string) client.MessageReport {
	r.t.Helper()
	report, err := node.SubmitMessage(r.t.Context(), []byte(message), client.MessageOptions{}, client.Options{Wait: true, SkipDecisions: true})
	r.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	if err != nil {
		assertContains(r.t, err.Error(), expected)
		return report
	}
	summary := report.GroupStatus + ":"
	for _, reason := range report.GroupReasons {
		summary += " " + reason.Code
	}
	for _, transaction := range report.Transactions {
		summary += " " + transaction.Status + "/" + transaction.Reason.Code + transaction.Reason.Proprietary
	}
	assertContains(r.t, summary, expected)
	schematest.AssertValid(r.t, "pacs.002.001.10", report.XML)
	return report
}

// reconcileStatement requires that the entries lead from the opening to the closing balance, and returns one line per entry.
func (r remittances) reconcileStatement(member int, from time.Time, expectedBalance string) (lines []string) {
	r.t.Helper()
	var document bytes.Buffer
	r.checkError(r.Nodes[member].Client.WriteStatementMessage(r.t.Context(), &document, client.StatementQuery{Member: r.Nodes[member].Member, Account: "usd", From: from}))
	schematest.AssertValid(r.t, "camt.053.001.08", document.Bytes())
	var statement struct {
		Balances []*big.Rat `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
		Entries  []struct {
			Amount     *big.Rat `xml:"Amt"`
			Direction  string   `xml:"CdtDbtInd"`
			Reversal   string   `xml:"RvslInd"`
			Code       string   `xml:"BkTxCd>Prtry>Cd"`
			EndToEndID string   `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
			Reason     string   `xml:"NtryDtls>TxDtls>RtrInf>Rsn>Cd"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	r.checkError(xml.Unmarshal(document.Bytes(), &statement))
	sum := statement.Balances[0]
	for _, entry := range statement.Entries {
		if entry.Direction == "DBIT" {
			entry.Amount.Neg(entry.Amount)
		}
		sum.Add(sum, entry.Amount)
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(entry.Code, entry.Amount.FloatString(2), entry.EndToEndID, entry.Reason, entry.Reversal)), " "))
	}
	assertEqual(r.t, "computed balance", expectedBalance, sum.FloatString(2))
	assertEqual(r.t, "closing balance", expectedBalance, statement.Balances[1].FloatString(2))
	return lines
}

func TestMessagesLeadToStatementsThatReconcile(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.reconcileStatement(0, time.Time{}, "1000000.00")
	r.setPolicy(client.IncomingRequireAcceptance)
	transfers, recall := formatTransferMessage(3), apitest.FormatRecallMessage(1)
	partialReturn := apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4.00"))
	for definition, message := range map[string]string{"pacs.008.001.08": transfers, "pacs.004.001.10": partialReturn, "camt.056.001.08": recall} {
		schematest.AssertValid(t, definition, []byte(message))
	}
	r.expectReport(r.debtor, transfers, "PDNG: PDNG/RESERVED PDNG/RESERVED PDNG/RESERVED")
	r.expectReport(r.creditor, partialReturn, "is reserved, expected final")
	assertContains(t, string(must(r.creditor.GetTransferMessage(t.Context(), apitest.DebtorBIC, apitest.FormatUETR(1)))), formatTransferMessage(1))
	r.expectState(client.StatusFinal, "")(r.acceptTransfer(apitest.FormatUETR(1)))
	refusal := r.expectState(client.StatusFinal, "AC04")(r.refuseTransfer(apitest.FormatUETR(2), "AC04"))
	r.expectReport(r.debtor, transfers, "PDNG: ACSC/ RJCT/AC04 PDNG/RESERVED")
	_, err := r.creditor.GetTransferMessage(t.Context(), remitter, apitest.FormatUETR(2))
	assertCode(t, client.CodeNotFinal, err)
	_, err = r.other.GetTransferMessage(t.Context(), remitter, apitest.FormatUETR(1))
	assertContains(t, fmt.Sprint(err), "cannot decrypt")

	for _, messageID := range []string{"M1", "M2"} {
		r.expectReport(r.debtor, recall, "RCVD: RCVD/NARR")
		r.expectReport(r.creditor, strings.Replace(partialReturn, "M1", messageID, 1), "ACSC: ACSC/")
	}
	r.expectReport(r.creditor, strings.Replace(partialReturn, ">4.00<", ">5<", 1), "it was sent with another amount")
	r.expectReport(r.creditor, apitest.FormatReturnMessage(apitest.FormatReturn("R2", 1, "6.01")), "RJCT: RJCT/")

	assertEqual(t, "debtor's entries", "reservation -10.00 E2E-1, reservation -10.00 E2E-2, reservation -10.00 E2E-3, refusal 10.00 E2E-2 AC04 true, return 4.00 E2E-1 AM09",
		strings.Join(r.reconcileStatement(0, time.Time{}, "999984.00"), ", "))
	assertEqual(t, "creditor's entries", "acceptance 10.00 E2E-1, return -4.00 E2E-1 AM09", strings.Join(r.reconcileStatement(1, time.Time{}, "1000006.00"), ", "))
	assertEqual(t, "entries from the refusal on", 2, len(r.reconcileStatement(0, refusal.Time, "999984.00")))
}

func TestMessageThatCannotBeHonoredSendsNothing(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	const agent = "<FinInstnId><BICFI>DEUTDEFF</BICFI></FinInstnId>"
	transfer, recall := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(2), apitest.FormatCreditTransfer(3)), apitest.FormatRecallMessage(1)
	partialReturn := apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4.00"))
	for _, test := range []struct {
		node                                *client.Client
		message, old, replacement, expected string
	}{
		{r.debtor, transfer, "CLRG", "COVE", "RJCT: AG03"},
		{r.debtor, transfer, "<Document", "creditor,amount", "the body is not XML"},
		{r.debtor, transfer, "</Document>", "", "unexpected EOF"},
		{r.debtor, transfer, apitest.DebtorBIC, "DEUTDEFF", "transaction 1: the debtor agent"},
		{r.debtor, transfer, "<UETR>" + apitest.FormatUETR(2) + "</UETR>", "", "needs a ?reference"},
		{r.debtor, partialReturn, "", "", "no transfer that member-000 can return"},
		{r.creditor, partialReturn, "E2E-1", "E2E-2", "no transfer that member-001 can return"},
		{r.creditor, partialReturn, ">10<", ">11<", "OrgnlIntrBkSttlmAmt"},
		{r.creditor, partialReturn, `"USD">4`, `"EUR">4`, "RJCT: AM03"},
		{r.creditor, partialReturn, "<NbOfTxs>1", "<NbOfTxs>2", "RJCT: AM18"},
		{r.creditor, partialReturn, "CLRG", "INDA", "RJCT: AG03"},
		{r.creditor, partialReturn, "<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>", "RJCT: CH17"},
		{r.creditor, partialReturn, "<Rsn><Cd>AM09</Cd></Rsn>", "", "RJCT: CH21"},
		{r.creditor, partialReturn, "<RtrRsnInf>", "<RtrChain><IntrmyAgt1>" + agent + "</IntrmyAgt1></RtrChain><RtrRsnInf>", "RJCT: CH17"},
		{r.creditor, partialReturn, "<RtrRsnInf>", "<InstdAgt>" + agent + "</InstdAgt><RtrRsnInf>", "TxInf/InstdAgt"},
		{r.creditor, partialReturn, "<RtrRsnInf>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><RtrRsnInf>", "?ignore_settlement_date=true"},
		{r.creditor, recall, "", "", "no transfer that member-001 can recall"},
		{r.debtor, recall, apitest.CreditorBIC, "DEUTDEFF", "Assgnmt/Assgne"},
		{r.debtor, recall, "<TxInf>", "<OrgnlGrpInfAndCxl><GrpCxl>true</GrpCxl></OrgnlGrpInfAndCxl><TxInf>", "RJCT: CH17"},
		{r.debtor, recall, "</Undrlyg>", "</Undrlyg><Undrlyg><OrgnlGrpInfAndCxl/></Undrlyg>", "Undrlyg has no TxInf"},
	} {
		r.expectReport(test.node, strings.Replace(test.message, test.old, test.replacement, 1), test.expected)
	}
	for _, entry := range must(r.debtor.ReadLedger(t.Context(), client.LedgerQuery{From: 1})).Entries {
		assertEqual(t, "type of a later entry", "note", entry.Type)
	}
}

func TestReturnOfAUETRThatTwoDebtorsUsedNeedsTheDebtor(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	imitation := newRemittance()
	imitation.ID, imitation.Amount, imitation.Memo, imitation.Payment = apitest.FormatUETR(1), "10", "", newPaymentDetails()
	r.expectState(client.StatusFinal, "")(r.other.SubmitTransfer(t.Context(), imitation, untilTerminal))
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	message := apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4.00"))
	r.expectReport(r.creditor, message, "more than one transfer")
	r.expectReport(r.creditor, strings.Replace(message, "</TxInf>", "<OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef></TxInf>", 1), "ACSC: ACSC/")
	r.assertBalance(remitter, "999994.00", "0.00")
}

func TestMessageStatusSaysWhetherTheNodeContinues(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 1)
	node, message := ledger.Nodes[0], formatTransferMessage(2)
	node.SetState(client.NodeStalled)
	assertEqual(t, "stalled", http.StatusServiceUnavailable, sendRequest(node, "POST", "/v1/iso20022", message).status)
	node.SetState(client.NodeReady)
	assertEqual(t, "oversized", http.StatusRequestEntityTooLarge,
		sendRequest(node, "POST", "/v1/iso20022", message+strings.Repeat(" ", client.MaxMessageSizeBytes), "Expect", "100-continue").status)
	for _, query := range []string{"", "?wait=final&timeout=10ms"} {
		assertEqual(t, "pending", http.StatusAccepted, sendRequest(node, "POST", "/v1/iso20022"+query, message).status)
	}
	ledger.StartFinalizing()
	assertEqual(t, "final", http.StatusOK, sendRequest(node, "POST", "/v1/iso20022?wait=final", message).status)
}

// A client takes a 503 to another node of the member, which does not know the pending equal payment.
func TestThrottledMessageThatStoredNothingKeepsItsStatus(t *testing.T) {
	node := apitest.NewMessageLedger(t, 1).Nodes[0]
	equalTransaction := strings.Replace(apitest.FormatCreditTransfer(1), apitest.FormatUETR(1), apitest.FormatUETR(9), 1)
	postTransactions := func(transactions ...string) int {
		return sendRequest(node, "POST", "/v1/iso20022", strings.Replace(apitest.FormatTransferMessage(transactions...), "<MsgId>M1", "<MsgId>M2", 1)).status
	}
	assertEqual(t, "first", http.StatusAccepted, sendRequest(node, "POST", "/v1/iso20022", formatTransferMessage(1)).status)
	assertEqual(t, "nothing stored", http.StatusTooManyRequests, postTransactions(equalTransaction))
	transactions := []string{apitest.FormatCreditTransfer(2), equalTransaction}
	assertEqual(t, "second row", http.StatusTooManyRequests, postTransactions(transactions...))
	// A concurrent export could not tell a first row that is paid alone from a separate payment.
	assertEqual(t, "first row", http.StatusNotFound, sendRequest(node, "GET", "/v1/transfers/member-000/"+apitest.FormatUETR(2), "").status)
	assertEqual(t, "first row alone", http.StatusAccepted, postTransactions(transactions[0]))
	assertEqual(t, "after a repeat", http.StatusTooManyRequests, postTransactions(transactions...))
}

func TestStatementMessageHasEveryStep(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	transfers := make([]client.TransferRequest, 450)
	for index := range transfers {
		transfers[index] = newRemittance()
	}
	transfers[0].Memo = "<a>\x01" + strings.Repeat("ö", 300)
	transfers[1].Memo = `{"format_version":2,"message":"pacs.008","payment":{"PmtId":{"EndToEndId":"1"},"Dbtr":{"Nm":"A","PstlAdr":{"Ctry":"Sweden"}},"Purp":{"Other":"x"}}}`
	transfers[2].ID, transfers[3].Creditor = must(uuid.NewV7()).String(), remitter
	must(r.debtor.SubmitTransfers(t.Context(), transfers, untilTerminal))
	assertEqual(t, "entry count", 451, len(r.reconcileStatement(0, time.Time{}, "955100.00")))
	for _, transfer := range transfers[:4] {
		schematest.AssertValid(t, "pacs.008.001.08", must(r.debtor.GetTransferMessage(t.Context(), remitter, transfer.ID)))
	}
}

func TestTransferMessageNeverContradictsTheLedger(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	memo := must(must(must(iso20022.Parse([]byte(formatTransferMessage(1)))).GetPayment(0)).EncodeMemo())
	for _, test := range []struct{ old, replacement, expected string }{
		{`"10.00"`, `"1000.00"`, "but the transfer moved 10.00 USD"},
		{`"@Ccy":"USD"`, `"@{urn:x}Ccy":"USD","@Ccy":"KWD"`, "but the transfer moved 10.00 USD"},
		{apitest.FormatUETR(1), apitest.FormatUETR(2), "PmtId/UETR"},
		{`"Cdtr":`, `"CdtrAgtAcct":{"Id":{"Othr":{"Id":"eur"}}},"Cdtr":`, "CdtrAgtAcct"},
		{"", "", "</ChrgBr><InstgAgt><FinInstnId><Nm>member-002</Nm></FinInstnId></InstgAgt><Dbtr>"},
	} {
		transfer := newRemittance()
		transfer.Amount, transfer.Memo = "10", strings.Replace(strings.Replace(memo, test.old, test.replacement, 1), apitest.FormatUETR(1), transfer.ID, 1)
		r.expectState(client.StatusFinal, "")(r.other.SubmitTransfer(t.Context(), transfer, untilTerminal))
		message, err := r.creditor.GetTransferMessage(t.Context(), "member-002", transfer.ID)
		assertContains(t, fmt.Sprint(string(message), err), test.expected)
	}
}

func TestExpiredReturnIsPaidOnlyByARetry(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	message := apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4.00"))
	submitReturn := func(options client.MessageOptions) string {
		return must(r.creditor.SubmitMessage(t.Context(), []byte(message), options, untilTerminal)).GroupStatus
	}
	r.AdvanceTime(8 * time.Second)
	assertEqual(t, "status after the expiry", "RJCT", submitReturn(client.MessageOptions{ExpiresAt: time.Now().Add(5 * time.Second)}))
	r.expectReport(r.creditor, message, "RJCT: RJCT/AB03")
	for range 2 {
		assertEqual(t, "status after a retry", "ACSC", submitReturn(client.MessageOptions{RetriesRejected: true}))
	}
	r.AdvanceTime(0)
	r.assertBalance(remitter, "999994.00", "0.00")
}
