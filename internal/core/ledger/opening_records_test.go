package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestOpeningPoliciesApplyFromTheFirstBlockAndCanChange(t *testing.T) {
	fixture := protocoltest.NewFixture(4, 4, 4)
	fixture.Genesis.OpeningPolicies = []protocol.OpeningPolicy{
		{Member: "member-001", Account: "usd", Incoming: "closed"}, {Member: "member-002", Account: "usd", Incoming: "require_acceptance", TimeoutSeconds: 600},
	}
	require.NoError(t, fixture.Genesis.Validate())
	chain := chaintest.NewChain(t, fixture)
	commitOperation := func(operation protocol.Operation) (outcome protocol.Outcome) {
		for entry := range chain.CommitOperations(operation).GetEntries() {
			outcome = entry.Outcome
		}
		return outcome
	}
	require.True(t, commitOperation(protocoltest.NewTransfer(1, 0, 1, 5, 0)).IsRejection())
	require.Equal(t, protocol.OutcomeReserved, commitOperation(protocoltest.NewTransfer(2, 0, 2, 5, 0)))
	// The second change needs memory that the first has released.
	for number, incoming := range []protocol.IncomingRule{protocol.IncomingAutomatic, protocol.IncomingClosed, protocol.IncomingAutomatic} {
		require.Equal(t, protocol.OutcomeApplied, commitOperation(protocoltest.NewPolicy(uint64(number+1), 1, protocol.AccountPolicy{Incoming: incoming})))
	}
	require.Equal(t, protocol.OutcomeApplied, commitOperation(protocoltest.NewTransfer(3, 0, 1, 5, 0)))

	valid := fixture.Genesis.OpeningPolicies[0]
	for _, invalid := range []protocol.OpeningPolicy{
		valid, {Member: "absent", Account: "usd", Incoming: "closed"}, {Member: "member-003", Account: "usd", Incoming: "open"},
		{Member: "member-003", Account: "usd", Incoming: "require_acceptance"},
	} {
		fixture.Genesis.OpeningPolicies = []protocol.OpeningPolicy{valid, invalid}
		require.ErrorContains(t, fixture.Genesis.Validate(), "opening_policies")
	}
}
