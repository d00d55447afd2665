package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRowWithAReplacedIDIsRefusedIfItsFileWasRetriedUnderAnotherMemoKey(t *testing.T) {
	t.Parallel()
	const keySourceMember = 9 // The genesis lacks its keys.
	ledger := apitest.NewLedger(t, 1)
	node := ledger.AddRestartableNode()
	ledger.RestartNode(node, func() { node.AddedMemoKeys = [][32]byte{protocoltest.GetSeed(keySourceMember, "memo")} })
	startProxy(t, node.Handler.ServeHTTP)
	setAPIToken(t, node.Token)
	ledger.StartFinalizingWithHeartbeat()
	formatRow := func(memo string) string { return uuid.NewString() + ",payroll,member-001,usd,1,USD," + memo + "\n" }
	formatCommand := func(rows ...string) string {
		return "transfer --file " + writeFile(t, "rows.csv", []byte("id,"+payrollHeader+strings.Join(rows, "")))
	}
	expectOutput(t, "account open payroll --currency USD --id "+uuid.NewString(), "Status: final")
	rows := []string{formatRow("y"), formatRow("x")}
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, formatCommand(rows...))))

	rotation := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(keySourceMember).Keys.Memo[0]}}
	_, err := node.Client.SubmitBatch(t.Context(), client.SignedBatch{Encoded: ledger.SignBatch(rotation.BuildOperation(0, uuid.New(), 0)).Encoded}, client.Options{Wait: true})
	require.NoError(t, err)
	require.Len(t, node.GetStore().GetHead().Configuration.Members[0].Keys.Memo, 2)
	expectOutput(t, "transfer --from usd --to member-000/payroll --currency USD --amount 100 --id "+uuid.NewString(), "Status: final")
	require.Equal(t, "final final", formatStatuses(runFile(t, formatCommand(rows...)+" --retry-rejected")))

	// Later equal payments become the latest matches of the row "x".
	rows = append(rows, formatRow("x"), formatRow("x"))
	require.Equal(t, "final final final final", formatStatuses(runFile(t, formatCommand(rows...))))
	require.Equal(t, "final final", formatStatuses(runFile(t, formatCommand(formatRow("x"), formatRow("v")))))
	rows[1] = formatRow("x")
	expectError(t, formatCommand(rows...), "row 3: it equals payment")
}
