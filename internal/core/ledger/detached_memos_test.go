package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// filteredRun executes random operations with memos on whole blocks, and on the filtered blocks of each member.
type filteredRun struct {
	t        *testing.T
	random   *rand.Rand
	whole    *chaintest.Chain
	filtered []*chaintest.Chain
	entries  []ledger.Entry
	leaves   []protocol.Hash
}

func (r *filteredRun) drawOperation() protocol.Operation {
	number := r.random.Uint64N(2000)
	operation := protocoltest.NewTransfer(number, protocol.MemberIndex(r.random.IntN(4)), protocol.MemberIndex(r.random.IntN(4)), 1+r.random.Uint64N(1000), 0)
	switch choice := r.random.IntN(4); {
	case choice == 0:
		operation = newExchange(number, 5, func(*protocol.CounterLeg) {})
		operation.Extensions = operation.Extensions.ReplaceValue(protocol.ExtensionAgreedMemo, make([]byte, r.random.IntN(3)))
	case choice == 1 && len(r.entries) > 0:
		position := r.random.IntN(len(r.entries))
		if entry := r.entries[position]; entry.Operation.Kind == protocol.KindTransfer {
			kind := []protocol.OperationKind{protocol.KindReturn, protocol.KindRecall, protocol.KindAcceptance}[r.random.IntN(3)]
			operation = protocoltest.NewLinked(number, kind, protocol.NewOriginal(entry.Operation, entry.Position), &protocol.EntryProof{
				Operation: *entry.Operation, Position: entry.Position, LeafSlot: entry.Slot, LedgerSize: uint64(len(r.leaves)), InclusionPath: computeAuditPath(r.leaves, position),
			})
		}
	}
	debtorKeys, creditorKeys := protocoltest.NewMember(operation.Member).Keys.Memo, protocoltest.NewMember(operation.Creditor).Keys.Memo
	envelope, err := memo.SealVerifiable(protocol.Hash{}, &operation, debtorKeys, creditorKeys, make([]byte, 1+r.random.IntN(100)))
	require.NoError(r.t, err)
	switch r.random.IntN(6) {
	case 0:
		envelope[[]int{0, 1, 2, 150}[r.random.IntN(4)]] ^= byte(1 + r.random.IntN(7))
	case 1:
		envelope = envelope[:r.random.IntN(len(envelope))]
	}
	if operation.Memo = envelope; r.random.IntN(6) > 0 {
		operation.MarkDetachable()
	}
	if r.random.IntN(12) == 0 {
		return *operation.BuildCancellation(0)
	}
	return operation
}

func (r *filteredRun) commitBlock(batches []*protocol.Batch) *ledger.Diff {
	expected := r.whole.CommitBlock(1, batches...)
	entries := slices.Collect(expected.GetEntries())
	for index, chain := range r.filtered {
		member := protocol.MemberIndex(index)
		if r.random.IntN(3) == 0 { // A restart.
			chain.Executor = ledger.NewExecutor(chain.Network, chain.State, chain.State.GetHead())
		}
		actual := chain.CommitBlock(1, ledgertest.FilterBlock(expected.Blocks[0], member).Batches...)
		require.Equal(r.t, expected.Checkpoint, actual.Checkpoint)
		require.Equal(r.t, expected.Outcomes, actual.Outcomes)
		require.Equal(r.t, expected.RecordChanges, actual.RecordChanges)
		for entry := range actual.GetEntries() {
			expectedOperation := *entries[entry.Position-actual.FirstPosition].Operation
			require.False(r.t, expectedOperation.LacksEnvelope())
			if !expectedOperation.IsParty(member) {
				expectedOperation.DetachMemo()
			}
			require.Equal(r.t, expectedOperation.AppendTo(nil), entry.Operation.AppendTo(nil))
		}
	}
	for _, entry := range entries {
		r.entries, r.leaves = append(r.entries, entry), append(r.leaves, entry.ComputeLeafHash(protocol.LogFormat{}))
	}
	return expected
}

func runFilteredBlocks(t *testing.T, seed uint64) (entries []ledger.Entry, resumedCount int) {
	fixture := protocoltest.NewFixture(4, 4, 4)
	r := &filteredRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), whole: chaintest.NewChain(t, fixture)}
	for range 4 {
		r.filtered = append(r.filtered, chaintest.NewChain(t, fixture))
	}
	for blockIndex := range 20 {
		var batches []*protocol.Batch
		for range r.random.IntN(12) {
			operation := r.drawOperation()
			sequence := protocol.Sequence{ID: protocol.SequenceID{byte(blockIndex / 3)}, Index: r.random.Uint32N(2)}
			batches = append(batches, r.whole.SignInSequence(protocoltest.GetSigner(operation.Member, "payment"), sequence, operation))
		}
		resumedCount += len(r.commitBlock(batches).Resumed)
	}
	return r.entries, resumedCount
}

func FuzzFilteredBlocksGiveEqualResults(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(1 + seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { runFilteredBlocks(t, seed) })
}

func TestFilteredBlocksApplyEveryKindWithAMemo(t *testing.T) {
	entries, resumedCount := runFilteredBlocks(t, 0)
	require.Positive(t, resumedCount)
	for _, kind := range []protocol.OperationKind{protocol.KindTransfer, protocol.KindExchange, protocol.KindReturn, protocol.KindRecall} {
		require.True(t, slices.ContainsFunc(entries, func(entry ledger.Entry) bool {
			return entry.Operation.Kind == kind && entry.Operation.IsDetachable() && entry.Outcome == protocol.OutcomeApplied
		}), kind)
	}
}
