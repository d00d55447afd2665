package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBatchesThatNoBlockCouldHoldAreDropped(t *testing.T) {
	for _, test := range []struct {
		batchCount, operationCount, memoSizeBytes int
		expectedDrops                             []string
	}{{10, 2000, 0, nil}, {11, 2000, 0, []string{"oversized"}}, {16, 200, 2048, nil}, {30, 200, 2048, []string{"oversized"}}} {
		h, transfer := newTestHandler(), protocoltest.NewTransfer(1, 0, 1, 1, 1)
		transfer.Memo = make([]byte, test.memoSizeBytes)
		batch, err := protocol.SignBatch(h.network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, slices.Repeat([]protocol.Operation{transfer}, test.operationCount))
		require.NoError(t, err)
		require.NoError(t, h.receiveMessage(&submission.BatchMessage{Batches: slices.Repeat([]*protocol.Batch{batch}, test.batchCount)}))
		require.Equal(t, test.expectedDrops, h.drops, "%+v", test)
	}
}
