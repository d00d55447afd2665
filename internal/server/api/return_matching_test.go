package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnMayStateWhatAFormat1MemoHasNotRecorded(t *testing.T) {
	t.Parallel()
	r, transfer := newLinkedMessageLedger(t), newTransfer("10.00")
	transfer.Memo = `{"format_version":1,"message":"pacs.008.001.08","message_id":"M0","file_sha256":"00","payment":{"end_to_end_id":"RENT","debtor_name":"Ada Be","is_truncated":true}}`
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), transfer, untilTerminal))
	for index, test := range []struct{ identifier, details, expected string }{
		{"", `<Amt><InstdAmt Ccy="EUR">90</InstdAmt></Amt>`, "ACSC"},
		{"", "<Dbtr><Pty><Nm>Ada Berg</Nm></Pty></Dbtr>", "ACSC"},
		{"<OrgnlClrSysRef>17</OrgnlClrSysRef>", "", "ACSC"},
		{"", "<Dbtr><Pty><Nm>Ada Lund</Nm></Pty></Dbtr>", "NOOR"},
		{"<OrgnlClrSysRef>" + strings.Repeat("a", 32) + "</OrgnlClrSysRef>", "", "NOOR"},
	} {
		message := formatReturnOf("<OrgnlEndToEndId>RENT</OrgnlEndToEndId>" + test.identifier)
		if test.details != "" {
			message = strings.Replace(message, "</TxInf>", "<OrgnlTxRef>"+test.details+"</OrgnlTxRef></TxInf>", 1)
		}
		r.expectReport(r.creditor, strings.Replace(message, "<RtrId>R1", fmt.Sprint("<RtrId>R", index), 1), test.expected)
	}
}

func TestLostMemoKeyDoesNotBlockTheReturnOfALaterDate(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	members[1].Keys.Memo = slices.Concat(protocoltest.NewMember(99).Keys.Memo, members[1].Keys.Memo)
	ledger := apitest.NewLedgerFrom(t, 2, fixture)
	r := remittances{Ledger: ledger, t: t, debtor: ledger.Nodes[0].Client, creditor: ledger.Nodes[1].Client}
	ledger.StartFinalizingEverySlot()
	for number, expected := range []string{"lacks a memo key", "ACSC: ACSC/"} {
		ledger.AdvanceTime(time.Duration(number) * 72 * time.Hour)
		minTime := ledger.GetTime()
		require.Eventually(t, func() bool { return must(r.debtor.GetNetwork(t.Context())).Reference.Time.After(minTime) }, time.Minute, time.Millisecond)
		r.expectReport(r.debtor, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(number)), "ACSC: ACSC/")
		paid := must(r.debtor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(number), client.Options{}))
		reference := fmt.Sprintf("<OrgnlEndToEndId>E2E-%d</OrgnlEndToEndId>", number)
		r.expectReport(r.creditor, formatReturnOf(reference), "lacks a memo key")
		r.expectReport(r.creditor, formatReturnOf(reference+"<OrgnlIntrBkSttlmDt>"+paid.Time.Format(time.DateOnly)+"</OrgnlIntrBkSttlmDt>"), expected)
	}
}

func TestGroupIsNotRejectedIfAnUncheckedTransactionEqualsAPayment(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	var transactions []string
	for number := range 200 {
		transactions = append(transactions, apitest.FormatCreditTransfer(number))
	}
	defective := strings.Replace(apitest.FormatTransferMessage(transactions...), "CLRG", "INDA", 1)
	r.expectReport(r.debtor, defective, "RJCT:")
	paid := strings.Replace(transactions[199], "<UETR>"+apitest.FormatUETR(199)+"</UETR>", "", 1)
	must(r.debtor.SubmitMessage(t.Context(), []byte(apitest.FormatTransferMessage(paid)), client.MessageOptions{Reference: "january"}, untilTerminal))
	report, _ := r.debtor.SubmitMessage(t.Context(), []byte(defective), client.MessageOptions{}, client.Options{})
	if report.GroupStatus == "RJCT" {
		t.Error("the group status is RJCT, although its last transaction is paid")
	}
}
