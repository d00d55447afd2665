package clientcommands_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func formatReturnWith(identifiers string) string {
	return apitest.FormatReturnMessage(`<TxInf><RtrId>R1</RtrId>` + identifiers + `<RtrdIntrBkSttlmAmt Ccy="USD">4</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>`)
}

// payStandingOrder pays the transfer with number under the EndToEndId E2E-1, and selects the creditor's node.
func payStandingOrder(t *testing.T, ledger *apitest.Ledger, number int, date string) {
	selectNode(t, ledger.Nodes[0])
	transaction := strings.NewReplacer("E2E-2", "E2E-1", "<ChrgBr>", "<IntrBkSttlmDt>"+date+"</IntrBkSttlmDt><ChrgBr>").Replace(apitest.FormatCreditTransfer(number))
	message := strings.Replace(apitest.FormatTransferMessage(transaction), "<MsgId>", "<MsgId>"+date, 1)
	expectOutput(t, "transfer --file "+writeFile(t, "order.xml", []byte(message)), "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	selectNode(t, ledger.Nodes[1])
}

// returnFirstTransfer sends message as a release does that matches it to the transfer with number 1.
func returnFirstTransfer(t *testing.T, ledger *apitest.Ledger, message string) {
	id := runFile(t, newFileCommand(t, formatReturnWith("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"))+" --dry-run")[0].ID
	parsed, err := iso20022.Parse([]byte(message))
	require.NoError(t, err)
	payment, err := parsed.GetPayment(0)
	require.NoError(t, err)
	memo, err := payment.EncodeMemo()
	require.NoError(t, err)
	request := client.ReturnRequest{ID: id, OriginalDebtor: "member-000", OriginalID: apitest.FormatUETR(1), Amount: "4", Reason: "AC04", Memo: memo}
	_, err = ledger.Nodes[1].Client.ReturnTransfer(t.Context(), request, client.Options{Wait: true})
	require.NoError(t, err)
}

func TestRepeatedReturnKeepsTheOriginalOfItsEarlierAttempt(t *testing.T) {
	t.Parallel()
	const order = "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"
	for name, identifiers := range map[string]string{
		"it now matches the later transfer": order + "<OrgnlIntrBkSttlmDt>2020-02-01</OrgnlIntrBkSttlmDt>",
		"it now matches both":               order,
		"it now matches neither":            order + "<OrgnlTxRef><DbtrAcct><Id><IBAN>SE00123</IBAN></Id></DbtrAcct></OrgnlTxRef>",
		"its UETR no longer matches":        "<OrgnlUETR>" + apitest.FormatUETR(1) + "</OrgnlUETR><OrgnlIntrBkSttlmDt>2020-02-01</OrgnlIntrBkSttlmDt>",
	} {
		t.Run(name, func(t *testing.T) {
			ledger := apitest.NewMessageLedger(t, 2)
			ledger.StartFinalizingEverySlot()
			message := formatReturnWith(identifiers)
			payStandingOrder(t, ledger, 1, "2020-01-01")
			returnFirstTransfer(t, ledger, message)
			payStandingOrder(t, ledger, 2, "2020-02-01")

			expectOutput(t, newFileCommand(t, message), "(already sent)")
			report, err := ledger.Nodes[1].Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{}, client.Options{Wait: true})
			require.NoError(t, err)
			require.Equal(t, "ACSC", report.GroupStatus)
			restamped := regexp.MustCompile("<CreDtTm>[^<]+").ReplaceAllString(message, "<CreDtTm>2021-03-04T05:06:07Z")
			expectError(t, newFileCommand(t, restamped), "another message that may equal it was sent")
			expectError(t, newFileCommand(t, strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1)), "another message that may equal it was sent")
			expectOutput(t, "account usd", "Balance: 1000016.00 USD")

			// Another return may use the RtrId for the later transfer.
			expectOutput(t, newFileCommand(t, formatReturnWith(order+"<OrgnlTxRef><IntrBkSttlmDt>2020-02-01</IntrBkSttlmDt></OrgnlTxRef>")), "final")
			expectOutput(t, "account usd", "Balance: 1000012.00 USD")
		})
	}
}

func TestRepeatedReturnFindsItsOriginalBeyondTheFirstSearchPage(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizingEverySlot()
	message := formatReturnWith("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>")
	payStandingOrder(t, ledger, 1, "2020-01-01")
	expectOutput(t, newFileCommand(t, message), "final")

	transactions := make([]string, 250)
	for index := range transactions {
		transactions[index] = strings.Replace(apitest.FormatCreditTransfer(1), apitest.FormatUETR(1), apitest.FormatUETR(index+2), 1)
	}
	_, err := ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(apitest.FormatTransferMessage(transactions...)), client.MessageOptions{AllowsEqualPayments: true}, client.Options{Wait: true})
	require.NoError(t, err)
	ledger.AdvanceTime(0)

	expectOutput(t, newFileCommand(t, message), "(already sent)")
	expectError(t, newFileCommand(t, strings.Replace(message, "<RtrId>R1", "<RtrId>R2", 1)), "can identify more than one transfer")
	expectOutput(t, "account usd", "Balance: 1002506.00 USD")
}
