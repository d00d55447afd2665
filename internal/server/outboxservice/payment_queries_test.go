package outboxservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// prunedStore lacks every entry before firstPosition.
type prunedStore struct {
	Store
	firstPosition uint64
}

func (s prunedStore) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	resolution, err := s.Store.ResolveID(key)
	if resolution.Entry.Position < s.firstPosition {
		resolution = ledger.IDResolution{Key: key}
	}
	return resolution, err
}

func (s prunedStore) CheckIDCoverage(protocol.MemberIndex) error {
	return &statestore.PrunedError{FirstPosition: s.firstPosition}
}

// loseHistory returns the node of member, which accepts unverifiable IDs and lacks all earlier entries. Member 1 responds to
// its queries unless isCreditorDown.
func (c *cluster) loseHistory(member protocol.MemberIndex, isCreditorDown bool) *fixture {
	nodes := map[protocol.MemberIndex]*fixture{member: c.nodes[member], 1: c.nodes[1]}
	for self, node := range nodes {
		require.NoError(c.t, node.stopService())
		sendBatches := node.config.Send
		node.config.Send = func(envelope protocol.Envelope) {
			if message := envelope.Message; message.GetType().GetRange() != protocol.FirstOutboxMessageType {
				sendBatches(envelope)
			} else if !isCreditorDown {
				require.NoError(c.t, nodes[envelope.Recipients[0]].HandlePaymentFrame(self, message.GetType(), message.AppendTo(nil)))
			}
		}
		if self == member {
			node.config.AcceptsUnverifiableIDs, node.config.Store = true, prunedStore{node.config.Store, c.ledger.head.Checkpoint.LedgerSize}
		}
		node.openService()
	}
	return nodes[member]
}

func requirePaidBefore(t *testing.T, result outbox.Result) {
	t.Helper()
	var pruned *statestore.PrunedError
	require.ErrorAs(t, result.Err, &pruned)
	require.Equal(t, new(uint64(0)), pruned.EntryPosition)
}

func TestNodeWithoutHistoryPaysNoIDThatItsCreditorHas(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		c.addNode(2)
		paid := newTransfer(1, 5, c.getLedgerTimeMs()+60_000)
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(paid)})
		own, startTime := c.loseHistory(0, false), time.Now()
		results := own.submitOperations(paid, newTransfer(2, 5, 0))
		requirePaidBefore(t, results[0])
		requireResults(t, results[1:], outbox.StatusPending)
		own.SubmitConcurrently(t.Context(), []protocol.Operation{paid}, outbox.SubmitOptions{}, func(_ int, result outbox.Result) { requirePaidBefore(t, result) }, func() {})
		require.Less(t, time.Since(startTime), paymentQueryTimeout)

		results = c.loseHistory(2, false).submitSigned(paid, newTransfer(3, 5, paid.ExpiresAtMs))
		requirePaidBefore(t, results[0])
		requireResults(t, results[1:], outbox.ErrBatchRefused)
	})
}

func TestSilentCreditorOnlyDelaysAnotherMembersBatch(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		c.addNode(2)
		relay, startTime := c.loseHistory(2, true), time.Now()
		requireResults(t, relay.submitSigned(newTransfer(1, 5, c.getLedgerTimeMs()+60_000)), outbox.StatusPending)
		require.InDelta(t, paymentQueryTimeout, time.Since(startTime), float64(100*time.Millisecond))
	})
}

func TestOwnUnverifiableIDWaitsForItsCreditorsReport(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		paid, unused := newTransfer(1, 5, c.getLedgerTimeMs()+60_000), newTransfer(2, 5, 0)
		c.commitBlock([]*protocol.Batch{c.chain.SignBatch(paid)})
		own := c.loseHistory(0, true)
		requireResults(t, own.submitOperations(paid, protocoltest.NewTransfer(3, 0, 0, 5, 0)), outbox.ErrUndetermined, outbox.StatusPending)
		requireResults(t, own.submitSigned(paid), outbox.ErrUndetermined)

		own, creditor := c.loseHistory(0, false), c.nodes[1]
		creditor.hasGap.Store(true)
		requireResults(t, own.submitOperations(unused), outbox.ErrUndetermined)
		creditor.hasGap.Store(false)
		results := own.submitOperations(paid, unused)
		requirePaidBefore(t, results[0])
		requireResults(t, results[1:], outbox.StatusPending)
	})
}

func TestCreditorThatWillNeverReportBlocksNoPayment(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, _ *fixture) {
		c.nodes[1].config.AcceptsUnverifiableIDs = true
		c.nodes[1].hasGap.Store(true)
		requireResults(t, c.loseHistory(0, false).submitOperations(newTransfer(1, 5, c.getLedgerTimeMs()+60_000)), outbox.StatusPending)

	})
}

func TestQueriesOfOneNodeLeaveAnotherItsReserve(t *testing.T) {
	queries := newPaymentQueries()
	require.True(t, queries.allowQuery(2, 2*maxQueriedIDCount))
	require.False(t, queries.allowQuery(2, maxQueriedIDCount))
	queries.limiter.SetBurst(0)
	require.True(t, queries.allowQuery(3, reservedQueriedIDCount))
}
