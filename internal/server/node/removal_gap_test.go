package node

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// submitVotes submits each voter's action for change at the node with nodeIndex. It repeats one that a guard refuses.
func (c *testCluster) submitVotes(nodeIndex int, actionType governance.ActionType, change *governance.Change, voters ...protocol.MemberIndex) {
	c.t.Helper()
	for _, voter := range voters {
		require.EventuallyWithT(c.t, func(t *assert.CollectT) {
			require.NoError(t, c.submitAction(nodeIndex, voter, governance.Action{Type: actionType, Change: change}))
		}, 3*testTimeout, 200*time.Millisecond)
	}
}

func hasNoGap(status client.StatusReport) bool { return len(status.History.MemberGaps) == 0 }

func TestMemberThatIsRemovedDuringItsBackfillClosesItsGap(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+1, testSignerCount)
	credit := c.payWithMemo(0, testPlainMember)
	c.waitForPruning(*credit.Position)
	config := c.downloadSnapshot(testPlainMember)
	var sendsBackfillRequests atomic.Bool
	config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if sendsBackfillRequests.Load() || envelope.Message.GetType().GetRange() != protocol.FirstBackfillMessageType {
				send(envelope)
			}
		}
	}
	removed := c.startNode(testPlainMember, config)
	removed.waitUntil(t, "a gap in the state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady && !hasNoGap(status) })
	c.submitVotes(0, governance.ActionPropose, &governance.Change{Remove: []string{config.Member}}, 0, 1, 2, 3)
	removed.waitUntil(t, "the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.waitForPruning(*c.payWithMemo(0, 1).Position)
	sendsBackfillRequests.Store(true)
	removed.waitUntil(t, "the end of the gap", hasNoGap)
	c.requireMemo(removed, credit, credit.Memo)
}

func TestRemovedMemberRecoversFromABackupThatPrecedesTheSignersBase(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+1, testSignerCount)
	debit, config := c.payWithMemo(testPlainMember, 1), c.nodes[testPlainMember].config
	content := c.takeBackup(testPlainMember)
	credit := c.payWithMemo(0, testPlainMember)
	c.submitVotes(0, governance.ActionPropose, &governance.Change{Remove: []string{config.Member}}, 0, 1, 2, 3)
	c.nodes[testPlainMember].waitUntil(t, "the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.nodes[testPlainMember].stopNode()
	later := c.payWithMemo(0, 1)
	c.waitForPruning(*later.Position)

	config.DataDirectory = t.TempDir() // The tokens directory has the epoch of the removal.
	_, err := Restore(t.Context(), config, bytes.NewReader(content))
	require.NoError(t, err)
	removed := c.startNode(testPlainMember, config)
	removed.waitUntil(t, "the ledger up to the removal", func(status client.StatusReport) bool {
		return status.Checkpoint.LedgerSize == *later.Position && hasNoGap(status)
	})
	c.requireMemo(removed, debit, debit.Memo)
	c.requireMemo(removed, credit, credit.Memo)
}

func TestReturningSignerCatchesUpAfterTheOtherSignersHaveGivenUpTheirRoles(t *testing.T) {
	testtier.RequireFull(t)
	const memberCount = 2*testSignerCount - 1
	c := startPruningCluster(t, memberCount, 0)
	config := c.nodes[0].config
	c.nodes[0].stopNode()
	credit, change := c.payWithMemo(1, 0), &governance.Change{}
	c.payWithMemo(1, 2)
	for member := protocol.MemberIndex(1); member < memberCount; member++ {
		change.Roles = append(change.Roles, governance.Roles{Member: c.nodes[member].config.Member, IsSigner: member >= testSignerCount, IsProducer: member >= testSignerCount})
	}
	c.submitVotes(1, governance.ActionPropose, change, 1, 2, 3, 4, 5)
	c.submitVotes(1, governance.ActionReady, change, 0, 4, 5, 6)
	for _, former := range c.nodes[1:testSignerCount] {
		former.waitUntil(t, "the end of the handover", func(status client.StatusReport) bool {
			return status.Checkpoint.Epoch == 1 && status.Archive.HandoverEntryCount == 0
		})
	}
	for _, stopped := range append(c.nodes[1:testSignerCount:testSignerCount], c.nodes[memberCount-1]) {
		stopped.stopNode()
	}
	c.nodes[0] = c.startNode(0, config) // Every quorum now needs it.
	c.nodes[0].waitUntil(t, "state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
	c.requireMemo(c.nodes[0], credit, credit.Memo)
	c.payWithMemo(0, 4)
}
