package api_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func removeUETRs(text string) string { return uetrPattern.ReplaceAllString(text, "") }

func TestPaidMessageWithRemovedUETRsSendsNothing(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	status, body := postMessage(r.Nodes[0], "reference=17&wait=final", formatTransferMessage(2))
	require.Equal(t, http.StatusOK, status, body)
	withoutUETRs := removeUETRs(formatTransferMessage(2))
	for name, message := range map[string]string{
		"every UETR":         withoutUETRs,
		"one UETR":           apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), removeUETRs(apitest.FormatCreditTransfer(2))),
		"another MsgId":      strings.Replace(withoutUETRs, ">M1<", ">M2<", 1),
		"after new payments": removeUETRs(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(3), apitest.FormatCreditTransfer(2))),
	} {
		status, body := postMessage(r.Nodes[0], "reference=17&wait=final", message)
		require.Equal(t, http.StatusConflict, status, "%s: %s", name, body)
		require.Contains(t, body, "it equals payment", name)
	}
	r.assertBalance(remitter, "999980.00", "0.00")
}

func TestNewTransactionWithoutAUETRIsPaid(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	paid, unfunded := apitest.FormatCreditTransfer(1), strings.Replace(apitest.FormatCreditTransfer(2), "10.00", "2000000.00", 1)
	for _, request := range []struct{ query, message string }{
		{"", apitest.FormatTransferMessage(paid, unfunded)},
		{"reference=replacement", apitest.FormatTransferMessage(removeUETRs(unfunded))},
		{"reference=other-content", apitest.FormatTransferMessage(strings.Replace(removeUETRs(paid), "Ada Berg", "Bo Berg", 1))},
		{"reference=next-month", apitest.FormatTransferMessage(strings.Replace(removeUETRs(paid), "E2E-1", "E2E-4", 1))},
		{"reference=beside-original&allow_equal_payments=true", apitest.FormatTransferMessage(paid, removeUETRs(paid))},
		{"reference=confirmed&allow_equal_payments_before=2999-01-01T00:00:00Z", apitest.FormatTransferMessage(removeUETRs(paid))},
		{"reference=confirmed", apitest.FormatTransferMessage(removeUETRs(paid))}, // A repeat, which pays nothing.
	} {
		status, body := postMessage(r.Nodes[0], request.query+"&wait=final", request.message)
		require.Equal(t, http.StatusOK, status, "%s: %s", request.query, body)
	}
	token := must(r.debtor.CreateToken(t.Context(), client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}}))
	gateway := must(client.New(client.Config{Node: client.Endpoint{URL: r.Nodes[0].URL, Token: token.Secret}, MaxAttemptCount: 1}))
	message := removeUETRs(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(3)))
	must(gateway.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{Reference: "without-read-memos"}, client.Options{Wait: true}))
	r.assertBalance(remitter, "999940.00", "0.00")
}

func expectMessageStatus(t *testing.T, node *apitest.Node, query, message string, expectedStatus int) {
	t.Helper()
	status, body := postMessage(node, query, message)
	require.Equal(t, expectedStatus, status, "%s: %s", query, body)
	if expectedStatus == http.StatusConflict {
		require.Contains(t, body, "it equals payment")
	}
}

// formatEqualTransaction returns FormatCreditTransfer(1) with the UETR of FormatCreditTransfer(number).
func formatEqualTransaction(number int) string {
	return strings.Replace(apitest.FormatCreditTransfer(1), apitest.FormatUETR(1), apitest.FormatUETR(number), 1)
}

func TestRetryDoesNotPayATransactionWithARemovedUETR(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	unfunded := removeUETRs(strings.Replace(apitest.FormatCreditTransfer(2), "10.00", "2000000.00", 1))
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), unfunded)
	expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", message, http.StatusOK)
	const retryQuery = "reference=17&wait=final&retry_rejected=true"
	expectMessageStatus(t, r.Nodes[0], retryQuery, removeUETRs(message), http.StatusConflict)
	expectMessageStatus(t, r.Nodes[0], retryQuery, strings.Replace(message, "2000000.00", "20.00", 1), http.StatusOK)
	r.assertBalance(remitter, "999970.00", "0.00")
}

func TestStatedUETRDoesNotHideAnEqualTransactionWithARemovedOne(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	first, second := formatEqualTransaction(1), formatEqualTransaction(2)
	expectMessageStatus(t, r.Nodes[0], "wait=final", apitest.FormatTransferMessage(first, second), http.StatusOK)
	for _, stated := range []string{first, second} {
		expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", apitest.FormatTransferMessage(stated, removeUETRs(first)), http.StatusConflict)
	}
	r.assertBalance(remitter, "999980.00", "0.00")
}

