package clientcommands_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestMistypedReferenceDoesNotPayAFileAgain(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	formatCommand := func(reference string, amounts ...string) string {
		return "transfer --reference " + reference + " --file " + writeFile(t, "payments", []byte(formatRows(amounts...)))
	}
	expectOutput(t, formatCommand("payroll-2030-01", "1", "2"), "final")
	expectError(t, formatCommand("payroll-2030-1", "1", "2"), `under the similar reference "payroll-2030-01"`)
	expectError(t, formatCommand("Payrol-2030-01", "1", "2", "3"), "--allow-similar-reference")
	expectOutput(t, "account usd", "Balance: 999997.00 USD")

	expectOutput(t, formatCommand("payroll-2030-02", "1", "2"), "final")
	expectOutput(t, formatCommand("payrolls-2030-01", "10"), "final")
	expectOutput(t, formatCommand("payroll-2030-1", "1", "2")+" --allow-similar-reference", "final")
	expectOutput(t, formatCommand("payroll-2030-1", "1", "2"), "(already sent)")
	expectOutput(t, "account usd", "Balance: 999981.00 USD")
}

func TestCounterOfAReferenceContinuesBeyondThreeDigits(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	send := "transfer --file " + writeFile(t, "sweep.csv", []byte(formatRows("1"))) + " --reference "
	expectOutput(t, send+"run-100-eur", "final")
	expectError(t, send+"run-1000-eur", "similar reference")
	expectOutput(t, send+"run-999-eur", "final")
	expectOutput(t, send+"run-1000-eur", "final")
	expectError(t, send+"rnu-1000-eur", "similar reference")
	expectOutput(t, "account usd", "Balance: 999997.00 USD")
}

func TestCorrectedDateOfADailyReferenceDoesNotPayAgain(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	send := "transfer --file " + writeFile(t, "suppliers.csv", []byte(formatRows("1"))) + " --reference "
	expectOutput(t, send+"suppliers-20300107", "final")
	expectOutput(t, send+"suppliers-2030108", "final")
	expectError(t, send+"suppliers-20300108", "similar reference")
}

func TestRejectedReturnIsRetriedOnlyUnderANewID(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizing()
	selectNode(t, ledger.Nodes[0])
	expectOutput(t, newFileCommand(t, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))), "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	selectNode(t, ledger.Nodes[1])
	expectOutput(t, "transfer --from usd --to member-000/usd --amount 1000010 --currency USD --id "+transferID, "final")
	send := newFileCommand(t, apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4")))
	for _, flags := range []string{"", " --retry-rejected"} {
		var stderr strings.Builder
		output, err := runCommandWithStderr(t, send+flags, &stderr)
		require.Error(t, err)
		require.Contains(t, output, "AM04")
		require.Contains(t, stderr.String(), "A rejected return or recall always needs a new RtrId or CxlId.")
	}
}

func TestMistypedReferenceDoesNotPayAMessageAgain(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 1)
	ledger.StartFinalizing()
	message := regexp.MustCompile(`<UETR>.*?</UETR>`).ReplaceAllString(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), "")
	submitMessage := func(options client.MessageOptions) error {
		_, err := ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(message), options, client.Options{Wait: true})
		return err
	}
	require.NoError(t, submitMessage(client.MessageOptions{Reference: "batch-17"}))
	require.ErrorContains(t, submitMessage(client.MessageOptions{Reference: "bacth-17"}), "?allow_similar_reference=true")
	require.NoError(t, submitMessage(client.MessageOptions{Reference: "bacth-17", AllowsSimilarReference: true}))
}

// editNetwork changes the network description that the commands get.
func editNetwork(t *testing.T, node *apitest.Node, edit func(*client.Network)) {
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/network" {
			node.Handler.ServeHTTP(writer, request)
		} else if network, err := node.Client.GetNetwork(request.Context()); err != nil {
			t.Error(err)
		} else {
			edit(&network)
			_ = json.NewEncoder(writer).Encode(network)
		}
	})
}

func TestSimilarReferenceOfLastMonthIsNoTypingError(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	path := writeFile(t, "payments", []byte(formatRows("1")))
	expectOutput(t, "transfer --reference payroll-jun --file "+path, "final")
	expectError(t, "transfer --dry-run --reference payroll-jul --file "+path, "similar reference")
	editNetwork(t, ledger.Nodes[0], func(network *client.Network) {
		network.Reference.Time = network.Reference.Time.Add(20 * 24 * time.Hour)
	})
	expectOutput(t, "transfer --dry-run --reference payroll-jul --file "+path, "unsent")
}

func TestMistypedReferenceDoesNotPayARetriedFileAgain(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	send, _ := rejectForLackOfFunds(t)
	expectOutput(t, send+" --retry-rejected", " final ")
	expectError(t, strings.Replace(send, "--reference January", "--reference January.", 1), "similar reference")
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}

func TestRetriedFileRefusesASimilarReferenceOnlyForItsOwnPayments(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	formatCommand := func(reference, amountAndMemo string) string {
		return "transfer --reference " + reference + " --file " + writeFile(t, "loan.csv", []byte(payrollHeader+"payroll,member-001,usd,"+amountAndMemo+"\n"))
	}
	expectError(t, formatCommand("loan-anna", "1,USD,Anna"), "were not paid")
	expectOutput(t, "transfer --from usd --to member-000/payroll --amount 10 --currency USD", "Status: final")
	expectOutput(t, formatCommand("loan-anna", "2,USD,Anna")+" --retry-rejected", " final ")
	expectError(t, formatCommand("loan-ana", "1,USD,Anna"), "similar reference")
	expectError(t, formatCommand("loan-ana", "2,USD,Anna"), "similar reference")
	expectOutput(t, formatCommand("loan-ana", "3,USD,Anna"), " final ")
	expectOutput(t, formatCommand("loan-anne", "1,USD,Anne"), " final ")
	expectOutput(t, "account payroll", "Balance: 4.00 USD")
}

func TestAccentOfALatinLetterMakesAnotherReference(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	for index, reference := range []string{"bonus-Mara", "bonus-Mára"} {
		expectOutput(t, "transfer --reference "+reference+" --file "+writeFile(t, "payments", []byte(formatRows(strconv.Itoa(index+1)))), "final")
	}
	expectOutput(t, "account usd", "Balance: 999997.00 USD")
}
