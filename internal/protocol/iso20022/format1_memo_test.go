package iso20022

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022/schematest"
)

func newFormat1Transfer(details string) *Transfer {
	return &Transfer{
		Money: Money{"10.00", "USD"}, ID: "8a562c67-ca16-48ba-b074-65581be6f011", DebitAccount: "usd", CreditAccount: "usd",
		Debtor: Agent{Name: "member-000"}, Creditor: Agent{Name: "member-001"}, Time: time.Date(2030, 1, 25, 8, 0, 0, 0, time.UTC),
		Memo: `{"format_version":1,"message":"pacs.008.001.08","message_id":"M1","file_sha256":"00","payment":{` + details + `}}`,
	}
}

func TestFormat1MemoKeepsItsFieldsInMessagesAndStatements(t *testing.T) {
	transfer := newFormat1Transfer(`"end_to_end_id":"E1","instruction_id":"I1","transaction_id":"T1","settlement_date":"2030-01-24","purpose":"SALA",` +
		`"debtor_name":"Ada","debtor_account":"17","debtor_address":"Lund, SE","creditor_name":"Bo","creditor_account":"SE4550000000058398257466",` +
		`"creditor_address":"Oslo","remittance":"Salary\nJanuary","is_truncated":true`)
	payment, entry := transfer.BuildPayment(), (&StatementEntry{ID: transfer.ID, Memo: transfer.Memo}).buildDetails()
	require.Equal(t, "M1", payment.GroupHeader.GetText("MsgId"))
	require.Equal(t, "2030-01-24", payment.Transaction.GetText("IntrBkSttlmDt"))
	for _, test := range []struct{ messagePath, entryPath, expected string }{
		{"PmtId/EndToEndId", "Refs/EndToEndId", "E1"}, {"PmtId/InstrId", "Refs/InstrId", "I1"}, {"PmtId/TxId", "Refs/TxId", "T1"},
		{"PmtId/UETR", "Refs/UETR", transfer.ID}, {"Purp/Cd", "Purp/Cd", "SALA"}, {"RmtInf/Ustrd", "RmtInf/Ustrd", "Salary"},
		{"Dbtr/Nm", "RltdPties/Dbtr/Pty/Nm", "Ada"}, {"Dbtr/PstlAdr/AdrLine", "RltdPties/Dbtr/Pty/PstlAdr/AdrLine", "Lund, SE"},
		{"Cdtr/Nm", "RltdPties/Cdtr/Pty/Nm", "Bo"}, {"Cdtr/PstlAdr/AdrLine", "RltdPties/Cdtr/Pty/PstlAdr/AdrLine", "Oslo"},
		{"DbtrAcct/Id/Othr/Id", "RltdPties/DbtrAcct/Id/Othr/Id", "17"}, {"CdtrAcct/Id/IBAN", "RltdPties/CdtrAcct/Id/IBAN", "SE4550000000058398257466"},
	} {
		require.Equal(t, test.expected, payment.Transaction.GetText(test.messagePath), test.messagePath)
		require.Equal(t, test.expected, entry.GetText("TxDtls/"+test.entryPath), test.entryPath)
	}
	assertValidTransfer(t, payment)
}

func TestFormat1MemoWithInvalidFieldsGivesAValidMessage(t *testing.T) {
	text := strings.Repeat("x", 600)
	payment := newFormat1Transfer(`"end_to_end_id":"E1","settlement_date":"today","purpose":"Salary","debtor_name":"` + text +
		`","creditor_account":"` + text + `","remittance":"\n` + text + `"`).BuildPayment()
	require.Equal(t, "2030-01-25", payment.Transaction.GetText("IntrBkSttlmDt"))
	require.Equal(t, "Salary", payment.Transaction.GetText("Purp/Prtry"))
	require.Equal(t, &Element{Name: "Dbtr"}, payment.Transaction.FindChild("Dbtr"))
	assertValidTransfer(t, payment)
}

func TestMalformedFormat1MemoIsText(t *testing.T) {
	for _, details := range []string{"", `"end_to_end_id":"E1","other":1`, `"end_to_end_id":"\u0000"`} {
		require.Equal(t, NotProvided, newFormat1Transfer(details).BuildPayment().Transaction.GetText("PmtId/EndToEndId"), details)
	}
}

func assertValidTransfer(t *testing.T, payment *Payment) {
	var document strings.Builder
	require.NoError(t, payment.WriteXML(&document))
	schematest.AssertValid(t, transferDefinition, []byte(document.String()))
}
