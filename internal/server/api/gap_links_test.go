package api_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func TestReceiptProvesAReleasedReservationBeforeAGapAtBothParties(t *testing.T) {
	for name, release := range map[string]func(*idScenario, protocol.Operation){
		"refusal": func(s *idScenario, reserved protocol.Operation) {
			s.decideTransfer("/v1/refusals", reserved, "reason", "AC04")
		},
		"timeout": func(s *idScenario, reserved protocol.Operation) {
			for s.debtor.GetStore().GetHead().Records.IsReserved(reserved.GetKey()) {
				s.AdvanceTime(10 * time.Second) // A longer interval counts as a stall.
				s.CommitOperations()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, reserved := newIDScenario(t), newScenarioTransfer(1, 500)
			s.requireAcceptance()
			s.commitOtherTransfers(100, 5)
			s.commitOperation(reserved)
			s.StopNode(s.debtor)
			s.StopNode(s.creditor)
			s.commitOtherTransfers(200, 70)
			s.StartFromSnapshot(s.debtor)
			s.StartFromSnapshot(s.creditor)
			release(s, reserved)
			s.finalizeUntilLookup("200 rejected", reserved, s.debtor)
			s.requireResponse("200 rejected", s.debtor, getOperationPath(reserved)+"/receipt", nil)
			s.requireResponse("200 rejected", s.creditor, getOperationPath(reserved)+"/receipt", nil)
		})
	}
}

func TestReceiptsFromBeforeAndInsideAGapHaveACheckpointOfTheCurrentEpoch(t *testing.T) {
	s, earlier, backfilled := newIDScenario(t), newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.commitOperation(earlier)
	s.StopNode(s.debtor)
	s.commitOtherTransfers(100, 70)
	s.commitOperation(backfilled)
	s.StartFromSnapshot(s.debtor)
	s.FillGaps(s.debtor)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: "127.0.0.1:9"}}
	s.CommitOperations(update.BuildOperation(creditorMember, protocol.OperationID{9}, 0))
	last := s.commitOperation(newScenarioTransfer(300, 1))
	for _, paid := range []protocol.Operation{earlier, backfilled} {
		var actual receipt.Receipt
		require.NoError(t, json.Unmarshal(s.requireResponse("200 final", s.debtor, getOperationPath(paid)+"/receipt", nil).body, &actual))
		require.Equal(t, last.Position+1, actual.Checkpoint.LedgerSize)
	}
}

func TestStreamedResponseIsRefusedBeforeAReturnOfATransferInAGap(t *testing.T) {
	s, paid := newIDScenario(t), newScenarioTransfer(1, 500)
	s.StopNode(s.debtor)
	s.commitOperation(paid)
	s.StartFromSnapshot(s.debtor)
	s.commitOtherTransfers(50, 1)
	from := url.QueryEscape(s.GetTime().UTC().Format(time.RFC3339Nano))
	var earlier []protocol.Operation
	for number := range uint64(1200) {
		earlier = append(earlier, newScenarioTransfer(100+number, 1))
	}
	s.CommitOperations(earlier...)
	s.decideTransfer("/v1/returns", paid, "amount", "5.00", "reason", "FOCR")
	path := fmt.Sprintf("/v1/accounts/%s/%s/statement?format=camt.053&from=%s", s.debtor.Member, paid.DebitAccount, from)
	s.requireResponse("410 retryable", s.debtor, path, nil)
}
