package api_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newLongTransfer returns a transfer that outlasts StartFromSnapshot.
func (s *idScenario) newLongTransfer(number, amount uint64) protocol.Operation {
	transfer := newScenarioTransfer(number, amount)
	transfer.ExpiresAtMs = s.GetTime().Add(50 * time.Minute).UnixMilli()
	return transfer
}

// listEvents returns the events of node up to the debit of a new transfer, without that.
func (s *idScenario) listEvents(node *apitest.Node) (events []string) {
	last := newScenarioTransfer(1000, 1)
	s.commitOperation(last)
	for event, err := range node.Client.StreamEvents(s.t.Context(), client.EventQuery{}) {
		require.NoError(s.t, err)
		if event.ID == last.ID.String() {
			break
		}
		events = append(events, fmt.Sprint(event.Event, " ", event.ID[len(event.ID)-1:]))
	}
	return events
}

func TestAcknowledgedTransferOutlastsAGap(t *testing.T) {
	s := newIDScenario(t)
	unsent, paid := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	for _, transfer := range []protocol.Operation{unsent, paid} {
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	s.StopNode(s.debtor)
	s.commitOperation(paid)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	for _, transfer := range []protocol.Operation{unsent, paid} {
		require.Equal(t, client.CodeOutcomeUnknown, s.requireLookup("503 retryable", transfer, s.debtor).problem.Code)
		s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	var page client.TransferPage
	require.NoError(t, json.Unmarshal(s.requireResponse("200", s.debtor, "/v1/transfers?status=pending", nil).body, &page))
	require.Len(t, page.Transfers, 2)
	s.FillGaps(s.debtor)
	s.finalizeUntilLookup("200 expired", unsent, s.debtor)
	s.requireLookup("200 final", paid, s.debtor)
	require.Equal(t, []string{"debit 2", "expiry 1"}, s.listEvents(s.debtor))
}

func TestUnpaidAttemptIsNotReportedIfMissingHistoryFollowsIt(t *testing.T) {
	s := newVersion3Scenario(t)
	rejected, expired, refused := newScenarioTransfer(1, uncoveredAmount), newScenarioTransfer(2, 500), newScenarioTransfer(3, 500)
	refused.CreditAccount = []byte("absent")
	rejection, marker := s.commitOperation(rejected), s.commitExpiry(expired)
	s.commitOperation(refused)
	s.StopNode(s.creditor)
	retries := []protocol.Operation{newFollowingAttempt(s.newLongTransfer(1, 500), rejection), newFollowingAttempt(s.newLongTransfer(2, 500), marker)}
	retries[0].Creditor, retries[1].Creditor = 3, 3
	require.Len(t, s.CommitOperations(retries...), 2)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	for range 2 {
		for _, retry := range retries {
			s.requireLookup("410 retryable", retry, s.creditor)
			s.requireResponse("410 retryable", s.creditor, getOperationPath(retry)+"/receipt", nil)
			require.Equal(t, client.CodeHistoryPruned, s.submitBatch(s.creditor, retry).Error.Code, "a repeat of the paid batch")
		}
		s.requireLookup("200 rejected", refused, s.creditor)
		s.requireResponse("200 rejected", s.creditor, fmt.Sprint(getOperationPath(rejected), "/receipt?position=", rejection.Position), nil)
		s.FillGaps(s.creditor)
	}
}

func TestRepeatOfAnOldBatchIsNotTooLateAtANodeWithoutItsEntry(t *testing.T) {
	s := newIDScenario(t)
	s.StopNode(s.creditor)
	paid := s.newLongTransfer(1, 500)
	paid.Creditor = 3
	s.commitOperation(paid)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	require.Equal(t, client.CodeHistoryPruned, s.submitBatch(s.creditor, paid).Error.Code)
}

func TestNoAttemptFollowsAnOutcomeInAGap(t *testing.T) {
	s := newVersion3Scenario(t)
	s.StopNode(s.debtor)
	named := newFollowingAttempt(newScenarioTransfer(1, 500), s.commitExpiry(newScenarioTransfer(1, 500)))
	s.commitExpiry(newScenarioTransfer(2, 500))
	funded := newFollowingAttempt(newScenarioTransfer(3, 500), s.commitOperation(newScenarioTransfer(3, uncoveredAmount)))
	s.commitOperation(newScenarioTransfer(4, 500))
	s.StartFromSnapshot(s.debtor)
	s.requireLookup("410 retryable", funded, s.debtor)
	s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(newScenarioTransfer(3, uncoveredAmount)))
	s.requireResponse("410 consumed", s.debtor, "/v1/transfers", convertToTransferRequest(newScenarioTransfer(4, 500)))
	for _, attempt := range []protocol.Operation{named, s.newLongTransfer(2, 500), funded} {
		s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(attempt))
	}
}

