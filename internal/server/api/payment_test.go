package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022/schematest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newPaymentDetails sets every field.
func newPaymentDetails() *client.PaymentDetails {
	identifiers := []client.PartyIdentifier{{ID: "17", Scheme: "TXID", Issuer: "SE"}, {ID: "18"}}
	return &client.PaymentDetails{
		InstructionID: "I1", EndToEndID: "E2E-1", TransactionID: "T1", InstructedAmount: &client.Money{Amount: "1050", Currency: "SEK"}, ExchangeRate: "0.0962",
		ChargeBearer: "CRED", Charges: []client.Charge{{Amount: "1.00", Currency: "USD", AgentBIC: apitest.DebtorBIC, AgentName: "Bank"}},
		UltimateDebtor: &client.Party{Name: "Åkesson <Holding>"}, UltimateCreditor: &client.Party{Name: "Bo Berg"},
		Debtor: client.Party{
			Name: "Åkesson & Söner", Organization: &client.Organization{BIC: "AKESSESS", LEI: "315700LMNOPQRSTU3465", Identifiers: identifiers},
			Address: &client.PostalAddress{Street: "Storgatan", BuildingNumber: "1", PostalCode: "11122", Town: "Stockholm", Region: "AB", Country: "SE", Lines: []string{"Floor 2"}},
		},
		Creditor: client.Party{
			Name: "Ada Berg", CountryOfResidence: "US", Person: &client.Person{Birth: &client.Birth{Date: "1990-01-31", City: "Lund", Country: "SE"}, Identifiers: identifiers},
		},
		DebtorAccount: &client.CustomerAccount{IBAN: "SE4550000000058398257466"}, CreditorAccount: &client.CustomerAccount{Number: "12345"},
		Purpose: "SALA", RemittanceLines: []string{"Salary", "January"}, CreditorReference: "RF18539007547034",
	}
}

func TestPaymentReachesOnlyTheCreditorInEveryFormat(t *testing.T) {
	r, transfer := newMessageLedger(t), newRemittance()
	transfer.Memo, transfer.Payment = "", newPaymentDetails()
	expected := encodeJSON(transfer.Payment)
	for range 2 {
		r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), transfer, untilTerminal))
	}
	for event, err := range r.creditor.StreamEvents(t.Context(), client.EventQuery{}) {
		assertEqual(t, "payment of the event", expected, encodeJSON(must(event, err).Payment))
		break
	}
	assertEqual(t, "payment at a third member", nil, must(r.other.GetTransfer(t.Context(), remitter, transfer.ID, client.Options{})).Payment)
	message := must(r.creditor.GetTransferMessage(t.Context(), remitter, transfer.ID))
	schematest.AssertValid(t, "pacs.008.001.08", message)
	assertContains(t, string(message), `<IntrBkSttlmAmt Ccy="USD">100.00<`, "<UETR>"+transfer.ID, "<DbtrAgt><FinInstnId><BICFI>"+apitest.DebtorBIC)
	assertEqual(t, "payment of the pacs.008", expected, encodeJSON(iso20022.DecodeDetails(must(must(must(iso20022.Parse(message)).GetPayment(0)).EncodeMemo()))))
	assertEqual(t, "entries", "transfer 100.00 E2E-1", strings.Join(r.reconcileStatement(1, time.Time{}, "1000100.00"), ", "))
}

func TestInvalidPaymentNamesItsField(t *testing.T) {
	r := newMessageLedger(t)
	for field, edit := range map[string]func(*client.TransferRequest){
		"memo": func(r *client.TransferRequest) { r.Memo = "text" },
		"payment": func(r *client.TransferRequest) {
			r.Payment.RemittanceLines = strings.Fields(strings.Repeat("line ", 5000))
		},
		"payment.end_to_end_id":              func(r *client.TransferRequest) { r.Payment.EndToEndID = strings.Repeat("x", 36) },
		"payment.debtor.name":                func(r *client.TransferRequest) { r.Payment.Debtor.Name = "" },
		"payment.creditor.name":              func(r *client.TransferRequest) { r.Payment.Creditor.Name = "Ada\x00" },
		"payment.debtor":                     func(r *client.TransferRequest) { r.Payment.Debtor.Person = r.Payment.Creditor.Person },
		"payment.debtor_account.iban":        func(r *client.TransferRequest) { r.Payment.DebtorAccount.IBAN = "SE4550000000058398257467" },
		"payment.creditor_account":           func(r *client.TransferRequest) { r.Payment.CreditorAccount.Number = "" },
		"payment.charges.0.amount":           func(r *client.TransferRequest) { r.Payment.Charges[0].Amount = "-1" },
		"payment.creditor.person.birth.date": func(r *client.TransferRequest) { r.Payment.Creditor.Person.Birth.Date = "1990-02-30" },
	} {
		transfer := newRemittance()
		transfer.Memo, transfer.Payment = "", newPaymentDetails()
		edit(&transfer)
		r.expectProblem(client.CodeInvalidField, field)(r.debtor.SubmitTransfer(t.Context(), transfer, client.Options{}))
	}
}

