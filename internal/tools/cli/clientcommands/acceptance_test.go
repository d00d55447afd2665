package clientcommands_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCommandsDecideRecallAndReturn(t *testing.T) {
	t.Parallel()
	const original, recallID = " member-000/" + transferID, "8a562c67-ca16-48ba-b074-000000000002"
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	selectNode := func(index int) {
		startProxy(t, ledger.Nodes[index].Handler.ServeHTTP)
		setAPIToken(t, ledger.Nodes[index].Token)
	}
	selectNode(1)
	expectOutput(t, "account policy usd --incoming require_acceptance --decision-timeout 1h", "final")
	expectOutput(t, "account usd", "require_acceptance within 1h")
	selectNode(0)
	expectOutput(t, "transfer --from usd --to member-001/usd --currency USD --amount 100 --memo Ada --no-wait --id "+transferID, transferID)
	ledger.WaitUntilStatus(ledger.Nodes[0], transferID, client.StatusReserved)
	selectNode(1)
	expectError(t, "transfer return --amount 1 --reason FOCR"+original, "no payment to return")
	expectOutput(t, "transfer reserved", transferID+" usd 100.00 USD", "Ada")
	expectOutput(t, "transfer accept"+original, "acceptance", "final")
	selectNode(0)
	expectOutput(t, "transfer recall --reason DUPL --id "+recallID+" "+transferID, "recall", "final")
	selectNode(1)
	expectOutput(t, "transfer list --type recall --direction incoming", recallID, original)
	expectOutput(t, "transfer refuse --reason CUST member-000/"+recallID, "recall_refusal", "final")
	expectOutput(t, "transfer list --type recall_refusal", "final CUST", original)
	expectOutput(t, "transfer return --amount 60 --reason FOCR"+original, "final")
	expectError(t, "transfer return --amount 60 --reason FOCR"+original, "AM09")
	expectOutput(t, "transfer list --type return --status rejected", "rejected AM09", "60.00 USD", original)
	expectError(t, "transfer list --type return --status reserved", "type")
	expectError(t, "transfer list --type issue", "type")
	expectOutput(t, "transfer show"+original, "final", "60.00", "at position 2")

	// Undecided rows delay no later row of a file.
	selectNode(0)
	file := newFileCommand(t, "debit_account,creditor,credit_account,amount,currency\n"+strings.Repeat("usd,member-001,usd,1,USD\n", 128)+"usd,member-002,usd,1,USD\n")
	expectOutput(t, file+" --no-wait", "member-001/usd", "member-002/usd")
}

func TestCommandsDecideSeveralTransfersByBIC(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizing()
	selectNode := func(index int) {
		setAPIURL(t, ledger.Nodes[index].URL)
		setAPIToken(t, ledger.Nodes[index].Token)
	}
	paymentPath := filepath.Join(t.TempDir(), "payment.json")
	requireValue(0, os.WriteFile(paymentPath, encodeRequest(newPartyData(7)), 0o600))
	selectNode(1)
	expectOutput(t, "account policy usd --incoming require_acceptance", "final")
	selectNode(0)
	var originals []string
	for number := range 3 {
		id := apitest.FormatUETR(number)
		expectOutput(t, "transfer --from usd --to "+apitest.CreditorBIC+"XXX/usd --currency USD --amount 100 --no-wait --payment "+paymentPath+" --id "+id, "member-001/usd")
		ledger.WaitUntilStatus(ledger.Nodes[0], id, client.StatusReserved)
		originals = append(originals, " "+apitest.DebtorBIC+"/"+id)
	}
	selectNode(1)
	expectOutput(t, "transfer show --wait --format pacs.008"+originals[2], "Ada Berg")
	expectOutput(t, "transfer reserved", "EndToEndId: E2E-7; Payer: Bo Åkesson 7; Payee: Ada Berg, 7")
	expectError(t, "transfer accept "+apitest.FormatUETR(0), "DEBTOR/ID")
	for range 2 {
		expectOutput(t, "transfer accept --id "+transferID+originals[0]+originals[1], originals[0]+" final", originals[1]+" final")
	}
	expectError(t, "transfer refuse --reason AC04"+originals[1]+originals[2], "1 of 2 decisions failed")
	expectOutput(t, "transfer list --status rejected --counterparty "+apitest.DebtorBIC, "rejected AC04 "+apitest.FormatUETR(2))
	expectOutput(t, "account "+apitest.DebtorBIC+"/usd", "member-000/usd", "999800.00")
}

// A node responds with 410 to the repeat of a decision that it has executed and pruned.
func TestDecisionWithAnUnknownOutcomeIsNotReportedAsFailed(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"results":[{"error":{"status":410,"code":"history_pruned","position":7}},{"error":{"status":422,"code":"invalid_field"}}]}`)
	}))
	defer node.Close()
	setAPIURL(t, node.URL)
	setAPIToken(t, "token")
	expectError(t, "transfer accept --id "+transferID+" member-000/"+apitest.FormatUETR(0)+" member-000/"+apitest.FormatUETR(1), "not every outcome is known; repeat the command with --id "+transferID)
}
