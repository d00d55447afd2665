package api_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOriginalThatCanStillBePaidIsNotRefusedPermanently(t *testing.T) {
	t.Parallel()
	for name, commitUnpaid := range map[string]func(*idScenario, protocol.Operation){
		"lack of funds": func(s *idScenario, transfer protocol.Operation) {
			transfer.Amount = uncoveredAmount
			s.commitOperation(transfer)
		},
		"expiry": func(s *idScenario, transfer protocol.Operation) { s.commitExpiry(transfer) },
		"reservation": func(s *idScenario, transfer protocol.Operation) {
			s.requireAcceptance()
			s.commitOperation(transfer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, transfer := newVersion3Scenario(t), newScenarioTransfer(1, 500)
			commitUnpaid(s, transfer)
			body, _ := newLinkedRequest(1, transfer, "amount", "1.00", "reason", "FOCR")
			s.requireResponse("409 original_id retryable", s.creditor, "/v1/returns", body)
			if name != "reservation" { // Its ID has no later position.
				s.requireResponse("409 position retryable", s.creditor, getOperationPath(transfer)+"/receipt?position=1000", nil)
			}
			s.creditor.SetState(client.NodeStalled)
			s.requireResponse("503 retryable", s.creditor, "/v1/returns", body)
		})
	}
}

func TestOriginalThatCannotBePaidIsRefusedPermanently(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, 500)
	transfer.CreditAccount = []byte("unknown")
	s.commitOperation(transfer)
	body, _ := newLinkedRequest(1, transfer, "amount", "1.00", "reason", "FOCR")
	s.requireResponse("409 original_id", s.creditor, "/v1/returns", body)
	s.requireResponse("422 position", s.creditor, getOperationPath(transfer)+"/receipt?position=1000", nil)
}
