package api_test

import (
	"regexp"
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
	t.Parallel()
	r := newMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	message := strings.Replace(formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "<RtrId>R1</RtrId>", "", 1)
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1), "already has")
	r.expectReport(r.creditor, message, "ACSC: ACSC/")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "one of the two has no RtrId")
	require.Equal(t, "1.00", must(r.creditor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).ReturnedAmount)
}

func TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHas(t *testing.T) {
	t.Parallel()
	message := strings.Replace(formatTransferMessage(1), "10.00", "1000005", 1)
	for name, message := range map[string]string{"stated ID": message, "derived ID": uetrPattern.ReplaceAllString(message, "")} {
		t.Run(name, func(t *testing.T) {
			r := newMessageLedger(t)
			submitMessage := func(messageID string) string {
				encoded := []byte(strings.Replace(message, "<MsgId>M1", "<MsgId>"+messageID, 1))
				return must(r.debtor.SubmitMessage(t.Context(), encoded, client.MessageOptions{Reference: "17", RetriesRejected: true}, untilTerminal)).Transactions[0].Status
			}
			for _, messageID := range []string{"M1", "M2", "M3"} {
				require.Equal(t, "RJCT", submitMessage(messageID))
			}
			funding := newTransfer("5")
			funding.Creditor = remitter
			r.expectState(client.StatusFinal, "")(r.other.SubmitTransfer(t.Context(), funding, untilTerminal))
			r.AdvanceTime(0)
			require.Equal(t, "RJCT", submitMessage("M2"))
			require.Equal(t, "ACSC", submitMessage("M4"))
		})
	}
}

func TestMessageRetriesATransactionOnceAlsoAfterAnotherMessageHasChangedIt(t *testing.T) {
	t.Parallel()
	r := newMessageLedger(t)
	submitMessage := func(messageID, amount string) (client.MessageReport, error) {
		message := strings.NewReplacer("<MsgId>M1", "<MsgId>"+messageID, "10.00", amount).Replace(formatTransferMessage(1))
		return r.debtor.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{RetriesRejected: true}, untilTerminal)
	}
	for _, request := range [][2]string{{"M1", "1000005"}, {"M2", "1000005"}, {"M3", "1000004"}} {
		require.Equal(t, "RJCT", must(submitMessage(request[0], request[1])).Transactions[0].Status)
	}
	_, err := submitMessage("M2", "1000005")
	require.ErrorContains(t, err, "needs a new MsgId")
}

func TestMessageRetriesATransactionOnceWhateverItsCreationTimeAndBusinessHeader(t *testing.T) {
	t.Parallel()
	message := strings.Replace(formatTransferMessage(1), "10.00", "1000005", 1)
	for name, message := range map[string]string{"stated ID": message, "derived ID": uetrPattern.ReplaceAllString(message, "")} {
		t.Run(name, func(t *testing.T) {
			r := newMessageLedger(t)
			submitMessage := func(message string) string {
				return must(r.debtor.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{Reference: "17", RetriesRejected: true}, untilTerminal)).Transactions[0].Status
			}
			retry := strings.Replace(message, "<MsgId>M1", "<MsgId>M2", 1)
			require.Equal(t, "RJCT", submitMessage(message))
			require.Equal(t, "RJCT", submitMessage(retry))
			funding := newTransfer("5")
			funding.Creditor = remitter
			r.expectState(client.StatusFinal, "")(r.other.SubmitTransfer(t.Context(), funding, untilTerminal))
			r.AdvanceTime(0)
			require.Equal(t, "RJCT", submitMessage(regexp.MustCompile(`<CreDtTm>[^<]*`).ReplaceAllString(retry, "<CreDtTm>2020-01-25T08:00:07Z")))
			// PssblDplct needs a UETR.
			header := "<AppHdr><BizMsgIdr>B1</BizMsgIdr><PssblDplct>" + strconv.FormatBool(uetrPattern.MatchString(retry)) + "</PssblDplct></AppHdr>"
			require.Equal(t, "RJCT", submitMessage("<Envelope>"+header+retry[strings.Index(retry, "<Document"):]+"</Envelope>"))
			require.Equal(t, "ACSC", submitMessage(strings.Replace(message, "<MsgId>M1", "<MsgId>M3", 1)))
		})
	}
}

func TestEndToEndIDWithAnAttributeIsFoundBySearchesAndReturns(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	second := formatEditedTransfer(2, "<EndToEndId>E2E-2", `<EndToEndId xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="Max35Text">E2E-1`)
	r.expectReport(r.debtor, strings.Replace(second, "<MsgId>M1", "<MsgId>M2", 1), "ACSC: ACSC/")
	require.Len(t, must(r.creditor.SearchTransfers(t.Context(), client.SearchQuery{Reference: "E2E-1"})).Transfers, 2)
	r.expectReport(r.creditor, formatReturnOf("<OrgnlEndToEndId>E2E-1</OrgnlEndToEndId>"), "can identify more than one transfer")
}

func TestConcurrentResendsOfAReturnWithoutAReturnIDPayOnce(t *testing.T) {
	t.Parallel()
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
