package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// plainMember has no role in a chain of newFiveMemberChain, so a vote can suspend it.
const plainMember, plainMemberName = 4, "member-004"

func newFiveMemberChain(t testing.TB) *chaintest.Chain {
	return chaintest.NewChain(t, protocoltest.NewFixture(5, 4, 4))
}

func addCredential(operation protocol.Operation, tag protocol.ExtensionTag, name string, ledgerSize uint64) protocol.Operation {
	operation.Extensions = operation.Extensions.ReplaceValue(tag, protocol.NewCredential(name, ledgerSize).AppendTo(nil))
	return operation
}

func newFence(number uint64, member protocol.MemberIndex, name string, ledgerSize uint64) protocol.Operation {
	return protocol.NewFence(member, newID(number), protocol.NewCredential(name, ledgerSize), 0)
}

func signInBatches(chain *chaintest.Chain, operations []protocol.Operation) (batches []*protocol.Batch) {
	for chunk := range slices.Chunk(operations, protocol.MaxBatchOperationCount) {
		batches = append(batches, chain.SignBatch(chunk...))
	}
	return batches
}

// enactChange votes for change under the operation number, with all members but plainMember.
func enactChange(t *testing.T, chain *chaintest.Chain, number uint64, change governance.Change) {
	var votes []protocol.Operation
	for member := range protocol.MemberIndex(plainMember) {
		votes = append(votes, governance.Action{Type: governance.ActionPropose, Change: &change}.BuildOperation(member, newID(number), 0))
	}
	require.True(t, chain.CommitOperations(votes...).Checkpoint.EndsEpoch())
}

// newPlainMemberExchange returns an exchange whose counter leg plainMember pays.
func newPlainMemberExchange(number uint64) protocol.Operation {
	exchange := newExchange(number, 5, func(leg *protocol.CounterLeg) {
		leg.Key = protocoltest.GetSigner(plainMember, "payment").GetPublicKey()
	})
	exchange.Creditor = plainMember
	return exchange
}

func TestFenceEndsOnlyEarlierCredentialsOfItsMemberAndName(t *testing.T) {
	chain := newFiveMemberChain(t)
	newTokenTransfer := func(number uint64, debtor protocol.MemberIndex, name string, ledgerSize uint64) protocol.Operation {
		return addCredential(newTransfer(number, debtor, 0, 5), protocol.ExtensionCredential, name, ledgerSize)
	}
	for index, step := range []struct {
		operation protocol.Operation
		expected  protocol.Outcome
	}{
		{newTokenTransfer(1, 1, "clerk", 0), protocol.OutcomeApplied},
		{newFence(102, 1, "clerk", 1), protocol.OutcomeApplied},
		{newFence(103, 1, "clerk", 0), protocol.OutcomeApplied},
		{newFence(104, 1, "clerk", 1000), protocol.OutcomeInvalidOperation},
		{newTokenTransfer(5, 1, "clerk", 0), protocol.OutcomeFenced},
		{newTokenTransfer(6, 1, "clerk", 1), protocol.OutcomeFenced},
		{newTokenTransfer(7, 1, "clerk", 2), protocol.OutcomeApplied},
		{newTokenTransfer(8, 1, "clerk", 1000), protocol.OutcomeInvalidOperation},
		{newTokenTransfer(9, 1, "payroll", 0), protocol.OutcomeApplied},
		{newTokenTransfer(10, 2, "clerk", 0), protocol.OutcomeApplied},
		{addCredential(newPlainMemberExchange(11), protocol.ExtensionCounterCredential, "clerk", 0), protocol.OutcomeApplied},
		{newFence(112, plainMember, "clerk", 0), protocol.OutcomeApplied},
		{addCredential(newPlainMemberExchange(13), protocol.ExtensionCounterCredential, "clerk", 0), protocol.OutcomeFenced},
	} {
		require.Equal(t, step.expected, chain.CommitOperations(step.operation).Outcomes[0], "step %d", index)
	}
}

