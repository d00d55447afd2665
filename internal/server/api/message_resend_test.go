package api_test

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReturnWithoutAReturnIDIsNotPaidAgainUnderANewMessageID(t *testing.T) {
	r := newMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	message := strings.Replace(formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1)
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1), "already has")
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "one of the two has no RtrId")
	require.Equal(t, "1.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestEndToEndIDWithAnAttributeIsFoundBySearchesAndReturns(t *testing.T) {
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	r.expectReport(r.debtor, formatEditedTransfer(2, "<EndToEndId>E2E-2", `<EndToEndId xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="Max35Text">E2E-1`), "ACSC: ACSC/")
	require.Len(t, must(r.creditor.SearchTransfers(t.Context(), client.SearchQuery{Reference: "E2E-1"})).Transfers, 2)
	r.expectReport(r.creditor, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"), "can identify more than one transfer")
}

func TestConcurrentResendsOfAReturnWithoutAReturnIDPayOnce(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 2)
	debtor, creditor := ledger.Nodes[0], ledger.Nodes[1]
	finalizeOperation := func(node *apitest.Node, id string) {
		ledger.FinalizeUntil(id+" is terminal", func() bool {
			return must(node.Client.GetTransfer(t.Context(), node.Member, id, client.Options{})).Status.IsTerminal()
		})
	}
	must(debtor.Client.SubmitMessage(t.Context(), []byte(formatTransferMessage(1)), client.MessageOptions{}, client.Options{}))
	finalizeOperation(debtor, apitest.FormatUETR(1))
	submitReturn := func(messageID, returnID string) (client.MessageReport, error) {
		message := formatReturnOf("<OrgnlUETR>" + apitest.FormatUETR(1) + "</OrgnlUETR>")
		message = strings.NewReplacer("<MsgId>M1", "<MsgId>"+messageID, "<RtrId>R1</RtrId>", returnID).Replace(message)
		return creditor.Client.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{}, client.Options{})
	}

	reports := make([]client.MessageReport, 8)
	var group sync.WaitGroup
	for index := range reports {
		group.Go(func() { reports[index] = must(submitReturn("M"+strconv.Itoa(index), "")) })
	}
	group.Wait()
	for _, report := range append(reports, must(submitReturn("M8", "<RtrId>R2</RtrId>"))) {
		finalizeOperation(creditor, report.Transactions[0].ClearingReference)
	}
	require.Equal(t, "1.00", must(creditor.Client.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
	_, err := submitReturn("M9", "")
	require.ErrorContains(t, err, "already has")
}

func TestReturnWithoutAReturnIDIsRefusedAfterAReturnOfAnotherNode(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, 500)
	s.commitOperation(transfer)
	message := must(iso20022.Parse([]byte(strings.Replace(formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1))))
	memo := must(must(message.GetPayment(0)).EncodeMemo())
	// The first return reaches the ledger without the creditor's outbox.
	var proof client.OriginalProof
	require.NoError(t, json.Unmarshal(s.requireResponse("200", s.creditor, getOperationPath(transfer)+"/proof", nil).body, &proof))
	basis := must(protocol.DecodeEntryProof(proof.Encoded))
	first := protocol.Link{Original: must(basis.Operation.GetOriginal(basis.Position)), Reason: "FOCR"}.BuildOperation(protocol.KindReturn)
	first.ID, first.Amount = newScenarioTransfer(3, 0).ID, 100
	first.Extensions = first.Extensions.ReplaceValue(protocol.ExtensionEntryProof, proof.Encoded)
	s.ExecuteOperations(first)

	resent, _ := newLinkedRequest(2, transfer, "amount", "1.00", "reason", "FOCR", "memo", memo)
	s.requireResponse("202 pending", s.creditor, "/v1/returns", resent)
	s.Commit()
	require.Equal(t, "AM05", finalizeOperation(t, s.Ledger, s.creditor, resent["id"]).Reason)
	resent, _ = newLinkedRequest(4, transfer, "amount", "1.00", "reason", "FOCR", "memo", memo)
	s.requireResponse("409", s.creditor, "/v1/returns", resent)
	delete(resent, "memo")
	s.requireResponse("202 pending", s.creditor, "/v1/returns", resent)
}
