package clientcommands_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDryRunFailsIfTheNodeCannotPay(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(5, 5, 5)))
	send := newExportCommand(t, "1") + " --dry-run"
	expectOutput(t, send, "unsent")
	change := &governance.Change{Suspend: []string{"member-000"}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(5) {
			ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.New(), 0))
		}
	}
	expectError(t, send, "its member is suspended or removed")
}

func TestRetriedRowKeepsItsUETR(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 2)
	ledger.StartFinalizingWithHeartbeat()
	asCreditor := " --api-url " + ledger.Nodes[1].URL + " --token-file " + writeFile(t, "token", []byte(ledger.Nodes[1].Token))
	send, uetr := newFileCommand(t, "uetr,"+payrollHeader+apitest.FormatUETR(1)+",usd,member-001,usd,1,USD,\n"), "<UETR>"+apitest.FormatUETR(1)+"</UETR>"
	setIncomingPolicy(t, ledger, "closed")
	require.Equal(t, "rejected/AC04", formatStatuses(runFile(t, send)))
	setIncomingPolicy(t, ledger, "require_acceptance")
	retry := runFile(t, send+" --retry-rejected --no-wait")[0]
	require.Equal(t, client.StatusReserved, retry.Status)
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	show := "transfer show member-000/" + retry.ID + " --format pacs.008" + asCreditor
	expectOutput(t, show, uetr, iso20022.ReservedInstruction)
	expectOutput(t, "transfer accept member-000/"+retry.ID+asCreditor, "final")
	require.NotContains(t, expectOutput(t, show, uetr), iso20022.ReservedInstruction)
	require.Equal(t, "final", formatStatuses(runFile(t, send)))
	for _, flags := range []string{"", asCreditor} {
		expectOutput(t, "statement usd --format camt.053"+flags, uetr)
	}
}

func TestRepeatedCancellationsLeaveARetry(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	const runCount = 2
	key := protocol.OperationKey{ID: uuid.MustParse(apitest.FormatUETR(1))}
	for range 1 + protocol.MaxRetryCount - runCount { // These are the entries of the earlier runs, which would each take two slots.
		ledger.CommitOperations(*protocol.NewCancellation(key, 0))
		key.ID = protocol.DeriveRetryID(key.ID)
	}
	ledger.StartFinalizingWithHeartbeat()
	send := newFileCommand(t, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
	for range runCount {
		expectOutput(t, send+" --cancel")
	}
	require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected")))
}
