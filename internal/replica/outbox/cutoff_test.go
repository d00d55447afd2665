package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// commitCutoff returns the chain block in which member 0 revokes its payment key.
func commitCutoff(t *testing.T) (*protocol.Network, *ledger.Diff) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, protocol.OperationID{1}, 0)
	return chain.Network, chain.CommitOperations(revocation)
}

func TestWriteThatCompletesAfterACutoffReleasesNoEarlierAttempt(t *testing.T) {
	network, diff := commitCutoff(t)
	m := newMachine(Config{Settings: Settings{Network: network}}, diff.Summary, nil)
	earlier, later := protocoltest.NewTransfer(1, 0, 1, 5, 9), protocoltest.NewTransfer(2, 0, 1, 5, 9)
	cancellation := buildCancellation(&earlier, earlier.ExpiresAtMs)
	m.table.records = map[protocol.OperationKey]*record{
		earlier.GetKey(): {operation: cancellation},
		later.GetKey():   {operation: &later, knownCutoffMs: m.getCutoffMs()},
	}
	m.writes.openGroup = newWriteGroup(0)
	m.effects.Items = []Item{{operation: &earlier}, {rows: []protocol.Operation{earlier, later}}, {operation: cancellation}}
	effects, err := m.Advance()
	require.NoError(t, err)
	require.Equal(t, []Item{
		{rows: []protocol.Operation{later}, knownCutoffMs: m.getCutoffMs()},
		{operation: cancellation, knownCutoffMs: m.getCutoffMs()},
	}, effects.Items)
}

func TestRouterThatIsAheadOfTheMachineSignsNoAttemptFromBeforeTheCutoff(t *testing.T) {
	network, diff := commitCutoff(t)
	settings := Settings{Network: network, PaymentSigner: protocoltest.GetSigner(0, "payment"), GetTime: time.Now}
	router := newRouter(settings, network.GetGenesisCheckpoint())
	router.HandleCommit(time.Now(), []*ledger.Diff{diff})
	for expectedBatchCount, knownCutoffMs := range []int64{0, network.GetSlotTimeMs(diff.Checkpoint.Slot)} {
		transfer := protocoltest.NewTransfer(1, 0, 1, 5, network.GetSlotTimeMs(1000))
		router.AddItems([]Item{{rows: []protocol.Operation{transfer}, sequence: &protocol.Sequence{}, knownCutoffMs: knownCutoffMs}})
		require.EqualValues(t, expectedBatchCount, router.GetStatistics().SignedBatchCount)
	}
}
