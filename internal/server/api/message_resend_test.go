package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnWithoutAReturnIDIsNotPaidAgainUnderANewMessageID(t *testing.T) {
	r := newMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	message := strings.Replace(formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1)
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1), "a further return needs a RtrId")
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "ACSC: ACSC/")
	require.Equal(t, "2.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHas(t *testing.T) {
	message := strings.Replace(formatTransferMessage(1), "10.00", "1000005", 1)
	for name, message := range map[string]string{"stated ID": message, "derived ID": uetrPattern.ReplaceAllString(message, "")} {
		t.Run(name, func(t *testing.T) {
			r := newMessageLedger(t)
			submitMessage := func(messageID string) string {
				encoded := []byte(strings.Replace(message, "<MsgId>M1", "<MsgId>"+messageID, 1))
				return must(r.debtor.SubmitMessage(t.Context(), encoded, client.MessageOptions{Reference: "17", RetriesRejected: true}, untilTerminal)).Transactions[0].Status
			}
			for _, messageID := range []string{"M1", "M2", "M3"} {
				require.Equal(t, "RJCT", submitMessage(messageID))
			}
			funding := newTransfer("5")
			funding.Creditor = remitter
			r.expectState(client.StatusFinal, "")(r.other.SubmitTransfer(t.Context(), funding, untilTerminal))
			r.AdvanceTime(0)
			require.Equal(t, "RJCT", submitMessage("M2"))
			require.Equal(t, "ACSC", submitMessage("M4"))
		})
	}
}

func TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHasChangedIt(t *testing.T) {
	r := newMessageLedger(t)
	submitMessage := func(messageID, amount string) (client.MessageReport, error) {
		message := strings.NewReplacer("<MsgId>M1", "<MsgId>"+messageID, "10.00", amount).Replace(formatTransferMessage(1))
		return r.debtor.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{RetriesRejected: true}, untilTerminal)
	}
	for _, request := range [][2]string{{"M1", "1000005"}, {"M2", "1000005"}, {"M3", "1000004"}} {
		require.Equal(t, "RJCT", must(submitMessage(request[0], request[1])).Transactions[0].Status)
	}
	_, err := submitMessage("M2", "1000005")
	require.ErrorContains(t, err, "needs a new MsgId")
}
