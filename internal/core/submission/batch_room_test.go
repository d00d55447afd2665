package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestFullClientBatchReachesABlockWithRoomAt50BlocksPerSecond(t *testing.T) {
	genesis := protocoltest.NewFixture(60, 50, 50).Genesis
	genesis.Configuration.Parameters.ProducersPerSlot = 10
	h := newHarnessFrom(genesis)
	for range 5 {
		operations := make([]protocol.Operation, protocol.MaxBatchOperationCount)
		for index := range operations {
			operations[index] = h.newTransfer(routingMember, 150)
		}
		batch, err := protocol.SignBatch(h.network.GenesisHash, h.router.signer, h.router.final, operations)
		require.NoError(t, err)
		h.router.AddBatch(batch)
		h.runLoad(20*time.Millisecond, time.Second)
	}
	h.runFor(2 * time.Second)
	require.Equal(t, h.operationCount, h.includedCount)
	require.Less(t, h.getLatency(100), 2*time.Second)
	require.Zero(t, h.router.GetStatistics().OmissionCount)
}
