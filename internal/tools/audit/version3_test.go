package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReplayAcceptsAPaymentUnderTheIDOfAMarkerInVersion3(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewVersion3Fixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	expired, transfer := protocoltest.NewTransfer(1, 1, 2, 5, 1), protocoltest.NewTransfer(1, 1, 2, 5, 0)
	transfer.ID = expired.GetKey().ToggleExpiryMarker().ID
	network := h.chain.Network
	markers, err := protocol.BuildMarkerBatch(network.GenesisHash, protocoltest.GetSigner(1, "identity"), protocol.Reference{Block: network.GenesisHash},
		h.chain.SignBatch(expired), []int{0}, network.GetSlotTimeMs(1))
	require.NoError(t, err)
	parents := []*ledger.Summary{h.chain.State.GetHead()}
	h.addDiff(h.chain.CommitBlock(1, markers))
	parents = append(parents, h.chain.State.GetHead())
	h.addDiff(h.chain.CommitOperations(transfer))
	require.Len(t, h.entries, 2)
	_, err = verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, []byte("none")))
	require.ErrorContains(t, err, "decode receipt") // The replay passed.

	checker, err := newDuplicateChecker(0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, checker.closeFiles()) })
	for index, entry := range h.entries {
		require.NoError(t, checker.addEntry(entry, parents[index], network.Timing))
	}
	require.NoError(t, checker.checkPartitions())
	expired.SetPredecessor(protocol.NewPredecessor(1))
	replacement := ledger.Entry{Position: 2, Slot: 3, Operation: expired.BuildExpiryMarker(0, true), Outcome: protocol.OutcomeApplied}
	require.NoError(t, checker.addEntry(replacement, h.chain.State.GetHead(), network.Timing))
	require.ErrorContains(t, checker.checkPartitions(), "was already executed at position 1")
}
