package api_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// commitOtherTransfers commits transfers between two members that have no node.
func (s *idScenario) commitOtherTransfers(firstNumber, count uint64) {
	var transfers []protocol.Operation
	for number := range count {
		transfer := newScenarioTransfer(firstNumber+number, 1)
		transfer.Member, transfer.Creditor = 3, 3
		transfers = append(transfers, transfer)
	}
	s.CommitOperations(transfers...)
}

func TestReturnOfAHeldTransferFetchesTheAuditPathThatALaterGapHides(t *testing.T) {
	t.Parallel()
	for name, holder := range map[string]protocol.MemberIndex{"from the debtor, which has pruned": debtorMember, "from a member with all history": archiveMember, "from nobody": creditorMember} {
		t.Run(name, func(t *testing.T) {
			s, paid := newIDScenario(t), newScenarioTransfer(1, 500)
			s.commitOtherTransfers(100, 5)
			s.commitOperation(paid)
			s.StopNode(s.creditor)
			s.commitOtherTransfers(200, 70)
			s.StartFromSnapshot(s.creditor)
			s.commitOtherTransfers(300, 9)
			if holder != archiveMember {
				s.PruneHistory(s.archive)
			}
			if holder == debtorMember {
				s.PruneHistory(s.debtor)
			} else {
				s.StopNode(s.debtor)
				s.DeleteState(s.debtor)
				s.StartFromSnapshot(s.debtor)
			}
			returnPayment := func(number uint64) {
				body, payment := newLinkedRequest(number, paid, "amount", "1.00", "reason", "FOCR")
				s.requireResponse("202 pending", s.creditor, "/v1/returns", body)
				s.finalizeUntilLookup("200 final", payment, s.creditor)
			}
			if holder == creditorMember {
				body, _ := newLinkedRequest(1, paid, "amount", "1.00", "reason", "FOCR")
				s.requireResponse("410 original_id retryable", s.creditor, "/v1/returns", body)
				return
			}
			s.requireResponse("200", s.creditor, getOperationPath(paid)+"/proof", nil)
			returnPayment(1)

			// The stored path serves without a peer, also after the log has grown and is pruned.
			s.commitOtherTransfers(400, 200)
			s.PruneHistory(s.creditor)
			s.PruneHistory(s.archive)
			s.StopNode(s.debtor)
			returnPayment(2)
			s.requireResponse("200 final", s.creditor, getOperationPath(paid)+"/receipt", nil)
		})
	}
}
