package knownissues

import (
	"bytes"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// submitMessage finalizes message at node, and returns the report's group status.
func submitMessage(t *testing.T, testLedger *apitest.Ledger, node *apitest.Node, message string) (groupStatus string, _ error) {
	err := finalizeDuring(testLedger, func() error {
		report, err := node.Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{}, client.Options{Wait: true, SkipDecisions: true})
		groupStatus = report.GroupStatus
		return err
	})
	return groupStatus, err
}

// formatReturn returns a pacs.004 for 1 USD of the transfer that the elements in original identify.
func formatReturn(original, originalDetails string) string {
	return apitest.FormatReturnMessage(`<TxInf><RtrId>R1</RtrId>` + original + `<RtrdIntrBkSttlmAmt Ccy="USD">1</RtrdIntrBkSttlmAmt>` +
		`<RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf>` + originalDetails + `</TxInf>`)
}

func isFormat1PaymentMissedByReturn(t *testing.T) bool {
	const reference = "<OrgnlEndToEndId>RENT</OrgnlEndToEndId>"
	testLedger, transfer := apitest.NewMessageLedger(t, 2), newTransfer()
	transfer.Memo = `{"format_version":1,"message":"pacs.008.001.08","message_id":"M0","file_sha256":"00","payment":{"end_to_end_id":"RENT"}}`
	requireValue(testLedger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, testLedger, transfer.ID).Status)
	status, err := submitMessage(t, testLedger, testLedger.Nodes[1], formatReturn(reference, `<OrgnlTxRef><Amt><InstdAmt Ccy="EUR">90</InstdAmt></Amt></OrgnlTxRef>`))
	if status == "ACSC" {
		return false
	}
	require.ErrorContains(t, err, "NOOR")
	require.Equal(t, "ACSC", requireValue(submitMessage(t, testLedger, testLedger.Nodes[1], formatReturn(reference, ""))))
	return true
}

// In isReturnByReferenceRefusedAfterKeyLoss, the creditor lacks only a memo key that it had replaced before the transfer.
func isReturnByReferenceRefusedAfterKeyLoss(t *testing.T) bool {
	const reference = "<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"
	fixture := protocoltest.NewFixture(4, 4, 4)
	members := fixture.Genesis.Configuration.Members
	members[0].BIC, members[1].BIC = apitest.DebtorBIC, apitest.CreditorBIC
	members[1].Keys.Memo = slices.Concat(protocoltest.NewMember(99).Keys.Memo, members[1].Keys.Memo)
	testLedger := apitest.NewLedgerFrom(t, 2, fixture)
	debtor, creditor := testLedger.Nodes[0], testLedger.Nodes[1]
	require.Equal(t, "ACSC", requireValue(submitMessage(t, testLedger, debtor, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))))
	status, err := submitMessage(t, testLedger, creditor, formatReturn(reference, ""))
	if status == "ACSC" {
		return false
	}
	require.ErrorContains(t, err, "lacks a memo key")
	require.Equal(t, "ACSC", requireValue(submitMessage(t, testLedger, creditor, formatReturn(reference+"<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>", ""))))
	return true
}

func isReservedMessageEqualToPaidOne(t *testing.T) bool {
	testLedger, id := apitest.NewMessageLedger(t, 2), apitest.FormatUETR(1)
	debtor, creditor := testLedger.Nodes[0], testLedger.Nodes[1]
	testLedger.CommitOperations(newAcceptancePolicy(1))
	requireValue(submitMessage(t, testLedger, debtor, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))))
	testLedger.WaitUntilStatus(debtor, id, client.StatusReserved)
	reservedMessage, err := creditor.Client.GetTransferMessage(t.Context(), debtor.Member, id)
	if err != nil {
		return false
	}
	requireValue(creditor.Client.AcceptTransfer(t.Context(), client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: debtor.Member, OriginalID: id}, client.Options{}))
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, testLedger, id).Status)
	paidMessage := requireValue(creditor.Client.GetTransferMessage(t.Context(), debtor.Member, id))
	return bytes.Equal(reservedMessage, paidMessage)
}

func isUndecryptableMemoPaid(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 2), protocoltest.NewTransfer(1, 0, 1, 500, 0)
	sealer, debtorKeys, unlistedKeys := memo.NewSealer(testLedger.GetNetwork().GenesisHash), protocoltest.NewMember(0).Keys.Memo, protocoltest.NewMember(99).Keys.Memo
	transfer.Memo = requireValue(sealer.Seal(&transfer, debtorKeys, unlistedKeys, []byte("for customer 17")))
	testLedger.CommitOperations(transfer)
	actual, err := lookUpOperation(t, testLedger.Nodes[1], transfer)
	return err == nil && actual.Status == client.StatusFinal && actual.IsMemoUnreadable
}
