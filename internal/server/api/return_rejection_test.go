package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestResentReturnWithoutAReturnIDIsNotRejectedAsAGroup(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	debtor, creditor := ledger.Nodes[0], ledger.Nodes[1]
	getOriginal := func() client.Operation {
		operation, _ := creditor.Client.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})
		return operation
	}
	must(debtor.Client.SubmitMessage(t.Context(), []byte(formatTransferMessage(1)), client.MessageOptions{}, client.Options{}))
	ledger.FinalizeUntil("the original is final", func() bool { return getOriginal().Status == client.StatusFinal })
	message := strings.Replace(formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1)
	must(creditor.Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{}, client.Options{}))

	invalidMessage := strings.NewReplacer("<MsgId>M1", "<MsgId>M2", "<NbOfTxs>1", "<NbOfTxs>2").Replace(message)
	status, body := postMessage(creditor, "", invalidMessage)
	assertEqual(t, "the status while the return is pending", http.StatusUnprocessableEntity, status)
	require.Contains(t, body, "AM18")
	ledger.FinalizeUntil("the return is final", func() bool { return getOriginal().ReturnedAmount == "1.00" })
	status, _ = postMessage(creditor, "", invalidMessage)
	assertEqual(t, "the status once the return is final", http.StatusUnprocessableEntity, status)

	_, body = postMessage(creditor, "", strings.Replace(invalidMessage, "<TxInf>", "<TxInf><RtrId>R2</RtrId>", 1))
	require.Contains(t, body, "<GrpSts>RJCT")
}
