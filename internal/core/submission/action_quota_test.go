package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestGovernancePayloadsHaveAQuotaOfTheirOwn(t *testing.T) {
	const sender, payloadSizeBytes = 6, 64 << 10
	f := newQuotaQueueFixture(t)
	newActionBatch := func(id byte) *protocol.Batch {
		action := protocol.Operation{
			Kind: protocol.KindGovernance, Member: sender, Creditor: sender, ID: protocol.OperationID{id}, ExpiresAtMs: 1, Payload: make([]byte, payloadSizeBytes),
		}
		return signBatch(t, f.network, protocoltest.GetSigner(sender, "administration"), action)
	}
	for id := range byte(actionBurstBytes / payloadSizeBytes) {
		require.Nil(t, f.offerBatch(sender, newActionBatch(id)))
	}
	excess := newActionBatch(100)
	notice := f.offerBatch(sender, excess)
	require.NotNil(t, notice)
	require.True(t, notice.IsRefused)
	require.Nil(t, f.offerBatch(sender, f.newBatch(sender, sender, 1)), "a transfer")
	later := f.network.GetSlotTime(100).Add(5 * time.Second)
	require.Empty(t, f.HandleMessage(later, sender, protocol.AssumeVerified(&BatchMessage{Slot: 130, Batches: []*protocol.Batch{excess}})))
}
