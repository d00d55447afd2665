package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLargeOutboxSharesOnlyEqualOperationsWithABatch(t *testing.T) {
	m := newMachine(Config{}, nil, nil)
	var operations []protocol.Operation
	for number := range uint64(minSharedRecordCount) {
		operation := protocoltest.NewTransfer(number, 0, 1, 5, 1)
		m.table.records[operation.GetKey()], operations = &record{operation: &operation}, append(operations, operation)
	}
	signed, otherAttempt := &operations[0], &operations[1]
	otherAttempt.Hash[0]++
	m.ShareOperations([]*protocol.Batch{{Operations: operations}})
	require.Same(t, signed, m.table.records[signed.GetKey()].operation)
	require.NotSame(t, otherAttempt, m.table.records[otherAttempt.GetKey()].operation)
}
