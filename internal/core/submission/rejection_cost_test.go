package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestRevokedAndCancelledOperationsHaveNoRejectionCost(t *testing.T) {
	const sizeBytes = 2000
	batch := &protocol.Batch{Encoded: make([]byte, sizeBytes), Operations: []protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 1, 0)}}
	for outcome, expectedBytes := range map[protocol.Outcome]int{
		protocol.OutcomeApplied: 0, protocol.OutcomeExpiredEntry: 0, protocol.OutcomeCancelled: 0, protocol.OutcomeFenced: 0, protocol.OutcomeCutOff: 0,
		protocol.OutcomeInsufficientFunds: sizeBytes, protocol.OutcomeInvalidOperation: sizeBytes,
	} {
		require.Equal(t, expectedBytes, countRejectedBytes(batch, []protocol.Outcome{outcome}), "outcome %d", outcome)
	}
}
