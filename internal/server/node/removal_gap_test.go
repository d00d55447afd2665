package node

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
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

func TestSilentLastHoldersAreRemovedOnceEmptyNodesHaveTheirReplacedKeys(t *testing.T) {
	testtier.RequireFull(t)
	const memberCount, lostCount = 7, 3 // The one that remains is no third of the first epoch's signers.
	c := startPruningCluster(t, memberCount, memberCount)
	lost := c.payWithMemo(0, 1)
	c.waitForPruning(*lost.Position)
	for _, running := range c.nodes {
		running.stopNode()
		require.NoError(t, os.RemoveAll(filepath.Join(running.config.DataDirectory, archiveDirectoryName)))
	}
	for member, stopped := range c.nodes {
		c.nodes[member] = c.startNode(protocol.MemberIndex(member), stopped.config)
	}
	c.waitUntilReady()
	suspension, removal := &governance.Change{}, &governance.Change{}
	for member := range protocol.MemberIndex(lostCount) {
		removal.Remove = append(removal.Remove, c.nodes[member].config.Member)
		suspension.Roles = append(suspension.Roles, governance.Roles{Member: c.nodes[testSignerCount+member].config.Member, IsSigner: true, IsProducer: true})
	}
	suspension.Suspend = removal.Remove
	c.submitVotes(3, governance.ActionPropose, suspension, 2, 3, 4, 5, 6)
	c.submitVotes(3, governance.ActionReady, suspension, 3, 4, 5, 6)
	c.waitForStatus("the suspension", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	for _, holder := range c.nodes[:lostCount] {
		holder.stopNode()
	}
	c.nodes[3].waitUntil(t, "a poll", func(status client.StatusReport) bool { return status.Archive.UnavailableEntryCount > 0 })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.ErrorContains(t, c.submitAction(3, 3, governance.Action{Type: governance.ActionPropose, Change: removal}), "replace the keys")
	}, testTimeout, time.Second)

	replacement := &governance.Change{}
	for member := range protocol.MemberIndex(lostCount) {
		config := &c.nodes[member].config
		config.DataDirectory, config.TokensDirectory, config.Keys.Identity = t.TempDir(), t.TempDir(), protocoltest.GetSeed(member, "replaced identity")
		replacement.Updates = append(replacement.Updates, governance.MemberUpdate{
			Member: config.Member, Update: governance.Update{IdentityKey: protocol.NewSigner(config.Keys.Identity).GetPublicKey()},
		})
	}
	c.submitVotes(3, governance.ActionPropose, replacement, 3, 4, 5)
	for member := range protocol.MemberIndex(lostCount) {
		c.startNode(member, c.nodes[member].config)
	}
	c.submitVotes(3, governance.ActionPropose, removal, 3, 4, 5)
	c.nodes[3].waitUntil(t, "the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 3 })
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
