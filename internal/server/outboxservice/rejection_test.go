package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestRestoredNodeReportsNoRejectionWhoseRetryIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
		c.commitBlock(nil)
		account, _ := c.chain.State.GetAccount(0, newTransfer(1, 1, 0).DebitAccount)
		node, transfer := c.nodes[0], newTransfer(1, account.Balance+1, 0)
		results := node.submitOperations(transfer)
		backup := node.captureImage()
		rejection := c.commitBlock([]*protocol.Batch{node.signBatch(*results[0].Operation)})
		requireResults(t, node.waitForResults(results), outbox.StatusRejected)
		retry := transfer
		retry.SetPredecessor(protocol.NewPredecessor(rejection.FirstPosition))
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(protocoltest.NewTransfer(2, 1, 0, 1, 0)), c.chain.SignBatch(retry)})

		node.restoreImage(backup)
		results = node.submitOperations(transfer)
		node.HandleCommit([]*ledger.Diff{node.storeDiff(rejection)})
		synctest.Wait()
		requireResults(t, node.waitForResults(results), outbox.ErrNotCurrent)
		requireResults(t, append(node.lookUpOperation(transfer), node.submitOperations(transfer)...), outbox.ErrNotCurrent, outbox.ErrNotCurrent)
		node.isSyncing.Store(false)
		node.hasGap.Store(true)
		requireResults(t, append(node.lookUpOperation(transfer), node.submitOperations(transfer)...), outbox.ErrHistoryGap, outbox.ErrHistoryGap)
		c.catchUpNodes()
		requireResults(t, node.submitOperations(transfer), outbox.StatusFinal)
	})
}
