package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestOneOfSeveralNodesCreatesATokenOnlyAfterANewCheckpoint(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, _, secondary := startClusterWithSecondary(t)
	request := client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeRead}}
	resumeFinality := c.stopFinality()
	_, err := secondary.CreateToken(t.Context(), request)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "error %v", err)
	resumeFinality()
	require.Eventually(t, func() bool {
		_, err := secondary.CreateToken(t.Context(), request)
		return err == nil
	}, testTimeout, 50*time.Millisecond)
}

func TestInactiveMemberWithASecondaryCreatesAToken(t *testing.T) {
	names := []string{protocoltest.NewMember(testPlainMember).Name}
	for name, change := range map[string]*governance.Change{"removed": {Remove: names}, "suspended": {Suspend: names}} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSecondaryOf(t, testPlainMember)
			for member := range protocol.MemberIndex(testSignerCount) {
				require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionPropose, Change: change}))
			}
			c.nodes = c.nodes[testPlainMember:]
			c.waitForStatus("epoch 1", func(status client.StatusReport) bool {
				return status.Checkpoint.Epoch == 1 && status.State != client.NodeSyncing
			})
			for index, node := range c.nodes {
				_, err := node.CreateToken(t.Context(), client.TokenRequest{Name: fmt.Sprint("auditor-", index), Scopes: []client.Scope{client.ScopeRead}})
				require.NoError(t, err, "node %d", index)
			}
		})
	}
}
