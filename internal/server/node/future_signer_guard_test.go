package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

// startClusterWithSyncingFutureSigners stops two subscribers, runs whileStopped, and starts them again. They then send only offers, and so
// stay syncing, until canCatchUp is set. proposal makes both signers.
func startClusterWithSyncingFutureSigners(t *testing.T, whileStopped func(*testCluster)) (c *testCluster, proposal governance.Action, canCatchUp *atomic.Bool) {
	c = startFixtureCluster(t, protocoltest.NewFixture(testSignerCount+2, testSignerCount, testSignerCount), nil)
	proposal, canCatchUp = governance.Action{Type: governance.ActionPropose, Change: &governance.Change{}}, &atomic.Bool{}
	subscribers := c.nodes[testSignerCount:]
	c.nodes = c.nodes[:testSignerCount:testSignerCount]
	for _, subscriber := range subscribers {
		subscriber.stopNode()
	}
	whileStopped(c)
	c.waitForFinality(time.Second) // The subscribers lack the blocks of that time.
	for _, subscriber := range subscribers {
		config := subscriber.config
		config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
			return func(envelope protocol.Envelope) {
				if _, isOffer := envelope.Message.(*snapshot.Offer); isOffer || canCatchUp.Load() {
					send(envelope)
				}
			}
		}
		restarted := c.startNode(protocol.MemberIndex(len(c.nodes)), config)
		restarted.waitUntil(t, "state syncing", func(status client.StatusReport) bool { return status.State == client.NodeSyncing })
		c.nodes = append(c.nodes, restarted)
		proposal.Change.Roles = append(proposal.Change.Roles, governance.Roles{Member: config.Member, IsProducer: true, IsSigner: true})
	}
	return c, proposal, canCatchUp
}

// A node that is no signer recovers a lost vote log only in the current epoch. As a signer, it needs a quorum of the others for that.
func TestGuardCountsNoFutureSignerOfAnEarlierEpoch(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, proposal, canCatchUp := startClusterWithSyncingFutureSigners(t, func(c *testCluster) {
		c.requireUpdate(0, governance.Update{Address: "127.0.0.1:101"})
		c.waitForStatus("epoch 1", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	})
	require.ErrorContains(t, c.submitAction(1, 1, proposal), "of 6 signers would be available")
	canCatchUp.Store(true)
	for _, subscriber := range c.nodes[testSignerCount:] {
		subscriber.waitUntil(t, "state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
	}
	require.NoError(t, c.submitAction(1, 1, proposal))
}

func TestGuardStillCountsAFutureSignerThatIsSyncingInTheCurrentEpoch(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, proposal, _ := startClusterWithSyncingFutureSigners(t, func(*testCluster) {})
	err := c.submitAction(1, 1, proposal)
	for deadline := time.Now().Add(testTimeout); err != nil && time.Now().Before(deadline); { // The subscribers may not be connected yet.
		err = c.submitAction(1, 1, proposal)
	}
	testtier.RequireKnownIssue(t, "guard-counts-syncing-future-signer", err == nil)
}