func TestExpiryWhoseMarkerIsInAGapHasOneEvent(t *testing.T) {
	s := newVersion3Scenario(t)
	transfer := newScenarioTransfer(1, 500)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.StopNode(s.debtor)
	s.AdvanceTime(10 * time.Minute)
	s.CommitOperations()
	s.commitExpiry(transfer)
	s.StartFromSnapshot(s.debtor)
	require.Equal(t, client.CodeOutcomeUnknown, s.requireLookup("503 retryable", transfer, s.debtor).problem.Code)
	s.FillGaps(s.debtor)
	s.finalizeUntilLookup("200 expired", transfer, s.debtor)
	require.Equal(t, []string{"expiry 1"}, s.listEvents(s.debtor))
}

func TestRelayedExpiryIsUnknownOnceItsMarkerIsPruned(t *testing.T) {
	s := newVersion3Scenario(t)
	transfer := newScenarioTransfer(1, 500)
	transfer.Creditor, transfer.ExpiresAtMs = 3, time.Now().Add(time.Minute).UnixMilli()
	require.Nil(t, s.submitBatch(s.creditor, transfer).Error)
	s.StopNode(s.creditor)
	s.commitExpiry(transfer)
	s.StartFromSnapshot(s.creditor)
	s.finalizeUntilLookup("200 expired", transfer, s.creditor)
	s.StopNode(s.creditor)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	s.requireLookup("410 retryable", transfer, s.creditor)
}

func TestMissingOriginalSaysNothingAboutTheIDOfALinkedRequest(t *testing.T) {
	s := newIDScenario(t)
	paid, reserved := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.commitOperation(paid)
	s.requireAcceptance()
	s.commitOperation(reserved)
	first, firstPayment := newLinkedRequest(1, paid, "amount", "1.00", "reason", "FOCR", "expires_at", s.GetTime().Add(50*time.Minute).Format(time.RFC3339))
	s.requireResponse("202 pending", s.creditor, "/v1/returns", first)
	s.StopNode(s.creditor)
	s.DeleteState(s.creditor)
	s.StartFromSnapshot(s.creditor)
	s.requireResponse("202 pending", s.creditor, "/v1/returns", first)
	s.finalizeUntilLookup("200 final", firstPayment, s.creditor)
	s.requireResponse("200 final", s.creditor, "/v1/returns", first)
	first["amount"] = "2.00"
	s.requireResponse("409 id", s.creditor, "/v1/returns", first)

	second, _ := newLinkedRequest(2, paid, "amount", "1.00", "reason", "FOCR")
	acceptance, _ := newLinkedRequest(3, reserved)
	refusal, _ := newLinkedRequest(4, reserved, "reason", "RR04")
	bodies := map[string]any{"/v1/returns": second, "/v1/acceptances": acceptance, "/v1/refusals": refusal}
	for path, body := range bodies {
		s.requireResponse("410 original_id retryable", s.creditor, path, body)
	}
	s.FillGaps(s.creditor)
	for path, body := range bodies {
		s.requireResponse("202 pending", s.creditor, path, body)
	}
}

func TestListingByIDOmitsNoTransferInAGap(t *testing.T) {
	for name, passesWindow := range map[string]bool{"within the ID index": false, "before the ID index": true} {
		t.Run(name, func(t *testing.T) {
			s := newIDScenario(t)
			held, missed := newScenarioTransfer(1, 500), newScenarioTransfer(1, 500)
			held.Member = 3
			s.commitOperation(held)
			s.StopNode(s.creditor)
			s.commitOperation(missed)
			if passesWindow {
				s.PassDuplicateWindow()
			}
			s.StartFromSnapshot(s.creditor)
			path := "/v1/transfers?id=" + missed.ID.String()
			s.requireResponse("410", s.creditor, path, nil)
			s.FillGaps(s.creditor)
			var page client.TransferPage
			require.NoError(t, json.Unmarshal(s.requireResponse("200", s.creditor, path, nil).body, &page))
			require.Len(t, page.Transfers, 2)
		})
	}
}

func TestGapRefusesOnlyWhatCanPayTwice(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	s.StopNode(s.creditor)
	s.PassDuplicateWindow()
	s.DeleteState(s.creditor)
	s.StartFromSnapshot(s.creditor)
	accepted, refused := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.CommitOperations(accepted, refused)
	acceptance, _ := newLinkedRequest(1, accepted)
	refusal, _ := newLinkedRequest(2, refused, "reason", "RR04")
	s.requireResponse("202 pending", s.creditor, "/v1/acceptances", acceptance)
	s.requireResponse("202 pending", s.creditor, "/v1/refusals", refusal)
	s.finalizeUntilLookup("200 final", accepted, s.creditor)
	s.finalizeUntilLookup("200 rejected", refused, s.creditor)
	payment, _ := newLinkedRequest(3, accepted, "amount", "1.00", "reason", "FOCR")
	s.requireResponse("503 retryable", s.creditor, "/v1/returns", payment)
}