func TestRemovedUETRIsDetectedInAFormat1Memo(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewVersion3Fixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	r := apitest.NewLedgerFrom(t, 1, fixture)
	r.StartFinalizing()
	message := removeUETRs(formatTransferMessage(1))
	originalMessage := message + "\n"
	earlier := newTransfer("10.00")
	earlier.Memo = fmt.Sprintf(`{"format_version":1,"message":"pacs.008.001.08","message_id":"M1","file_sha256":"%x","payment":{"end_to_end_id":"E2E-1"}}`,
		sha256.Sum256([]byte(originalMessage)))
	must(r.Nodes[0].Client.SubmitTransfer(t.Context(), earlier, untilTerminal))
	r.CommitActivation(protocol.Version4)
	expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", message, http.StatusConflict)
	expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", originalMessage, http.StatusConflict)
	expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", strings.Replace(message, "10.00", "20.00", 1), http.StatusOK)
}

func TestPendingMessageWithARemovedUETRIsPaidOnce(t *testing.T) {
	t.Parallel()
	ledger := newSecondaryMessageLedger(t)
	expectMessageStatus(t, ledger.Nodes[0], "", formatTransferMessage(1), http.StatusAccepted)
	ledger.StartFinalizing()
	_, later := postMessage(ledger.Nodes[1], "reference=17&wait=final", removeUETRs(formatTransferMessage(1)))
	_, earlier := postMessage(ledger.Nodes[0], "wait=final", formatTransferMessage(1))
	if strings.Contains(earlier, "AM05") { // The first node signs its batch asynchronously, so the other one's can precede it.
		earlier, later = later, earlier
	}
	require.Contains(t, earlier, "<TxSts>ACSC</TxSts>")
	require.Contains(t, later, "AM05")
	require.NotContains(t, later, "ACSC")
}

func TestDamagedMessageIsNotRejectedAsAGroupIfItWasPaidWithUETRs(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	damaged := removeUETRs(strings.Replace(formatTransferMessage(1), "CLRG", "COVE", 1))
	expectMessageStatus(t, r.Nodes[0], "reference=17", damaged, http.StatusOK)
	expectMessageStatus(t, r.Nodes[0], "wait=final", formatTransferMessage(1), http.StatusOK)
	expectMessageStatus(t, r.Nodes[0], "reference=17", damaged, http.StatusUnprocessableEntity)
}

func TestRemovedUETRIsDetectedBehindManyRejectedTransactions(t *testing.T) {
	t.Parallel()
	for name, numberStep := range map[string]int{"distinct EndToEndIds": 1, "one EndToEndId": 0} {
		t.Run(name, func(t *testing.T) {
			r := newMessageLedger(t)
			paid := apitest.FormatCreditTransfer(1)
			expectMessageStatus(t, r.Nodes[0], "wait=final", apitest.FormatTransferMessage(paid), http.StatusOK)
			formatUnfunded := func(number int) string {
				return removeUETRs(strings.Replace(apitest.FormatCreditTransfer(number), "10.00", "2000000.00", 1))
			}
			var transactions []string
			for index := range 130 {
				transactions = append(transactions, formatUnfunded(1+numberStep*(index+1)))
			}
			// The last rows move the paid transaction off a short first page of its search.
			message := apitest.FormatTransferMessage(append(transactions, paid, formatUnfunded(1), formatUnfunded(1), formatUnfunded(1))...)
			expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", removeUETRs(message), http.StatusConflict)
			expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", message, http.StatusOK)
			expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final&retry_rejected=true", removeUETRs(message), http.StatusConflict)
			r.assertBalance(remitter, "999990.00", "0.00")
		})
	}
}

func TestRemovedUETRIsDetectedAmongManyPaidTransactionsWithItsEndToEndID(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	transactions := []string{strings.Replace(formatEqualTransaction(1), "Salary", "Bonus", 1)}
	for number := 2; number <= 150; number++ {
		transactions = append(transactions, formatEqualTransaction(number))
	}
	expectMessageStatus(t, r.Nodes[0], "wait=final", apitest.FormatTransferMessage(transactions...), http.StatusOK)
	transactions[0] = removeUETRs(transactions[0])
	expectMessageStatus(t, r.Nodes[0], "reference=17&wait=final", apitest.FormatTransferMessage(transactions...), http.StatusConflict)
}
