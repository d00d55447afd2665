package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func listEntryCounts(chain *chaintest.Chain, memberCount protocol.MemberIndex) (counts []uint64) {
	for member := range memberCount {
		counts = append(counts, chain.State.GetHead().Records.GetEntryCount(member))
	}
	return counts
}

func TestEntriesCountOnceFromTheActivationAndTheAdmissionOn(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion3Fixture(5, 4, 4))
	chain.CommitOperations(newTransfer(1, 1, 2, 5))
	activation := governance.Change{ProtocolVersion: protocol.Version4}
	operations := newVotes(10, activation)
	for member := range protocol.MemberIndex(4) {
		operations = append(operations, governance.Action{Type: governance.ActionReady, Change: &activation}.BuildOperation(member, newID(20), 0))
	}
	commitEpochChange(t, chain, operations...)
	require.Equal(t, make([]uint64, 6), listEntryCounts(chain, 6))

	chain.CommitOperations(newTransfer(1, 1, 2, 5), newTransfer(2, 1, 2, 5), newTransfer(3, 1, 1, 5), newTransfer(4, 1, 5, 5))
	require.Equal(t, []uint64{0, 3, 1, 0, 0, 0}, listEntryCounts(chain, 6))

	commitEpochChange(t, chain, newVotes(11, governance.Change{Admit: []protocol.Member{protocoltest.NewMember(5)}})...)
	chain.CommitOperations(newTransfer(5, 1, 5, 5))
	require.EqualValues(t, 1, chain.State.GetHead().Records.GetEntryCount(5))
}

func TestEntryCountsOfManyMembersAccumulate(t *testing.T) {
	const memberCount = 70
	chain, random := chaintest.NewChain(t, protocoltest.NewFixture(memberCount, 4, 4)), rand.New(rand.NewPCG(1, 0))
	expected := make([]uint64, memberCount)
	for number := range uint64(200) {
		creditor := protocol.MemberIndex(1 + random.IntN(memberCount-1))
		chain.CommitOperations(newTransfer(1+number, 0, creditor, 1))
		expected[0]++
		expected[creditor]++
	}
	require.Equal(t, expected, listEntryCounts(chain, memberCount))
}
