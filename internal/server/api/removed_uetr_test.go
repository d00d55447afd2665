package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func removeUETRs(text string) string { return uetrPattern.ReplaceAllString(text, "") }

func TestPaidMessageWithRemovedUETRsSendsNothing(t *testing.T) {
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
		require.Equal(t, http.StatusUnprocessableEntity, status, "%s: %s", name, body)
		require.Contains(t, body, "restore the UETR", name)
	}
	r.assertBalance(remitter, "999980.00", "0.00")
}

func TestNewTransactionWithoutAUETRIsPaid(t *testing.T) {
	r := newMessageLedger(t)
	paid, unfunded := apitest.FormatCreditTransfer(1), strings.Replace(apitest.FormatCreditTransfer(2), "10.00", "2000000.00", 1)
	for _, request := range []struct{ query, message string }{
		{"", apitest.FormatTransferMessage(paid, unfunded)},
		{"reference=replacement", apitest.FormatTransferMessage(removeUETRs(unfunded))},
		{"reference=other-content", apitest.FormatTransferMessage(strings.Replace(removeUETRs(paid), "Salary", "Bonus", 1))},
		{"reference=next-month", apitest.FormatTransferMessage(strings.Replace(removeUETRs(paid), "Salary", "Bonus", 1))},
		{"reference=beside-original", apitest.FormatTransferMessage(paid, removeUETRs(paid))},
		{"reference=confirmed&allow_similar_reference=true", apitest.FormatTransferMessage(removeUETRs(paid))},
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