func TestSearchFindsATransferByEachReference(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	report := r.expectReport(r.debtor, strings.Replace(formatTransferMessage(3), "E2E-3", "E2E-1", 1), "ACSC:")
	first, second, third := apitest.FormatUETR(1), apitest.FormatUETR(2), apitest.FormatUETR(3)
	for query, expected := range map[client.SearchQuery]string{
		{Reference: " e2e-2 "}:                                second,
		{Reference: "E2E-1", Limit: 1}:                        third + first,
		{Reference: strings.ToUpper(first)}:                   first,
		{Reference: first, Debtor: "LAAASEL0XXX"}:             first,
		{Reference: first, Debtor: apitest.CreditorBIC}:       "",
		{Reference: report.Transactions[1].ClearingReference}: second,
		{Reference: "E2E"}:                                    "",
	} {
		for _, node := range []*client.Client{r.debtor, r.creditor} {
			actual := ""
			for hasMore := true; hasMore; hasMore = query.Cursor != "" {
				page := must(node.SearchTransfers(t.Context(), query))
				for _, transfer := range page.Transfers {
					actual += transfer.ID
				}
				query.Cursor = page.NextCursor
			}
			assertEqual(t, query.Reference, expected, actual)
		}
		assertEqual(t, "results at a third member", 0, len(must(r.other.SearchTransfers(t.Context(), query)).Transfers))
	}
	assertEqual(t, "look-up by BIC and ClrSysRef", first, must(r.creditor.GetTransfer(t.Context(), apitest.DebtorBIC, report.Transactions[0].ClearingReference, client.Options{})).ID)
}

func TestSearchFindsAnOwnPendingTransferByID(t *testing.T) {
	node, transfer := apitest.NewLedger(t, 1).Nodes[0].Client, newRemittance()
	must(node.SubmitTransfer(t.Context(), transfer, client.Options{}))
	assertContains(t, encodeJSON(must(node.SearchTransfers(t.Context(), client.SearchQuery{Reference: transfer.ID}))), `"status":"pending"`)
}

func TestMessagesAndSearchesObeyTheToken(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	newClient := func(request client.TokenRequest) *client.Client {
		token := must(r.debtor.CreateToken(t.Context(), request))
		return must(client.New(client.Config{Node: client.Endpoint{URL: r.Nodes[0].URL, Token: token.Secret}, MaxAttemptCount: 1}))
	}
	payer := newClient(client.TokenRequest{Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", PerPayment: "10"}}})
	excessive := strings.Replace(apitest.FormatCreditTransfer(2), "10.00", "10.01", 1)
	r.expectReport(payer, apitest.FormatTransferMessage(excessive), client.CodeLimitExceeded)
	r.expectReport(payer, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1), excessive), "PDNG: ACSC/ PDNG/AM")
	r.assertBalance(remitter, "999990.00", "0.00")

	reader := newClient(client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})
	_, err := reader.GetTransferMessage(t.Context(), remitter, apitest.FormatUETR(1))
	assertCode(t, client.CodeMissingScope, err)
	_, err = reader.SearchTransfers(t.Context(), client.SearchQuery{Reference: "E2E-1"})
	assertCode(t, client.CodeMissingScope, err)
	var statement strings.Builder
	r.checkError(reader.WriteStatementMessage(t.Context(), &statement, client.StatementQuery{Member: remitter, Account: "usd"}))
	for _, response := range []string{statement.String(), encodeJSON(must(reader.SearchTransfers(t.Context(), client.SearchQuery{Reference: apitest.FormatUETR(1)})))} {
		assertContains(t, response, apitest.FormatUETR(1))
		assertEqual(t, "presence of party data", false, strings.Contains(response, "Berg"))
	}
}
