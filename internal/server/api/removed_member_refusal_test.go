package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStalledNodeRefusesAPaymentPermanentlyOnlyIfItsMemberIsRemoved(t *testing.T) {
	t.Parallel()
	for expectedCode, change := range map[string]*governance.Change{
		client.CodeKeyNotAuthorized: {Remove: []string{"member-000"}}, client.CodeStalled: {Suspend: []string{"member-000"}},
	} {
		ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(5, 5, 5))
		for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
			for member := range protocol.MemberIndex(5) {
				ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.New(), 0))
			}
		}
		node := ledger.Nodes[0]
		node.SetState(client.NodeStalled)
		_, err := node.Client.SubmitTransfer(t.Context(), newRowRequest("1"), client.Options{})
		require.True(t, client.HasCode(err, expectedCode), "expected %s, actual error: %v", expectedCode, err)
	}
}
