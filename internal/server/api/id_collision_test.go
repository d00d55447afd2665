package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newCollisionScenario has the rules of protocol version 2, the last one that stored a marker under the ID of another entry.
func newCollisionScenario(t *testing.T) *idScenario {
	t.Parallel()
	return convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion2Fixture(4, 4, 4)))
}

func TestMarkerUnderTheIDOfATransferHidesNothing(t *testing.T) {
	s := newCollisionScenario(t)
	paid, rejected, reserved := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500), newScenarioTransfer(3, 500)
	rejected.CreditAccount = []byte("absent")
	for _, test := range []struct {
		transfer protocol.Operation
		expected string
	}{{paid, "200 final"}, {rejected, "200 rejected"}, {reserved, "200 reserved"}} {
		if test.transfer.ID == reserved.ID {
			s.requireAcceptance()
		}
		entry := s.commitOperation(test.transfer)
		s.commitExpiry(newFollowingAttempt(newCollidingTransfer(test.transfer), entry))
		for _, node := range s.Nodes {
			for _, suffix := range []string{"", "/receipt"} {
				actual := s.requireResponse(test.expected, node, getOperationPath(test.transfer)+suffix, nil)
				require.Equal(t, []any{"transfer", entry.Position}, []any{actual.Type, *actual.Position})
			}
		}
	}
	s.requireResponse("200 final", s.debtor, "/v1/transfers", convertToTransferRequest(paid))
	body, payment := newLinkedRequest(1, paid, "amount", "5.00", "reason", "FOCR")
	s.requireResponse("202 pending", s.creditor, "/v1/returns", body)
	s.finalizeUntilLookup("200 final", payment, s.creditor)
	body, _ = newLinkedRequest(2, reserved)
	s.requireResponse("202 pending", s.creditor, "/v1/acceptances", body)
	s.finalizeUntilLookup("200 final", reserved, s.archive)
}

func TestCreditorKeepsItsCreditWithoutTheMarkerThatReplacedIt(t *testing.T) {
	s := newCollisionScenario(t)
	paid := newScenarioTransfer(1, 500)
	entry := s.commitOperation(paid)
	s.StopNode(s.creditor)
	s.commitExpiry(newFollowingAttempt(newCollidingTransfer(paid), entry))
	s.StartFromSnapshot(s.creditor)
	s.requireLookup("200 final", paid, s.creditor)
}

func TestMarkerAfterTheDuplicateWindowHidesNoPayment(t *testing.T) {
	s := newIDScenario(t)
	paid := newScenarioTransfer(1, 500)
	s.commitOperation(paid)
	s.PassDuplicateWindow()
	s.commitExpiry(newCollidingTransfer(paid))
	s.commitExpiry(newScenarioTransfer(2, 1))
	require.Equal(t, "transfer", s.requireLookup("200 final", paid, s.Nodes...).Type)
}

func TestMarkerNeverPassesForAPayment(t *testing.T) {
	s := newVersion3Scenario(t)
	expired := newScenarioTransfer(1, 500)
	marker, unsent := s.commitExpiry(expired), newCollidingTransfer(expired)
	s.requireLookup("404 retryable", unsent, s.Nodes...)
	s.requireResponse("404 retryable", s.debtor, getOperationPath(unsent)+"/receipt", nil)
	proven := s.requireResponse("200 final", s.archive, fmt.Sprint(getOperationPath(unsent), "/receipt?position=", marker.Position), nil)
	require.Equal(t, "expiry_marker", proven.Type)

	withoutAttempt := s.commitOperation(*new(newScenarioTransfer(2, 500)).BuildExpiryMarker(0, false))
	s.requireLookup("404 retryable", *withoutAttempt.Operation, s.debtor)
}

