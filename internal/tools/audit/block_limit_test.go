package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReplayAcceptsAChainBlockWithinTheLimitOfAnEarlierEpoch(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewVersion3Fixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	parameters := h.chain.State.GetHead().Configuration.Parameters
	parameters.MaxBlockOperations, parameters.MaxMergesetOperations = 2000, 4000
	expiresAtMs := h.chain.Network.GetSlotTimeMs(0) + 60_000
	action := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Parameters: &parameters}}
	for member := range protocol.MemberIndex(3) {
		h.addDiff(h.chain.CommitOperations(action.BuildOperation(member, protocol.OperationID{1}, expiresAtMs)))
	}
	require.Equal(t, parameters, h.chain.State.GetHead().Configuration.Parameters)
	var batches []*protocol.Batch
	for batchIndex := range uint64(9) {
		var transfers []protocol.Operation
		for index := range uint64(1000) {
			transfers = append(transfers, protocoltest.NewTransfer(1000*batchIndex+index+2, protocol.MemberIndex(batchIndex%3), 3, 1, expiresAtMs))
		}
		batches = append(batches, h.chain.SignBatch(transfers...))
	}
	h.addDiff(h.chain.CommitBlock(1, batches...))
	require.Len(t, h.entries, 9003)
	_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, []byte("none")))
	require.ErrorContains(t, err, "decode receipt") // The replay passed.
}
