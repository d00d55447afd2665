package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func selectNode(t *testing.T, node *apitest.Node) {
	startProxy(t, node.Handler.ServeHTTP)
	setAPIToken(t, node.Token)
}

func TestMessagePaysOnceThroughTheAPIAndTheCommand(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizingEverySlot()
	withoutUETR := strings.Replace(apitest.FormatCreditTransfer(2), "<UETR>"+apitest.FormatUETR(2)+"</UETR>", "", 1)
	for _, test := range []struct {
		member  int
		message string
	}{
		{0, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), withoutUETR)},
		{0, apitest.FormatRecallMessage(2)},
		{1, apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4"))},
	} {
		node := ledger.Nodes[test.member]
		_, err := node.Client.SubmitMessage(t.Context(), []byte(test.message), client.MessageOptions{Reference: "Batch-17"}, client.Options{Wait: true})
		if err != nil {
			t.Fatal(err)
		}
		selectNode(t, node)
		expectOutput(t, "transfer --reference batch-17 --file "+writeFile(t, "message.xml", []byte(test.message)), "final", "(already sent)")
	}
	expectOutput(t, "account usd", "Balance: 1000016.00 USD")
	expectOutput(t, "transfer find E2E-1 --debtor "+apitest.DebtorBIC, apitest.FormatUETR(1)+" transfer final member-001/usd 10.00 USD 4.00")
	expectError(t, "transfer find E2E-3", `no transfer has the reference "E2E-3"`)
	expectOutput(t, "statement usd --format camt.053", ">1000016.00<", "<Cd>AM09</Cd>")
	expectError(t, "statement usd --format mt940", `--format is "mt940", expected camt.053`)
}

func TestTransferCarriesAPaymentFile(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizing()
	send := "transfer --from usd --to member-001/usd --amount 5 --currency USD --id " + transferID + " --payment "
	expectError(t, send+writeFile(t, "payment.json", []byte(`{"debitor": {}}`)), "debitor")
	expectOutput(t, send+writeFile(t, "payment.json", []byte(`{"debtor": {"name": "Bo"}, "creditor": {"name": "Ada"}, "creditor_account": {"number": "17"}}`)), "Payee: Ada, 17")
	expectOutput(t, "transfer show --format pacs.008 "+transferID, "<Cdtr> <Nm>Ada</Nm>")
}
