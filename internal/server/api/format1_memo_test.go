package api_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnMatchesTheReferencesOfAFormat1Memo(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	earlier := newTransfer("10.00")
	earlier.ID = apitest.FormatUETR(2)
	earlier.Memo = `{"format_version":1,"message":"pacs.008.001.08","message_id":"M0","file_sha256":"00","payment":{"end_to_end_id":"RENT","transaction_id":"T1","debtor_name":"Ada"}}`
	later := newTransfer("10.00")
	later.Payment = &client.PaymentDetails{EndToEndID: "RENT", Debtor: client.Party{Name: "Cy"}, Creditor: client.Party{Name: "Di"}}
	for _, transfer := range []client.TransferRequest{earlier, later} {
		r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(t.Context(), transfer, untilTerminal))
	}
	const reference = "<OrgnlEndToEndId>RENT</OrgnlEndToEndId>"
	r.expectReport(r.creditor, formatReturnOf(reference), "can identify more than one transfer")
	r.expectReport(r.creditor, formatReturnOf(reference+"<OrgnlUETR>"+earlier.ID+"</OrgnlUETR>"), "ACSC: ACSC/")
	group := "<OrgnlGrpInf><OrgnlMsgId>M0</OrgnlMsgId></OrgnlGrpInf>"
	r.expectReport(r.creditor, strings.Replace(formatReturnOf(group+reference+"<OrgnlTxId>T1</OrgnlTxId>"), "<RtrId>R1", "<RtrId>R2", 1), "ACSC: ACSC/")
}
