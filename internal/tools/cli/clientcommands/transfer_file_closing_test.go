package clientcommands_test

import (
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRemovedMemberGetsTheReportOfAFileWithAReservedRow(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 2, protocoltest.NewFixture(5, 5, 5)))
	ledger.StartFinalizingWithHeartbeat()
	setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
	content := addIDs(payrollHeader + "usd,member-002,usd,1,USD,\nusd,member-001,usd,2,USD,\n")
	reservedID := runFile(t, newFileCommand(t, content)+" --no-wait")[1].ID
	ledger.WaitUntilStatus(ledger.Nodes[0], reservedID, client.StatusReserved)
	change := &governance.Change{Remove: []string{"member-000"}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(4) {
			ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member+1, uuid.New(), 0))
		}
	}
	send := newFileCommand(t, content+transferID+",usd,member-002,usd,3,USD,\n")
	require.Equal(t, "final undetermined refused/DNOR", formatStatuses(runFile(t, send)))
	expectError(t, send, "may be paid")
}

func TestPaymentsFileHasACancelledRow(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, fixture))
	genesis, err := ledger.Nodes[0].Client.GetGenesis(t.Context())
	require.NoError(t, err)
	audit := "audit --genesis " + writeFile(t, "genesis.json", genesis) + " --balances " + writeFile(t, "balances.csv", fixture.Balances)
	id := runFile(t, newExportCommand(t, "1")+" --no-wait")[0].ID
	ledger.DelayBatches(1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, "transfer cancel "+id, "DS02")
	exportPath, closingDirectory := filepath.Join(t.TempDir(), "ledger.export"), filepath.Join(t.TempDir(), "closing")
	expectOutput(t, "audit export --output "+exportPath)
	expectOutput(t, audit+" --closing-dir "+closingDirectory+" "+exportPath, "passed")
	expectOutput(t, "audit export-payments --closing-dir "+closingDirectory+" "+exportPath, "1 transfer")
}
