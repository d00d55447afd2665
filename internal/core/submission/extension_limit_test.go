package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestProducerOmitsATransferThatNoReturnCouldHold(t *testing.T) {
	for _, tag := range []protocol.ExtensionTag{protocol.ExtensionLabel, protocol.ExtensionEntryProof, protocol.ExtensionExpiredAttempt} {
		for sizeBytes, expectedCount := range map[int]int{1000: 1, 1024: 0, 12_280: 0} {
			f, transfer := newQuotaQueueFixture(t), protocoltest.NewTransfer(1, 6, 5, 1, 1)
			transfer.Extensions = transfer.Extensions.ReplaceValue(tag, make([]byte, sizeBytes))
			f.offerBatch(6, signBatch(t, f.network, protocoltest.GetSigner(6, "payment"), transfer))
			require.Equal(t, expectedCount, f.GetStatistics().BatchCount, "%d bytes in extension %d", sizeBytes, tag)
		}
	}
}
