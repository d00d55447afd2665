package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// formatReturnOf returns a pacs.004 of 1 USD whose original has the given identifiers.
func formatReturnOf(identifiers string) string {
	return apitest.FormatReturnMessage(`<TxInf><RtrId>R1</RtrId>` + identifiers + `<RtrdIntrBkSttlmAmt Ccy="USD">1</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf></TxInf>`)
}

// formatEditedTransfer returns a pacs.008 of apitest.FormatCreditTransfer(number) after the given replacements.
func formatEditedTransfer(number int, replacements ...string) string {
	return apitest.FormatTransferMessage(strings.NewReplacer(replacements...).Replace(apitest.FormatCreditTransfer(number)))
}

func TestReturnTakesNoEndToEndIDForItsUETR(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	message := formatReturnOf("<OrgnlUETR>" + apitest.FormatUETR(1) + "</OrgnlUETR>")
	r.expectReport(r.debtor, formatEditedTransfer(2, "E2E-2", iso20022.FormatClearingReference(apitest.FormatUETR(1))), "ACSC: ACSC/")
	r.expectReport(r.creditor, message, "no transfer that member-001 can return")
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	require.Equal(t, "1.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestReturnDoesNotTakeAnEarlierPaymentOfAStandingOrder(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	formatOrder := func(number int, date string) string {
		message := formatEditedTransfer(number, fmt.Sprint("E2E-", number), "RENT", "<ChrgBr>", "<IntrBkSttlmDt>"+date+"</IntrBkSttlmDt><ChrgBr>")
		return strings.Replace(message, "<MsgId>", "<MsgId>"+date, 1)
	}
	const order, refusal = "<OrgnlEndToEndId>RENT</OrgnlEndToEndId>", "no transfer that member-001 can return"
	r.expectReport(r.debtor, formatOrder(1, "2020-01-01"), "ACSC: ACSC/")
	for _, identifier := range []string{
		"<OrgnlIntrBkSttlmDt>2020-02-01</OrgnlIntrBkSttlmDt>", "<OrgnlTxRef><IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt></OrgnlTxRef>",
		"<OrgnlTxRef><CdtrAcct><Id><IBAN>SE00123</IBAN></Id></CdtrAcct></OrgnlTxRef>", "<OrgnlTxRef><Cdtr><Pty><Nm>Bo</Nm></Pty></Cdtr></OrgnlTxRef>",
	} {
		r.expectReport(r.creditor, formatReturnOf(order+identifier), refusal)
	}
	r.setPolicy(client.IncomingClosed)
	r.expectReport(r.debtor, formatOrder(2, "2020-02-01"), "RJCT: RJCT/")
	r.expectReport(r.creditor, formatReturnOf(order), "more than one transfer")
	r.expectReport(r.creditor, formatReturnOf(order+"<OrgnlIntrBkSttlmDt>2020-02-01</OrgnlIntrBkSttlmDt>"), "is rejected, expected final")
	r.expectReport(r.creditor, formatReturnOf(order+"<OrgnlIntrBkSttlmDt>2020-01-01</OrgnlIntrBkSttlmDt>"), "ACSC: ACSC/")
}

func TestReturnFindsTheRetryOfARejectedTransaction(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	message := []byte(uetrPattern.ReplaceAllString(formatTransferMessage(1), ""))
	for _, policy := range []string{client.IncomingClosed, client.IncomingAutomatic} {
		r.setPolicy(policy)
		must(r.debtor.SubmitMessage(t.Context(), message, client.MessageOptions{Reference: "17", RetriesRejected: policy == client.IncomingAutomatic}, untilTerminal))
	}
	r.AdvanceTime(0)
	r.expectReport(r.creditor, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"), "ACSC: ACSC/")
}

func TestReturnFindsAnOriginalWithItsDebtorsClearingReference(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "</UETR>", "</UETR><ClrSysRef>001</ClrSysRef>"), "ACSC: ACSC/")
	const identifiers = "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId><OrgnlClrSysRef>001</OrgnlClrSysRef>"
	r.expectReport(r.creditor, formatReturnOf("<OrgnlGrpInf><OrgnlMsgId>M9</OrgnlMsgId></OrgnlGrpInf>"+identifiers), "no transfer that member-001 can return")
	r.expectReport(r.creditor, formatReturnOf(identifiers), "ACSC: ACSC/")
}

