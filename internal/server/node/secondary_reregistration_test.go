package node

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSecondaryThatExecutedItsRemovalReturnsWithItsNewKey(t *testing.T) {
	c := startClusterWithSecondaryOf(t, testPlainMember)
	config, name := c.nodes[testSecondary].config, protocoltest.NewMember(testPlainMember).Name
	c.requireUpdate(testPlainMember, governance.Update{RemoveSecondary: 1})
	c.waitForStatus("the removal", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.nodes[testSecondary].stopNode()
	rotated := RotatedKeys{Identity: [][32]byte{protocoltest.GetSeed(testSecondary, "new identity")}, Consensus: [][32]byte{protocoltest.GetSeed(testSecondary, "new consensus")}}
	config.Keys.Rotated = rotated
	identity, consensus := protocol.NewSigner(rotated.Identity[0]), protocol.NewSigner(rotated.Consensus[0])
	registration := governance.Update{Secondary: 1, Address: "127.0.0.1:101", IdentityKey: identity.GetPublicKey(), ConsensusKey: consensus.GetPublicKey()}
	registration.AddProofs(c.network.GenesisHash, name, identity, consensus)
	c.requireUpdate(testPlainMember, registration)
	c.nodes[testSecondary] = c.startNode(testSecondary, config)
	c.waitForStatus("the registration", func(status client.StatusReport) bool {
		return status.Checkpoint.Epoch == 2 && status.State == client.NodeReady
	})
}
