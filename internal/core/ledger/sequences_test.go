package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// signSequence returns batchCount batches of rowCount transfers, and the IDs of those in their stated order.
func signSequence(chain *chaintest.Chain, member protocol.MemberIndex, batchCount, rowCount, memoSizeBytes int) (batches []*protocol.Batch, ids []protocol.OperationID) {
	for index := range batchCount {
		rows := make([]protocol.Operation, rowCount)
		for rowIndex := range rows {
			rows[rowIndex] = protocoltest.NewTransfer(uint64(len(ids)+1), member, 3, 1, 0)
			rows[rowIndex].Memo = make([]byte, memoSizeBytes)
			ids = append(ids, rows[rowIndex].ID)
		}
		batches = append(batches, chain.SignInSequence(protocoltest.GetSigner(member, "payment"), protocol.Sequence{Index: uint32(index)}, rows...))
	}
	return batches, ids
}

func listEntryIDs(diff *ledger.Diff) (ids []protocol.OperationID) {
	for entry := range diff.GetEntries() {
		ids = append(ids, entry.Operation.ID)
	}
	return ids
}

func TestSequenceExecutesInItsOrderWhateverTheOrderOfItsBlocks(t *testing.T) {
	for seed := range uint64(30) {
		random, chain := rand.New(rand.NewPCG(seed, 0)), chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
		batches, expected := signSequence(chain, 0, 12, 3, 0)
		batches = slices.Concat(batches, batches[random.IntN(len(batches)):]) // Resends repeat some.
		random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		var actual []protocol.OperationID
		for block := range slices.Chunk(batches, 1+random.IntN(5)) {
			diff := chain.CommitBlock(1, block...)
			actual = append(actual, listEntryIDs(diff)...)
			require.Len(t, actual, int(diff.Checkpoint.LedgerSize))
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Zero(t, chain.CommitBlock(chain.Network.Timing.CountSlots(31_000)).Records.CountSequenceBytes(), "seed %d", seed)
	}
}

func TestOnlyItsMembersPaymentKeyChangesASequence(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, expected := signSequence(chain, 0, 2, 1, 0)
	foreign, _ := signSequence(chain, 1, 1, 1, 0)
	for index := range uint32(2) {
		forged := protocoltest.NewTransfer(uint64(100+index), 0, 3, 1, 0)
		foreign = append(foreign, chain.SignInSequence(protocoltest.GetSigner(0, "identity"), protocol.Sequence{Index: index}, forged))
	}
	require.Len(t, listEntryIDs(chain.CommitBlock(1, foreign...)), 1)
	require.Empty(t, listEntryIDs(chain.CommitBlock(1, batches[1])))
	require.Equal(t, expected, listEntryIDs(chain.CommitBlock(1, batches[0])))
}

func TestDroppedBatchGetsNoPositionUntilItIsResent(t *testing.T) {
	for name, dropBatch := range map[string]func(*chaintest.Chain, *protocol.Batch){
		"idle sequence": func(chain *chaintest.Chain, batch *protocol.Batch) {
			chain.CommitBlock(1, batch)
			chain.CommitBlock(chain.Network.Timing.CountSlots(31_000))
		},
		"old reference": func(chain *chaintest.Chain, batch *protocol.Batch) {
			chain.CommitBlock(chain.Network.Timing.CountSlots(31_000), batch)
		},
		"snapshot point": func(chain *chaintest.Chain, _ *protocol.Batch) {
			chain.CommitBlock(chain.Network.Timing.CountSlots(chain.Network.Timing.MergeDepthMs) - 2)
			recent, _ := signSequence(chain, 0, 2, 1, 0)
			require.True(t, chain.CommitBlock(1, recent[1]).Records.HasBufferedBatch(0, protocol.Sequence{Index: 1}))
			chain.CommitBlock(1)
		},
	} {
		chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
		batches, ids := signSequence(chain, 0, 2, 1, 0)
		dropBatch(chain, batches[1])
		batches, _ = signSequence(chain, 0, 2, 1, 0)
		require.Equal(t, ids[:1], listEntryIDs(chain.CommitBlock(1, batches[0])), name)
		require.Equal(t, ids[1:], listEntryIDs(chain.CommitBlock(1, batches[1])), name)
	}
}

func TestOneMemberCannotFillTheBuffer(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, _ := signSequence(chain, 0, 60, 200, 2048)
	records := chain.CommitBlock(1, batches[1:]...).Records
	require.True(t, records.HasBufferedBatch(0, protocol.Sequence{Index: 30}))
	require.False(t, records.HasBufferedBatch(0, protocol.Sequence{Index: 59}))
	other, expected := signSequence(chain, 1, 2, 200, 2048)
	require.Equal(t, expected, listEntryIDs(chain.CommitBlock(1, other[1], other[0])))
}

func TestChainBlockResumesABoundedNumberOfOperations(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, expected := signSequence(chain, 0, ledger.MaxResumedOperationCount/protocol.MaxBatchOperationCount+2, protocol.MaxBatchOperationCount, 0)
	chain.CommitBlock(1, batches[1:]...)
	actual := listEntryIDs(chain.CommitBlock(1, batches[0]))
	require.Len(t, actual, protocol.MaxBatchOperationCount+ledger.MaxResumedOperationCount)
	require.Equal(t, expected, append(actual, listEntryIDs(chain.CommitBlock(1))...))
}

func TestFullBufferKeepsTheBatchesThatAreDueFirst(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, expected := signSequence(chain, 0, 80, 200, 2048)
	chain.CommitBlock(1, batches[20:]...)
	chain.CommitBlock(1, batches[1:19]...)
	require.Equal(t, expected[:19*200], listEntryIDs(chain.CommitBlock(1, batches[0])))
}

func TestAbandonedSequenceDoesNotBlockTheNext(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	abandoned, _ := signSequence(chain, 0, 60, 200, 2048)
	chain.CommitBlock(1, abandoned[1:]...)
	for _, index := range []uint32{0, 2, 1} {
		sequence := protocol.Sequence{ID: protocol.SequenceID{1}, Index: index}
		chain.CommitBlock(1, chain.SignInSequence(protocoltest.GetSigner(0, "payment"), sequence, abandoned[index].Operations...))
	}
	require.EqualValues(t, 3*200, chain.State.GetHead().Checkpoint.LedgerSize)
}

func TestBatchesOfOneChainBlockNeedNoBuffer(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, expected := signSequence(chain, 0, 60, 200, 2048)
	slices.Reverse(batches)
	require.Equal(t, expected, listEntryIDs(chain.CommitBlock(1, batches...)))
}

func TestDueBatchSkipsTheEarlierIndexes(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, ids := signSequence(chain, 0, 5, 1, 0)
	chain.CommitBlock(1, batches[1:4]...)
	due := chain.SignInSequence(protocoltest.GetSigner(0, "payment"), protocol.Sequence{Index: 2, IsDue: true}, batches[2].Operations...)
	diff := chain.CommitBlock(1, due)
	require.Equal(t, ids[2:4], listEntryIDs(diff))
	require.False(t, diff.Records.HasBufferedBatch(0, protocol.Sequence{Index: 1}))
	require.Equal(t, ids[4:], listEntryIDs(chain.CommitBlock(1, due, batches[4])), "a replay must not lower the next index")
}

func TestReplaysOfAnEarlyBatchCountAsUnpositioned(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
	batches, _ := signSequence(chain, 0, 2, 1, 0)
	countUnpositionedRows := func(batches ...*protocol.Batch) (rowCount int) {
		for _, sizeBytes := range chain.CommitBlock(1, batches...).IterateUnpositionedBytes() {
			rowCount += sizeBytes / len(batches[0].Operations[0].AppendTo(nil))
		}
		return rowCount
	}
	require.Equal(t, 1, countUnpositionedRows(batches[1], batches[1]), "two copies in one block")
	require.Equal(t, 1, countUnpositionedRows(batches[1]), "a copy of a buffered batch")
	require.Equal(t, 0, countUnpositionedRows(batches[0]))
	require.Equal(t, 2, countUnpositionedRows(batches[1], batches[0]), "a replay in a live sequence")
	chain.CommitBlock(chain.Network.Timing.CountSlots(31_000))
	require.Equal(t, 2, countUnpositionedRows(batches[1], batches[0]), "a replay of a deleted sequence")
}
