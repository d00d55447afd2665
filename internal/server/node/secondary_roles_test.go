package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// testSecondary is the index of the secondary node of startClusterWithSecondaryOf.
const testSecondary = testSignerCount + 1

// startClusterWithSecondaryOf is startCluster on protocol version 2, with a secondary node of owner.
func startClusterWithSecondaryOf(t *testing.T, owner protocol.MemberIndex) *testCluster {
	testtier.RequireFull(t)
	t.Parallel()
	fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
	members, own := &fixture.Genesis.Configuration.Members, protocoltest.NewMember(testSecondary)
	*members = append(*members, new((*members)[owner].NewSecondary(1, own.Address, own.Keys.Identity, own.Keys.Consensus)))
	return startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
		if member == testSecondary {
			config.Member = protocoltest.NewMember(owner).Name
			config.Keys.Payment, config.Keys.Memo = new(protocoltest.GetSeed(owner, "payment")), [][32]byte{protocoltest.GetSeed(owner, "memo")}
		}
	})
}

func (c *testCluster) requireUpdate(member protocol.MemberIndex, update governance.Update) {
	c.t.Helper()
	require.NoError(c.t, c.submitAction(1, member, governance.Action{Type: governance.ActionUpdate, Update: &update}))
}

func TestPromotedNodeRecoversFromAnEmptyDiskAfterTheFormerPrimaryIsRemoved(t *testing.T) {
	c := startClusterWithSecondaryOf(t, 0)
	config := c.nodes[testSecondary].config
	c.nodes[0].stopNode()
	c.nodes[testSecondary].stopNode()
	c.requireUpdate(0, governance.Update{PromoteSecondary: 1})
	c.requireUpdate(0, governance.Update{RemoveSecondary: 1})
	c.nodes = c.nodes[1:testSecondary]
	c.waitForFinality(5 * time.Second) // Only a node whose head is that old asks its peers for their epochs.
	config.DataDirectory = t.TempDir()
	c.nodes = []*testNode{c.startNode(0, config)}
	c.waitForStatus("a voting signer", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && status.Finality.SignerState == "voting"
	})
}

func TestSecondaryWithAReusedIndexReadsTheLedgerUpToItsMembersRemoval(t *testing.T) {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	config, name := c.nodes[testSecondary].config, protocoltest.NewMember(testPlainMember).Name
	c.nodes[testSecondary].stopNode()
	c.requireUpdate(testPlainMember, governance.Update{RemoveSecondary: 1})
	config.Keys.Identity, config.Keys.Consensus = protocoltest.GetSeed(testSecondary, "new identity"), protocoltest.GetSeed(testSecondary, "new consensus")
	identity, consensus := protocol.NewSigner(config.Keys.Identity), protocol.NewSigner(config.Keys.Consensus)
	registration := governance.Update{Secondary: 1, Address: "127.0.0.1:101", IdentityKey: identity.GetPublicKey(), ConsensusKey: consensus.GetPublicKey()}
	registration.AddProofs(c.network.GenesisHash, name, identity, consensus)
	c.requireUpdate(testPlainMember, registration)
	c.nodes[testSecondary] = c.startNode(testSecondary, config)
	c.waitForStatus("the registration", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 2 })
	c.nodes[testSecondary].stopNode()
	for member := range protocol.MemberIndex(testSignerCount) {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Remove: []string{name}}}))
	}
	c.nodes = c.nodes[:testSignerCount]
	c.waitForStatus("the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 3 })
	c.nodes = []*testNode{c.startNode(testSecondary, config)}
	c.waitForStatus("the ledger up to the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 3 })
}
