package clientcommands_test

import (
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCancellationAtARemovedMemberDoesNotStopAnUndeterminedRow(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 2, protocoltest.NewFixture(5, 5, 5)))
	ledger.StartFinalizingWithHeartbeat()
	setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
	send := newExportCommand(t, "1")
	ledger.WaitUntilStatus(ledger.Nodes[0], runFile(t, send+" --no-wait")[0].ID, client.StatusReserved)
	change := &governance.Change{Remove: []string{"member-000"}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(4) {
			ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member+1, uuid.New(), 0))
		}
	}
	expectError(t, send+" --cancel", "1 of 1 payments were paid or reserved before their cancellation")
}