func TestMessageDisclosesNoMoreThanItsTokenMayRead(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	createAuthorization := func(node *client.Client) []string {
		return []string{"Authorization", "Bearer " + must(node.CreateToken(t.Context(), client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeSubmit}})).Secret}
	}
	authorization, uetr := createAuthorization(r.creditor), "<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"
	for _, identifiers := range []string{"<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>", "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>" + uetr, "<OrgnlEndToEndId>E2E-2</OrgnlEndToEndId>" + uetr} {
		status, _ := postMessage(r.Nodes[1], "", formatReturnOf(identifiers), authorization...)
		require.Equal(t, http.StatusForbidden, status, identifiers)
	}
	_, body := postMessage(r.Nodes[1], "", formatReturnOf(uetr+`<OrgnlIntrBkSttlmAmt Ccy="USD">0</OrgnlIntrBkSttlmAmt>`), authorization...)
	const amountPattern = `(^|[^:])10\.00` // A time such as 12:00:10.003 is no amount.
	require.NotRegexp(t, amountPattern, body)
	_, body = postMessage(r.Nodes[1], "wait=final", formatReturnOf(uetr), authorization...)
	require.Contains(t, body, "<TxSts>ACSC")
	status, body := postMessage(r.Nodes[0], "", formatEditedTransfer(1, "10.00", "1"), createAuthorization(r.debtor)...)
	require.Equal(t, http.StatusConflict, status)
	require.NotRegexp(t, amountPattern, body)
}

func TestReturnFindsItsOriginalAmongManyWithItsEndToEndID(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	transfers := make([]client.TransferRequest, 150)
	for index := range transfers {
		transfers[index] = newRemittance()
		transfers[index].Memo, transfers[index].Payment = "", newPaymentDetails()
		transfers[index].Payment.EndToEndID = "E2E-1"
	}
	must(r.other.SubmitTransfers(t.Context(), transfers, untilTerminal))
	r.AdvanceTime(0)
	r.expectReport(r.creditor, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"), "more than one transfer")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId></OrgnlGrpInf><OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"), "ACSC: ACSC/")
}

func TestReturnWithoutAnIDNeedsEachStatedAccountAndAmount(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "<ChrgBr>", `<InstdAmt Ccy="SEK">95</InstdAmt><ChrgBr>`), "ACSC: ACSC/")
	formatReturn := func(reference string) string {
		return formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId><OrgnlTxRef>" + reference + "</OrgnlTxRef>")
	}
	formatAccount := func(name, id string) string {
		return fmt.Sprintf("<%[1]s><Id><Othr><Id>%s</Id></Othr></Id></%[1]s>", name, id)
	}
	for _, reference := range []string{
		formatAccount("CdtrAcct", "99999"), formatAccount("DbtrAcct", "99999"), formatAccount("CdtrAgtAcct", "savings"), formatAccount("DbtrAgtAcct", "savings"),
		`<Amt><InstdAmt Ccy="SEK">96</InstdAmt></Amt>`,
	} {
		r.expectReport(r.creditor, formatReturn(reference), "no transfer that member-001 can return")
	}
	r.expectReport(r.creditor, formatReturn(`<Amt><InstdAmt Ccy="SEK">95.00</InstdAmt></Amt>`+
		formatAccount("CdtrAgtAcct", "usd")+formatAccount("CdtrAcct", "se4550000000058398257466")), "ACSC: ACSC/")
}

func TestReturnByIDNeedsNoHistoryBeforeItsOriginal(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	creditor := ledger.Nodes[1]
	ledger.StopNode(creditor)
	must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), newTransfer("5"), client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.StartFromSnapshot(creditor)
	ledger.StartFinalizing()
	r := remittances{Ledger: ledger, t: t}
	r.expectReport(ledger.Nodes[0].Client, formatTransferMessage(1), "ACSC: ACSC/")
	require.NotEmpty(t, must(creditor.Client.GetStatus(t.Context())).History.MemberGaps)
	r.expectReport(creditor.Client, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR><OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>"+
		apitest.DebtorBIC+"</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef>"), "ACSC: ACSC/")
}
