package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLateProducerKeepsItsBlockWithinTheRelayLimit(t *testing.T) {
	const self, batchCount, batchOperationCount, limitBytes = 4, 10, 20, 128 << 10
	for _, isLate := range []bool{false, true} {
		c := newScriptedCoreFromFixture(t, protocoltest.NewFixture(5, 5, 4))
		c.deliverMessages()
		if isLate {
			c.GetSchedule().SetLateProducers([]protocol.MemberIndex{self})
		}
		for batchIndex := range batchCount {
			operations := make([]protocol.Operation, batchOperationCount)
			for index := range operations {
				operations[index] = protocoltest.NewTransfer(uint64(1+batchIndex*batchOperationCount+index), 1, 2, 1, 1000)
				operations[index].Memo = make([]byte, 1000)
			}
			c.deliverMessages(&submission.BatchMessage{Slot: c.network.GetSlotAt(c.now) + 20, Batches: []*protocol.Batch{c.reference.SignBatch(operations...)}})
		}
		block := c.waitForOwnBlock()
		require.NotEmpty(t, block.Batches)
		require.Equal(t, isLate, block.BodySizeBytes <= limitBytes, "body of %d bytes", block.BodySizeBytes)
	}
}
