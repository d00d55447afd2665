package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestNodeReplaysAnEpochWhoseWholeCommitteeHasStopped(t *testing.T) {
	testtier.RequireFull(t)
	const returning = 2 * testSignerCount
	c := startFixtureCluster(t, protocoltest.NewFixture(returning+1, testSignerCount, testSignerCount), shortenMergeDepth)
	config := c.nodes[returning].config
	c.nodes[returning].stopNode()
	c.nodes = c.nodes[:returning]
	credit, change := c.payWithMemo(1, returning), &governance.Change{}
	for member := range protocol.MemberIndex(returning) {
		change.Roles = append(change.Roles, governance.Roles{Member: c.nodes[member].config.Member, IsSigner: member >= testSignerCount, IsProducer: member >= testSignerCount})
	}
	for member := range protocol.MemberIndex(7) {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionPropose, Change: change}))
	}
	for member := protocol.MemberIndex(testSignerCount); member < returning; member++ {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionReady, Change: change}))
	}
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.nodes, func(running *testNode) bool {
			status, err := running.GetStatus(t.Context())
			return err != nil || status.Checkpoint.Epoch == 0 || status.Archive.HandoverEntryCount > 0 || status.State != client.NodeReady
		})
	}, 3*testTimeout, 100*time.Millisecond)
	for _, former := range c.nodes[:testSignerCount] {
		former.stopNode()
	}
	c.nodes = c.nodes[testSignerCount:]
	c.waitForFinality(10 * time.Second)

	returned := c.startNode(returning, config)
	require.Eventually(t, func() bool {
		status, err := returned.GetStatus(t.Context())
		return err == nil && status.State == client.NodeReady
	}, 2*testTimeout, 100*time.Millisecond, "the node waits for the timeouts that precede a snapshot")
	c.requireMemo(returned, credit, credit.Memo)
}
