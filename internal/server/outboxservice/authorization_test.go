package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestFullOutboxAcceptsATokenRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node := c.nodes[0]
		node.config.MaxOperationCount = 1
		node.restoreImage(node.captureImage())
		c.commitBlock(nil)
		c.catchUpNodes()
		revocation := protocol.Operation{Kind: protocol.KindTokenRevocation, ID: protocol.OperationID{3}}
		requireResults(t, node.submitOperations(newTransfers(1, 2, 0)...), outbox.StatusPending, outbox.ErrOverloaded)
		requireResults(t, node.submitOperations(revocation), outbox.StatusPending)
	})
}
