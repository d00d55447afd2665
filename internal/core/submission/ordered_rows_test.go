package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSmallOrderedRequestsShareABatch(t *testing.T) {
	h := newHarness()
	for range 20 {
		h.router.AddRows([]protocol.Operation{h.newTransfer(routingMember, 0), h.newTransfer(routingMember, 0)}, nil)
	}
	requireDrained(t, h)
	require.EqualValues(t, 1, h.router.GetStatistics().SignedBatchCount)
}