func TestFenceBeyondTheLimitEvictsTheOldestOfItsMember(t *testing.T) {
	chain, fences := newFiveMemberChain(t), make([]protocol.Operation, ledger.MaxFencesPerMember)
	for index := range fences {
		fences[index] = newFence(uint64(10+index), 1, fmt.Sprint(index), 0)
	}
	chain.CommitOperations(newFence(1, 0, "1", 0), newFence(1, 2, "1", 0))
	chain.CommitBlock(1, signInBatches(chain, fences)...)
	records := chain.CommitOperations(newFence(1, 1, "0", 0), newFence(2, 1, "new", 0)).Records
	for name, expected := range map[string]bool{"0": true, "1": false, "2": true, "new": true} {
		require.Equal(t, expected, records.IsFenced(1, protocol.NewCredential(name, 0)), name)
	}
	require.True(t, records.IsFenced(0, protocol.NewCredential("1", 0)) && records.IsFenced(2, protocol.NewCredential("1", 0)))
}

func TestNothingSignedBeforeASuspensionPaysAfterTheReinstatement(t *testing.T) {
	chain := newFiveMemberChain(t)
	stolenBatch, stolenExchange := chain.SignBatch(newTransfer(1, plainMember, 0, 5)), chain.SignBatch(newPlainMemberExchange(2))
	enactChange(t, chain, 100, governance.Change{Suspend: []string{plainMemberName}})
	enactChange(t, chain, 101, governance.Change{Reinstate: []string{plainMemberName}})
	diff := chain.CommitBlock(1, stolenBatch, chain.SignBatch(stolenExchange.Operations...))
	assertOutcomes(t, diff, protocol.OutcomeCutOff, protocol.OutcomeCutOff)
	diff = chain.CommitOperations(newTransfer(3, plainMember, 0, 5), newPlainMemberExchange(4))
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeApplied)
}

func TestReservationOfASuspendedDebtorNeverSettles(t *testing.T) {
	chain := newFiveMemberChain(t)
	chain.CommitOperations(protocoltest.NewPolicy(0, 2, requireAcceptance(600)))
	original := commitReservation(chain, newTransfer(1, plainMember, 2, 700))
	commitDecision := func(number uint64, kind protocol.OperationKind) *ledger.Diff {
		return chain.CommitOperations(protocoltest.NewLinked(number, kind, original, nil))
	}
	enactChange(t, chain, 100, governance.Change{Suspend: []string{plainMemberName}})
	assertOutcomes(t, commitDecision(2, protocol.KindAcceptance), protocol.OutcomeInactiveDebtor)
	enactChange(t, chain, 101, governance.Change{Reinstate: []string{plainMemberName}})
	assertOutcomes(t, commitDecision(3, protocol.KindAcceptance), protocol.OutcomeInactiveDebtor)
	assertOutcomes(t, commitDecision(4, protocol.KindRefusal), protocol.OutcomeApplied)
	assertBalance(t, chain, plainMember, "usd", openingBalance)
	original = commitReservation(chain, newTransfer(2, plainMember, 2, 700))
	assertOutcomes(t, commitDecision(5, protocol.KindAcceptance), protocol.OutcomeApplied)
}

func BenchmarkCredentialCheck(b *testing.B) {
	chain, fences := newFiveMemberChain(b), make([]protocol.Operation, ledger.MaxFencesPerMember)
	for index := range fences {
		fences[index] = newFence(uint64(index), 1, fmt.Sprint(index), 0)
	}
	records, encoded := chain.CommitBlock(1, signInBatches(chain, fences)...).Records, protocol.NewCredential("clerk", 0).AppendTo(nil)
	for b.Loop() {
		if credential, err := protocol.DecodeCredential(encoded); err != nil || records.IsFenced(1, credential) {
			b.Fatal("the credential is invalid or fenced")
		}
	}
}
