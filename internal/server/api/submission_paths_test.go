package api_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// One payment needs an approval, lacks funds, is retried and reserved, and exhausts the daily limit.
func TestConcurrentTransfersAndMessagesFollowEveryPaymentRule(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	for name, path := range map[string]struct {
		sendPayment                func(node *apitest.Node, number int) string
		reservedText, acceptedText string
	}{
		"concurrent": {func(node *apitest.Node, number int) string {
			transfer := newRemittance()
			transfer.ID, transfer.Amount, transfer.Memo, transfer.Payment = apitest.FormatUETR(number), "1000001", "", newPaymentDetails()
			return string(sendRequest(node, "POST", "/v1/transfers/concurrent?wait=reserved", encodeJSON(client.BulkRequest{Transfers: []client.TransferRequest{transfer}})).body)
		}, `"status":"reserved"`, `"status":"final"`},
		"iso20022": {func(node *apitest.Node, number int) string {
			target := "/v1/iso20022?wait=reserved"
			return string(sendRequest(node, "POST", target, apitest.FormatTransferMessage(strings.Replace(apitest.FormatCreditTransfer(number), "10.00", "1000001.00", 1))).body)
		}, "RESERVED", "ACSC"},
	} {
		t.Run(name, func(t *testing.T) {
			r, ctx, id := newMessageLedger(t), t.Context(), apitest.FormatUETR(4)
			r.setPolicy(client.IncomingRequireAcceptance)
			reader := connectWithToken(t, r.Nodes[0], client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead, client.ScopeReadMemos}})
			payer := connectWithToken(t, r.Nodes[0], client.TokenRequest{
				Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1500000", ApprovalThreshold: "1"}},
			})
			assertContains(t, path.sendPayment(reader, 1), client.CodeMissingScope)
			assertContains(t, path.sendPayment(payer, 1), client.CodeApprovalRequired)
			must(r.debtor.DecideApproval(ctx, must(r.debtor.ListApprovals(ctx))[0].ID, client.ApprovalApproved))
			assertContains(t, path.sendPayment(payer, 1), "AM04")
			funding := newRemittance()
			funding.Creditor = remitter
			r.expectState(client.StatusFinal, "")(r.creditor.SubmitTransfer(ctx, funding, untilTerminal))
			assertContains(t, path.sendPayment(payer, 1), "AM04")
			assertContains(t, path.sendPayment(payer, 4), client.CodeApprovalRequired)
			for _, approval := range must(r.debtor.ListApprovals(ctx)) {
				if approval.Status == client.ApprovalWaiting {
					must(r.debtor.DecideApproval(ctx, approval.ID, client.ApprovalApproved))
				}
			}
			for range 2 {
				response := path.sendPayment(payer, 4)
				assertContains(t, response, path.reservedText)
				assertEqual(t, "presence of party data without the scope", false, strings.Contains(response, "Berg"))
			}
			reserved := must(r.creditor.GetTransfer(ctx, remitter, id, client.Options{Wait: true, SkipDecisions: true}))
			assertEqual(t, "creditor's name", "Ada Berg", reserved.Payment.Creditor.Name)
			r.expectState(client.StatusFinal, "")(r.creditor.AcceptTransfer(ctx, client.AcceptanceRequest{ID: apitest.FormatUETR(3), OriginalDebtor: remitter, OriginalID: id}, untilTerminal))
			assertContains(t, path.sendPayment(payer, 4), path.acceptedText)
			assertContains(t, path.sendPayment(payer, 2), client.CodeLimitExceeded)
			r.assertBalance(remitter, "99.00", "0.00")
		})
	}
}