func TestAccountPolicyInAGapIsNotExecutedAgain(t *testing.T) {
	s := newIDScenario(t)
	var requests []client.AccountPolicyRequest
	s.StopNode(s.creditor)
	for index, rule := range []protocol.IncomingRule{protocol.IncomingAutomatic, protocol.IncomingClosed, protocol.IncomingAutomatic} {
		id := protocol.OperationID{byte(index + 1)}
		s.commitOperation(protocol.Operation{
			Kind: protocol.KindAccountPolicy, Member: creditorMember, Creditor: creditorMember, ID: id, CreditAccount: []byte("usd"), Payload: protocol.AccountPolicy{Incoming: rule}.AppendTo(nil),
		})
		requests = append(requests, client.AccountPolicyRequest{ID: id.String(), Account: "usd", Incoming: rule.String()})
	}
	s.PassDuplicateWindow()
	s.DeleteState(s.creditor)
	s.StartFromSnapshot(s.creditor)
	for _, request := range requests {
		s.requireResponse("503 retryable", s.creditor, "/v1/account-policies", request)
	}
	s.FillGaps(s.creditor)
	for _, request := range requests {
		s.requireResponse("200 final", s.creditor, "/v1/account-policies", request)
	}
}

func TestGapRefusesRecallsAndTheirRefusalsOnlyIfItMayHoldThem(t *testing.T) {
	s := newIDScenario(t)
	submitRecall := func(expected string, number uint64, original protocol.Operation) protocol.Operation {
		recall := newScenarioTransfer(number, 0)
		s.requireResponse(expected, s.debtor, "/v1/recalls", client.RecallRequest{ID: recall.ID.String(), OriginalID: original.ID.String(), Reason: "DUPL"})
		return recall
	}
	submitRefusal := func(expected string, number uint64, recall protocol.Operation) protocol.Operation {
		body, refusal := newLinkedRequest(number, recall, "reason", "LEGL")
		s.requireResponse(expected, s.creditor, "/v1/refusals", body)
		return refusal
	}
	createGap := func(node *apitest.Node, transferNumber uint64) {
		s.StopNode(node)
		s.CommitOperations(newScenarioTransfer(transferNumber, 1))
		s.PassDuplicateWindow()
		s.StartFromSnapshot(node)
	}
	earlierTransfer, laterTransfer := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.CommitOperations(earlierTransfer)
	earlierRecall := submitRecall("202 pending", 11, earlierTransfer)
	s.finalizeUntilLookup("200 final", earlierRecall, s.creditor)

	createGap(s.creditor, 31)
	submitRefusal("503 retryable", 21, earlierRecall)
	laterRecall := submitRecall("202 pending", 12, earlierTransfer)
	s.finalizeUntilLookup("200 final", laterRecall, s.creditor)
	s.finalizeUntilLookup("200 final", submitRefusal("202 pending", 22, laterRecall), s.creditor)
	s.FillGaps(s.creditor)
	s.finalizeUntilLookup("200 final", submitRefusal("202 pending", 21, earlierRecall), s.creditor)

	createGap(s.debtor, 32)
	submitRecall("503 retryable", 13, earlierTransfer)
	s.CommitOperations(laterTransfer)
	s.finalizeUntilLookup("200 final", submitRecall("202 pending", 14, laterTransfer), s.debtor)
	s.FillGaps(s.debtor)
	submitRecall("202 pending", 13, earlierTransfer)
}

func TestDecisionIsNotDescribedWithoutTheMemoOfItsTransfer(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	transfer := newScenarioTransfer(1, 500)
	request := convertToTransferRequest(transfer)
	request.Memo = "for customer 17"
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", request)
	s.finalizeUntilLookup("200 reserved", transfer, s.debtor)
	s.StopNode(s.debtor)
	s.DeleteState(s.debtor)
	s.StartFromSnapshot(s.debtor)
	from := s.GetTime().UTC().Format(time.RFC3339Nano)
	body, refusal := newLinkedRequest(1, transfer, "reason", "RR04")
	s.requireResponse("202 pending", s.creditor, "/v1/refusals", body)
	position := *s.finalizeUntilLookup("200 final", refusal, s.creditor).Position
	paths := []string{getOperationPath(refusal), fmt.Sprint("/v1/ledger?from=", position), "/v1/accounts/member-001/usd/statement?from=" + from}
	for _, path := range paths {
		s.requireResponse("410 retryable", s.debtor, path, nil)
	}
	s.requireResponse("200 final", s.debtor, getOperationPath(refusal)+"?omit_memos=true", nil)
	for event, err := range s.debtor.Client.StreamEvents(t.Context(), client.EventQuery{Cursor: fmt.Sprint(position)}) {
		require.True(t, client.HasCode(err, client.CodeHistoryPruned), "event %+v with error %v", event, err)
		break
	}
	s.FillGaps(s.debtor)
	for _, path := range paths {
		require.Contains(t, string(s.sendRequest(s.debtor, path, nil).body), request.Memo)
	}
	remittances{t: t}.assertEvents(s.debtor.Client, client.EventQuery{Cursor: fmt.Sprint(position)}, "credit refusal final [for customer 17]")
}
