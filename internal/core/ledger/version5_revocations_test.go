package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// addCredentialList states the tokens with names, which were created at the ledger size 0.
func addCredentialList(operation protocol.Operation, tag protocol.ExtensionTag, names ...string) protocol.Operation {
	var credentials []protocol.Credential
	for _, name := range names {
		credentials = append(credentials, protocol.NewCredential(name, 0))
	}
	operation.Extensions = operation.Extensions.ReplaceValue(tag, protocol.EncodeCredentials(credentials[0], credentials[1:]))
	return operation
}

// runOnVersions4And5 calls test with a chain of each version, and a function that selects that version's outcome.
func runOnVersions4And5(t *testing.T, test func(t *testing.T, chain *chaintest.Chain, selectOutcome func(version4, version5 protocol.Outcome) protocol.Outcome)) {
	t.Run("version 4", func(t *testing.T) {
		test(t, chaintest.NewChain(t, protocoltest.NewVersion4Fixture(5, 4, 4)), func(outcome, _ protocol.Outcome) protocol.Outcome { return outcome })
	})
	t.Run("version 5", func(t *testing.T) {
		test(t, chaintest.NewChain(t, protocoltest.NewVersion5Fixture(5, 4, 4)), func(_, outcome protocol.Outcome) protocol.Outcome { return outcome })
	})
}

func TestFenceOfAnyListedCredentialEndsTheOperation(t *testing.T) {
	runOnVersions4And5(t, func(t *testing.T, chain *chaintest.Chain, selectOutcome func(_, _ protocol.Outcome) protocol.Outcome) {
		newListedTransfer := func(number uint64, names ...string) protocol.Operation {
			return addCredentialList(newTransfer(number, plainMember, 0, 5), protocol.ExtensionCredential, names...)
		}
		unfenceable := newTransfer(8, plainMember, 0, 5)
		unfenceable.Extensions = unfenceable.Extensions.ReplaceValue(protocol.ExtensionCredential,
			protocol.EncodeCredentials(protocol.NewCredential("clerk", 0), []protocol.Credential{protocol.NewCredential("creator", 1000)}))
		chain.CommitOperations(newFence(100, plainMember, "stolen", 0))
		for index, step := range []struct {
			operation protocol.Operation
			expected  protocol.Outcome
		}{
			{newListedTransfer(1, "clerk", "creator"), protocol.OutcomeApplied},
			{newListedTransfer(2, "stolen", "creator"), protocol.OutcomeFenced},
			{newListedTransfer(3, "clerk", "creator", "stolen"), protocol.OutcomeFenced},
			{newListedTransfer(4, slices.Repeat([]string{"clerk"}, protocol.MaxCredentialCount)...), protocol.OutcomeApplied},
			{newListedTransfer(5, slices.Repeat([]string{"clerk"}, protocol.MaxCredentialCount+1)...), protocol.OutcomeInvalidOperation},
			{addCredentialList(newPlainMemberExchange(6), protocol.ExtensionCounterCredential, "clerk", "creator"), protocol.OutcomeApplied},
			{addCredentialList(newPlainMemberExchange(7), protocol.ExtensionCounterCredential, "clerk", "stolen"), protocol.OutcomeFenced},
			{unfenceable, protocol.OutcomeInvalidOperation},
		} {
			require.Equal(t, selectOutcome(protocol.OutcomeInvalidOperation, step.expected), chain.CommitOperations(step.operation).Outcomes[0], "step %d", index)
		}
	})
}

func TestRevocationPreventsTheAcceptanceOfAReservation(t *testing.T) {
	for name, revocation := range map[string]struct {
		operation protocol.Operation
		expected  protocol.Outcome
	}{
		"its token":       {newFence(100, plainMember, "stolen", 0), protocol.OutcomeFenced},
		"another token":   {newFence(100, plainMember, "other", 0), protocol.OutcomeApplied},
		"the payment key": {governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(plainMember, newID(100), 0), protocol.OutcomeCutOff},
	} {
		t.Run(name, func(t *testing.T) {
			runOnVersions4And5(t, func(t *testing.T, chain *chaintest.Chain, selectOutcome func(_, _ protocol.Outcome) protocol.Outcome) {
				chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(600)))
				original := commitReservation(chain, addCredentialList(newTransfer(1, plainMember, 2, 700), protocol.ExtensionCredential, "stolen"))
				chain.CommitOperations(revocation.operation)
				expected := selectOutcome(protocol.OutcomeApplied, revocation.expected)
				assertOutcomes(t, chain.CommitOperations(protocoltest.NewLinked(2, protocol.KindAcceptance, original, nil)), expected)
				if expected != protocol.OutcomeApplied {
					assertOutcomes(t, chain.CommitOperations(protocoltest.NewLinked(3, protocol.KindRefusal, original, nil)), protocol.OutcomeApplied)
					assertBalance(t, chain, plainMember, "usd", openingBalance)
				}
			})
		})
	}
}

func TestReservationReturnsTheMemoryOfItsCredentialList(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion5Fixture(5, 4, 4))
	freeCount := chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(600))).CountFreePoolReservations(plainMember)
	names := slices.Repeat([]string{"clerk"}, protocol.MaxCredentialCount)
	original := commitReservation(chain, addCredentialList(newTransfer(1, plainMember, 2, 700), protocol.ExtensionCredential, names...))
	require.LessOrEqual(t, chain.CommitOperations().CountFreePoolReservations(plainMember), freeCount-2)
	require.Equal(t, freeCount, chain.CommitOperations(protocoltest.NewLinked(2, protocol.KindAcceptance, original, nil)).CountFreePoolReservations(plainMember))
}

func TestAdministrationKeyCancelsOnlyWhileThePaymentKeyIsRevoked(t *testing.T) {
	runOnVersions4And5(t, func(t *testing.T, chain *chaintest.Chain, selectOutcome func(_, _ protocol.Outcome) protocol.Outcome) {
		commitWithAdministrationKey := func() []protocol.Outcome {
			transfer := newTransfer(1, 1, 2, 5)
			return chain.CommitBlock(1, chain.SignBatchWith(protocoltest.GetSigner(1, "administration"), getHeadReference(chain), transfer, *transfer.BuildCancellation(0))).Outcomes
		}
		require.Equal(t, []protocol.Outcome{protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized}, commitWithAdministrationKey())
		commitEpochChange(t, chain, governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, newID(50), 0))
		require.Equal(t, []protocol.Outcome{protocol.OutcomeUnauthorized, selectOutcome(protocol.OutcomeUnauthorized, protocol.OutcomeCancelled)}, commitWithAdministrationKey())
	})
}
