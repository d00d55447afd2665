package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLargeOutboxSharesOnlyEqualOperationsWithABatch(t *testing.T) {
	m := &Machine{records: map[protocol.OperationKey]*record{}}
	var operations []protocol.Operation
	for number := range uint64(minSharedRecordCount) {
		operation := protocoltest.NewTransfer(number, 0, 1, 5, 1)
		m.records[operation.GetKey()], operations = &record{operation: &operation}, append(operations, operation)
	}
	signed, otherAttempt := &operations[0], &operations[1]
	otherAttempt.Hash[0]++
	m.ShareOperations([]*protocol.Batch{{Operations: operations}})
	require.Same(t, signed, m.records[signed.GetKey()].operation)
	require.NotSame(t, otherAttempt, m.records[otherAttempt.GetKey()].operation)
}
