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

func (s *idScenario) decideTransfer(path string, transfer protocol.Operation, fields ...string) {
	body, decision := newLinkedRequest(1, transfer, fields...)
	s.requireResponse("202 pending", s.creditor, path, body)
	s.finalizeUntilLookup("200 final", decision, s.creditor)
}

func TestReceiptProvesAReservationBeforeAGap(t *testing.T) {
	s, reserved := newIDScenario(t), newScenarioTransfer(1, 500)
	s.requireAcceptance()
	s.commitOtherTransfers(100, 5)
	s.commitOperation(reserved)
	s.StopNode(s.debtor)
	s.commitOtherTransfers(200, 70)
	s.StartFromSnapshot(s.debtor)
	s.decideTransfer("/v1/acceptances", reserved)
	s.finalizeUntilLookup("200 final", reserved, s.debtor)
	s.requireResponse("200 final", s.debtor, getOperationPath(reserved)+"/receipt", nil)
}

func TestReceiptOfAPrunedEntryHasACheckpointOfTheCurrentEpoch(t *testing.T) {
	s, paid := newIDScenario(t), newScenarioTransfer(1, 500)
	s.commitOperation(paid)
	s.commitOtherTransfers(100, 5)
	s.PruneHistory(s.debtor)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: "127.0.0.1:9"}}
	s.CommitOperations(update.BuildOperation(creditorMember, protocol.OperationID{9}, 0))
	s.commitOtherTransfers(200, 70)
	s.PruneHistory(s.debtor)
	last := s.commitOperation(newScenarioTransfer(300, 1))
	var actual receipt.Receipt
	require.NoError(t, json.Unmarshal(s.requireResponse("200 final", s.debtor, getOperationPath(paid)+"/receipt", nil).body, &actual))
	require.Equal(t, last.Position+1, actual.Checkpoint.LedgerSize)
}

func TestStreamedResponseIsRefusedBeforeADecisionWhoseTransferIsInAGap(t *testing.T) {
	s, reserved := newIDScenario(t), newScenarioTransfer(1, 500)
	s.requireAcceptance()
	s.StopNode(s.debtor)
	position := s.commitOperation(reserved).Position
	s.StartFromSnapshot(s.debtor)
	s.commitOtherTransfers(50, 1)
	from := url.QueryEscape(s.GetTime().UTC().Format(time.RFC3339Nano))
	var earlier []protocol.Operation
	for number := range uint64(1200) {
		earlier = append(earlier, newScenarioTransfer(100+number, 1))
		earlier[number].Creditor = archiveMember
	}
	s.CommitOperations(earlier...)
	s.decideTransfer("/v1/refusals", reserved, "reason", "AC04")
	paths := []string{
		fmt.Sprintf("/v1/ledger?limit=10000&from=%d", position+1),
		fmt.Sprintf("/v1/accounts/%s/%s/statement?format=camt.053&from=%s", s.debtor.Member, reserved.DebitAccount, from),
	}
	for _, path := range paths {
		s.requireResponse("410 retryable", s.debtor, path, nil)
	}
	s.FillGaps(s.debtor)
	s.requireResponse("200", s.debtor, paths[0], nil)
}