func TestMarkerOfAMarkerLeavesTheTransferExpired(t *testing.T) {
	s := newCollisionScenario(t)
	transfer := newScenarioTransfer(1, 500)
	transfer.ExpiresAtMs = s.GetTime().UnixMilli() + 1
	s.commitExpiry(*transfer.BuildExpiryMarker(0, true))
	require.Equal(t, "5.00", s.requireLookup("200 expired", transfer, s.Nodes...).Amount)
	transfer.ExpiresAtMs = s.GetTime().Add(time.Minute).UnixMilli()
	s.requireResponse("200 expired", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.PassDuplicateWindow()
	s.requireResponse("200 expired", s.debtor, "/v1/transfers", convertToTransferRequest(newScenarioTransfer(1, 500)))
	transfer.ExpiresAtMs = s.GetTime().Add(time.Minute).UnixMilli()
	s.requireResponse("200 expired", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
}

func TestPendingTransferExpiresIfAMarkerTakesItsID(t *testing.T) {
	s := newVersion3Scenario(t)
	transfer := newScenarioTransfer(1, 500)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.commitExpiry(newCollidingTransfer(transfer))
	s.requireLookup("200 pending", transfer, s.debtor)
	s.AdvanceTime(10 * time.Minute)
	require.Equal(t, "transfer", s.finalizeUntilLookup("200 expired", transfer, s.debtor).Type)
}

func TestNodeTakesNoMarkerAndNoCollidingID(t *testing.T) {
	s := newVersion3Scenario(t)
	paid, pending := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.commitOperation(paid)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(pending))
	for _, other := range []protocol.Operation{paid, pending} {
		s.requireResponse("422 id", s.debtor, "/v1/transfers", convertToTransferRequest(newCollidingTransfer(other)))
	}
	fresh := newScenarioTransfer(3, 500)
	for _, node := range []*apitest.Node{s.debtor, s.archive} {
		for _, expiresAtMs := range []int64{0, s.GetTime().UnixMilli() - 1} {
			require.Equal(t, client.CodeMalformedRequest, s.submitBatch(node, *fresh.BuildExpiryMarker(expiresAtMs, true)).Error.Code)
		}
		require.Equal(t, client.CodeBatchRefused, s.submitBatch(node, fresh, *pending.BuildExpiryMarker(0, true)).Error.Code)
		require.Equal(t, client.CodeBatchRefused, s.submitBatch(node, fresh, newCollidingTransfer(fresh)).Error.Code)
		require.Equal(t, "id", s.submitBatch(node, newCollidingTransfer(paid)).Error.Field)
	}
}

func TestIDThatIsUsedAgainKeepsItsFirstPayment(t *testing.T) {
	s := newIDScenario(t)
	const reuseCount = 4
	for number := range uint64(reuseCount) {
		s.commitOperation(newScenarioTransfer(number+1, 500))
	}
	rejectedFirst := newScenarioTransfer(9, 500)
	rejectedFirst.CreditAccount = []byte("absent")
	s.commitOperation(rejectedFirst)
	s.PassDuplicateWindow()
	rejected, elsewhere := newScenarioTransfer(1, 1), newScenarioTransfer(2, 1)
	rejected.CreditAccount, elsewhere.Creditor = []byte("absent"), 3
	s.CommitOperations(rejected, elsewhere, newScenarioTransfer(3, uncoveredAmount), newScenarioTransfer(9, 500))
	s.commitExpiry(newScenarioTransfer(4, 1))
	for number := range uint64(reuseCount) {
		paid := newScenarioTransfer(number+1, 500)
		for _, node := range s.Nodes {
			require.Equal(t, number, *s.requireLookup("200 final", paid, node).Position)
		}
		body, payment := newLinkedRequest(number+1, paid, "amount", "5.00", "reason", "FOCR")
		s.requireResponse("202 pending", s.creditor, "/v1/returns", body)
		s.finalizeUntilLookup("200 final", payment, s.creditor)
	}
	s.requireLookup("200 final", rejectedFirst, s.Nodes...)
}

func TestFirstPaymentOfAnIDIsFoundBeforeTheIDIndex(t *testing.T) {
	s := newIDScenario(t)
	credit, foreign := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	foreign.Creditor = 3
	s.CommitOperations(credit, foreign)
	s.StopNode(s.creditor)
	s.StopNode(s.debtor)
	s.DeleteState(s.debtor)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	s.StartFromSnapshot(s.debtor)
	s.FillGaps(s.debtor)
	credit.CreditAccount, foreign.CreditAccount = []byte("absent"), []byte("absent")
	require.Len(t, s.CommitOperations(credit, foreign), 2)
	s.requireLookup("200 final", credit, s.Nodes...)
	s.requireLookup("200 final", foreign, s.Nodes...)
}

func TestReleasedReservationHidesNoLaterPaymentOfItsID(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	transfer := newScenarioTransfer(1, 500)
	s.commitOperation(transfer)
	s.PassDuplicateWindow()
	s.requireLookup("200 rejected", transfer, s.Nodes...)
	transfer.Creditor = 3
	s.commitOperation(transfer)
	s.requireLookup("200 final", transfer, s.Nodes...)
}

func TestAuditPassesWithIDsThatDifferByTheMarkerMask(t *testing.T) {
	s := newVersion3Scenario(t)
	first, second, third := newScenarioTransfer(1, 1), newScenarioTransfer(2, 1), newScenarioTransfer(3, 1)
	require.Len(t, s.CommitOperations(first, newCollidingTransfer(first), second), 3)
	// The marker makes the ledger read the toggled ID of the operations after it.
	require.Len(t, s.CommitOperations(newCollidingTransfer(second), *third.BuildExpiryMarker(0, true)), 2)
	s.requireLookup("200 final", first, s.Nodes...)
	remittances{t: t, other: s.archive.Client}.assertAuditPasses()
}

func TestIDWithManyRetriesKeepsItsStateBeforeTheIDIndex(t *testing.T) {
	s := newVersion3Scenario(t)
	s.StopNode(s.debtor)
	transfer := newScenarioTransfer(1, uncoveredAmount)
	last := s.commitOperation(transfer)
	for range 260 {
		last = s.commitOperation(newFollowingAttempt(transfer, last))
	}
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	s.FillGaps(s.debtor)
	require.Equal(t, last.Position, *s.requireLookup("200 rejected", transfer, s.archive, s.debtor).Position)
	s.requireResponse("200 rejected", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.requireResponse("200", s.debtor, "/v1/transfers?direction=outgoing", nil)
}
