package outboxservice

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// A node that is not current keeps the record of an attempt that a marker has ended.
func TestNewAttemptUnderTheIDOfAnEndedRecordIsAuthorizedAsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node := c.nodes[0]
		c.commitBlock(nil)
		permit := outbox.SubmitOptions{Authorize: func(...outbox.Attempt) (any, error) { return "clerk", nil }}
		requireResults(t, node.Submit(t.Context(), []protocol.Operation{newTransfer(1, 5, c.getLedgerTimeMs()+clusterBlockMs)}, permit), outbox.StatusPending)
		for range 3 {
			c.commitBlock(nil)
		}
		marker := c.commitBlock(c.collectBatches(), node)
		require.Equal(t, protocol.KindExpiryMarker, marker.Blocks[0].Batches[0].Operations[0].Kind)
		node.isSyncing.Store(true)
		c.deliverDiffs(node)

		denial, actual := errors.New("denied"), []outbox.Attempt{}
		deny := outbox.SubmitOptions{Authorize: func(attempts ...outbox.Attempt) (any, error) {
			actual = append(actual, attempts...)
			return nil, denial
		}}
		larger := newTransfer(1, 900, c.getLedgerTimeMs()+5*clusterBlockMs)
		larger.SetPredecessor(protocol.NewPredecessor(0))
		requireResults(t, node.Submit(t.Context(), []protocol.Operation{larger}, deny), denial)
		requireResults(t, node.SubmitBatch(t.Context(), node.signBatch(larger), deny), denial)
		require.Equal(t, []outbox.Attempt{{}, {}}, actual)
	})
}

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
