package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Signers vote on these hashes, so two builds that compute different ones cannot share an epoch.
func TestVersion2ExecutionMatchesGoldenHashes(t *testing.T) {
	chain := newAcceptingChain(t)
	reserved := slices.Collect(chain.CommitOperations(
		newTransfer(1, 1, 2, 5), newTransfer(2, 1, 2, 7), newTransfer(3, 1, 3, openingBalance+1),
		*new(newTransfer(4, 1, 3, 5)).BuildExpiryMarker(0, true), newOpening(5, 1, "new", eur), newIssuance(6, 3, 9),
	).GetEntries())[0]
	chain.CommitOperations(protocoltest.NewLinked(7, protocol.KindAcceptance, protocol.NewOriginal(reserved.Operation, reserved.Position), nil))
	chain.CommitOperations(newVotes(8, governance.Change{Suspend: []string{"member-004"}})[:2]...)
	last := chain.CommitBlock(10)
	require.Len(t, last.Timeouts, 1)
	require.Equal(t, []string{
		"ad4e808ae72bfa4d9e9f0a473d39e1b8d34181d6c37bd665e407bd04c65ee280",
		"eada2dd1b5bbf110ad73e5b3b81e4ed321e30ccd28fd698569ba62134b5e1bf7",
		"054ea0c753d44f292ab8bedceaf1b289b30ce8934b9b2f43797cbcee69157a3e",
	}, []string{last.Checkpoint.LogRoot.String(), last.Checkpoint.StateHash.String(), last.Checkpoint.RosterHash.String()})
}
