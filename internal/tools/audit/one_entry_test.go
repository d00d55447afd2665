package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestNoEntryFollowsAnOutcomeInVersion4(t *testing.T) {
	transfer := protocoltest.NewTransfer(1, 0, 1, 5, 0)
	retry := transfer
	retry.SetPredecessor(protocol.NewPredecessor(0))
	version3, latest := chaintest.NewChain(t, protocoltest.NewVersion3Fixture(4, 4, 4)), chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	for _, first := range []ledger.Entry{
		{Slot: 1, Operation: &transfer, Outcome: protocol.OutcomeInsufficientFunds},
		{Slot: 1, Operation: transfer.BuildExpiryMarker(0, true), Outcome: protocol.OutcomeApplied},
	} {
		for _, chain := range []*chaintest.Chain{version3, latest} {
			checker, err := newDuplicateChecker(0)
			require.NoError(t, err)
			require.NoError(t, checker.addEntry(first, version3.State.GetHead(), version3.Network.Timing))
			second := ledger.Entry{Position: 1, Slot: 2, Operation: &retry, Outcome: protocol.OutcomeApplied}
			require.NoError(t, checker.addEntry(second, chain.State.GetHead(), chain.Network.Timing))
			err = checker.checkPartitions()
			require.Equal(t, chain == latest, err != nil, "after a %s: %v", first.Operation.Kind, err)
			require.NoError(t, checker.closeFiles())
		}
	}
}
