package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// changeEpoch commits a block of a new epoch, whose configuration is the current one after edit.
func (c *cluster) changeEpoch(edit func(*protocol.Configuration)) {
	head := *c.chain.State.GetHead()
	head.Configuration = new(*head.Configuration)
	head.Configuration.Number, head.Configuration.Members = head.Configuration.Number+1, slices.Clone(head.Configuration.Members)
	edit(head.Configuration)
	c.chain.Network.AddEpoch(head.Configuration)
	c.chain.Executor = ledger.NewExecutor(c.chain.Network, c.chain.State, &head)
	for _, node := range c.nodes {
		node.config.Network.AddEpoch(head.Configuration)
	}
	c.commitBlock(nil)
	c.catchUpNodes()
}

// requireExpiries commits empty blocks until the attempts of results have passed, and then what the nodes have sent.
func (c *cluster) requireExpiries(node *fixture, results []outbox.Result) {
	for range 3 {
		c.commitBlock(nil)
	}
	for range 4 {
		batches := c.collectBatches()
		for _, batch := range batches {
			require.NoError(c.t, node.config.Network.Verify(batch))
		}
		c.commitBlock(batches)
	}
	for _, result := range node.waitForResults(results) {
		require.NoError(c.t, result.Err)
		require.Equal(c.t, outbox.StatusExpired, result.Status)
		require.NotEqual(c.t, protocol.NoPredecessor, result.Marker)
	}
}

func newKeylessCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.nodes[0].config.PaymentSigner = nil
	c.nodes[0].restoreImage(c.nodes[0].captureImage())
	return c
}

func TestNodeWithoutPaymentKeyProvesItsMarkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newKeylessCluster(t)
		c.catchUpNodes()
		transfers := make([]protocol.Operation, protocol.MaxBatchOperationCount)
		for index := range transfers {
			transfers[index] = newTransfer(uint64(index), 5, c.getLedgerTimeMs()+clusterBlockMs)
		}
		// A marker's copy of the attempt omits this extension.
		transfers[1].Extensions = transfers[1].Extensions.ReplaceValue(protocol.ExtensionEntryProof, []byte{1})
		c.requireExpiries(c.nodes[0], c.nodes[0].submitSigned(transfers...))
	})
}

func TestAttemptExpiresWhileItsNodeCannotPay(t *testing.T) {
	for name, edit := range map[string]func(*protocol.Member){
		"replaced key": func(member *protocol.Member) {
			member.Keys.Payment = protocoltest.GetSigner(0, "rotated payment").GetPublicKey()
		},
		"revoked key": func(member *protocol.Member) { member.Keys.Payment = protocol.PublicKey{} },
		"suspension":  func(member *protocol.Member) { member.State = protocol.MemberSuspended },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t)
				node, expiresAtMs := c.nodes[0], c.getLedgerTimeMs()+2*clusterBlockMs
				results := slices.Concat(node.submitOperations(newTransfer(1, 5, expiresAtMs)), node.submitSigned(newTransfer(2, 5, expiresAtMs)))
				node.submitOperations(newTransfer(3, 5, expiresAtMs+100*clusterBlockMs)) // It must not hold back the markers.
				c.changeEpoch(func(configuration *protocol.Configuration) { edit(&configuration.Members[0]) })
				c.requireExpiries(node, results)
			})
		})
	}
}

func TestSuspendedMemberConfirmsAnExpiryAtAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		own, other, expiresAtMs := c.nodes[0], c.nodes[1], c.getLedgerTimeMs()+2*clusterBlockMs
		relayed := other.submitSigned(newTransfer(1, 5, expiresAtMs))
		c.changeEpoch(func(configuration *protocol.Configuration) { configuration.Members[0].State = protocol.MemberSuspended })
		requireResults(t, own.submitSigned(newTransfer(2, 5, expiresAtMs)), outbox.ErrUnauthorized)
		c.requireExpiries(other, relayed)
		c.requireExpiries(own, own.submitSigned(newTransfer(2, 5, expiresAtMs)))
	})
}
