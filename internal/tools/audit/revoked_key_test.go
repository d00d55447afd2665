package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReplayAcceptsOnlyWhatANodeCanSignWithoutAPaymentKey(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewVersion2Fixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	transfer := h.chain.SignBatch(protocoltest.NewTransfer(1, 1, 2, 5, 0)).Operations[0]
	h.addDiff(h.chain.CommitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, protocol.OperationID{1}, 0)))
	head, expired := h.chain.State.GetHead().Checkpoint, transfer
	expired.ExpiresAtMs = h.chain.Network.GetSlotTimeMs(head.Slot)
	tokenRevocation := protocol.Operation{Kind: protocol.KindTokenRevocation, Member: 1, ID: protocol.OperationID{2}, Payload: make([]byte, 32)}
	h.addDiff(h.chain.CommitBlock(1, h.chain.SignBatchWith(protocoltest.GetSigner(1, "identity"), protocol.Reference{Slot: head.Slot, Block: head.Block},
		*expired.BuildExpiryMarker(0, true), tokenRevocation)))
	require.Len(t, h.entries, 3)
	forged := ledger.Entry{Slot: head.Slot + 2, Operation: &transfer, Outcome: protocol.OutcomeApplied}
	for expected, entries := range map[string][]ledger.Entry{
		"decode receipt":       h.entries, // The replay passed.
		"position 3: transfer": append(slices.Clone(h.entries), forged),
	} {
		_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(entries, []byte("none")))
		require.ErrorContains(t, err, expected)
	}
}
