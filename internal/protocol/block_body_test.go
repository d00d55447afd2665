package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The limits of blocks and mergesets use the header's count.
func TestHeaderMustCountTheOperationsOfItsBody(t *testing.T) {
	signer := protocoltest.GetSigner(0, "payment")
	batch, err := protocol.SignBatch(protocol.Hash{}, signer, protocol.Reference{}, slices.Repeat([]protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 5, 9)}, 2))
	require.NoError(t, err)
	block := protocol.SignBlock(protocol.Hash{}, signer, protocol.Header{}, []*protocol.Batch{batch})
	for block.OperationCount = range uint32(4) {
		_, err := protocol.DecodeBlock(block.AppendTo(nil))
		require.Equal(t, block.OperationCount == 2, err == nil, "operation count %d: error %v", block.OperationCount, err)
	}
}
