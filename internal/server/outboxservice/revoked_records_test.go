package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestRestartedNodeSendsNoTransferOfARevokedTokenInVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
		own, stolen := c.nodes[0], protocol.NewCredential("stolen", 0)
		rows := []protocol.Operation{newTransfer(1, 5, own.getExpiryMs(100)), newTransfer(2, 5, own.getExpiryMs(100))}
		rows[0].SetVersion3Request(true, stolen.AppendTo(nil))
		rows[1].SetVersion3Request(true, protocol.NewCredential("valid", 0).AppendTo(nil))
		requireResults(t, own.submitOperations(rows...), outbox.StatusPending, outbox.StatusPending)
		own.config.IsCredentialRevoked = func(credential protocol.Credential) bool { return credential == stolen }
		c.replayLedger(own)
		c.commitAllBatches(12)
		requireResults(t, own.lookUpOperation(rows[0]), outbox.StatusExpired)
		requireResults(t, own.lookUpOperation(rows[1]), outbox.StatusFinal)
		own.requireEmpty()
	})
}

func TestRestartedNodeSendsNoOutdatedBatch(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		requireResults(t, own.submitSigned(newTransfer(1, 5, own.getExpiryMs(9999))), outbox.StatusPending)
		own.config.IsBatchOutdated = func(*protocol.Batch) bool { return true }
		c.replayLedger(own)
		require.Empty(t, own.listSentOperations())
	})
}

func TestUpgradedNodeCancelsUnattributedTransfersAfterAFence(t *testing.T) {
	for isFenced, expected := range map[bool]protocol.OperationKind{false: protocol.KindTransfer, true: protocol.KindCancellation} {
		synctest.Test(t, func(t *testing.T) {
			founding := protocoltest.NewVersion3Fixture(4, 4, 4)
			parameters := &founding.Genesis.Configuration.Parameters
			parameters.K, parameters.MaxParents, parameters.MaxMergesetBlocks = 200, 256, 512 // An enacted configuration must be valid for the cluster's short slots.
			c := newClusterFrom(t, founding)
			own := c.nodes[0]
			unattributed, ofRootToken := newTransfer(1, 5, own.getExpiryMs(9999)), newTransfer(2, 5, own.getExpiryMs(9999))
			ofRootToken.SetVersion3Request(true, nil)
			requireResults(t, own.submitOperations(unattributed, ofRootToken), outbox.StatusPending, outbox.StatusPending)
			credential := protocol.UnattributedCredential
			if !isFenced {
				credential = protocol.NewCredential("other", 0)
			}
			c.diffs = []*ledger.Diff{c.commitActivation(), c.chain.CommitOperations(protocol.NewFence(0, protocol.OperationID{9}, credential, 0))}
			c.replayLedger(own)
			kinds := map[protocol.OperationID]protocol.OperationKind{}
			for _, operation := range own.listSentOperations() {
				require.True(t, operation.ID != unattributed.ID || operation.Kind == expected)
				kinds[operation.ID] = operation.Kind
			}
			require.Equal(t, map[protocol.OperationID]protocol.OperationKind{unattributed.ID: expected, ofRootToken.ID: protocol.KindTransfer}, kinds)
		})
	}
}

// commitActivation enacts protocol version 4 on the chain, and delivers it to no node.
func (c *cluster) commitActivation() *ledger.Diff {
	var actions []protocol.Operation
	for index, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(4) {
			action := governance.Action{Type: actionType, Change: &governance.Change{ProtocolVersion: protocol.Version4}}
			actions = append(actions, action.BuildOperation(member, protocol.OperationID{byte(1 + index)}, 0))
		}
	}
	diff := c.chain.CommitOperations(actions...)
	require.True(c.t, diff.Checkpoint.EndsEpoch(), "the outcomes are %v", diff.Outcomes)
	c.chain.Network.AddEpoch(diff.Configuration)
	c.nodes[0].config.Network.AddEpoch(diff.Configuration)
	return diff
}
