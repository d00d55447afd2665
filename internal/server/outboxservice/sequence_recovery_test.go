package outboxservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBatchThatWasDeferredBeforeTheProvenEpochIsResent(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		rows := own.newOrderedRows(40)
		own.submitInRequests(rows, len(rows))
		c.commitBlock(nil)
		network := own.config.Network
		next := network.Configuration
		next.Number = 1
		network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &next)})
		for endMs := c.getLedgerTimeMs() + 40_000; c.getLedgerTimeMs() < endMs; { // The ledger drops the buffered batches.
			c.commitBlock(slices.DeleteFunc(c.takeBatches(), func(batch *protocol.Batch) bool { return batch.Operations[0].ID == rows[0].ID }))
		}
		network.SetProvenEpochs(nil)
		for step := 0; len(c.ledger.entries) < len(rows); step++ {
			require.Less(t, step, 100, "only %d rows have executed", len(c.ledger.entries))
			c.commitBlock(c.takeBatches())
		}
	})
}
