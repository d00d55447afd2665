package protocol_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newDetachableTransfer returns a transfer of member 1 whose envelope is pseudorandom after its format.
func newDetachableTransfer(number uint64, creditor protocol.MemberIndex, format byte, sizeBytes int) protocol.Operation {
	transfer := protocoltest.NewTransfer(number, 1, creditor, 300, 1000)
	transfer.Memo = make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(transfer.ID[:])).Read(transfer.Memo)
	transfer.Memo[0] = format
	transfer.MarkDetachable()
	return transfer
}

func signVersion4Block(network *protocol.Network, batches ...*protocol.Batch) *protocol.Block {
	return signBlock(network, func(header *protocol.Header) { header.PreferredStride = 1 }, batches...)
}

// newDetachableBlock has detachable memos from member 1 to members 2 and 3, and an inline memo to member 4.
func newDetachableBlock(t testing.TB) (*protocol.Network, *protocol.Block) {
	network, inline := protocol.NewNetwork(protocoltest.NewFixture(7, 4, 4).Genesis), newDetachableTransfer(3, 4, 1, 60)
	inline.MemoForm = protocol.MemoInline
	return network, signVersion4Block(network,
		signBatch(t, network, newDetachableTransfer(1, 2, 1, 60), newDetachableTransfer(2, 3, 3, 150), inline),
		signBatch(t, network, protocoltest.NewTransfer(4, 1, 2, 300, 1000), newDetachableTransfer(5, 2, 4, 170)))
}

func TestDetachedMemosMatchGoldenVectors(t *testing.T) {
	exchange := newDetachableTransfer(3, 2, 2, 140)
	exchange.Kind, exchange.Extensions = protocol.KindExchange, exchange.Extensions.ReplaceValue(protocol.ExtensionAgreedMemo, []byte{1})
	signer := protocoltest.GetSigner(1, "payment")
	batch, err := protocol.SignBatch(protocol.Hash{1}, signer, protocol.Reference{},
		[]protocol.Operation{newDetachableTransfer(1, 2, 1, 60), newDetachableTransfer(2, 3, 3, 150), newDetachableTransfer(3, 3, 4, 170)})
	require.NoError(t, err)
	block := protocol.SignBlock(protocol.Hash{1}, signer, protocol.Header{Slot: 5, PreferredStride: 1}, []*protocol.Batch{batch})
	var vectors goldentest.Vectors
	vectors.AddEncoding("block", block)
	vectors.AddEncoding("block_hash", block.Hash)
	vectors.AddBytes("batch_core", batch.AppendCore(nil))
	vectors.AddEncoding("batch_digest", batch.Digest)
	for _, operation := range batch.Operations {
		vectors.AddEncoding("operation_hash", operation.Hash)
	}
	vectors.AddBytes("exchange_terms", protocol.GetExchangeTerms(&exchange, &protocol.CounterLeg{Amount: 9, Currency: protocoltest.EUR}))
	vectors.AddEncoding("entry_proof", &protocol.EntryProof{Operation: batch.Operations[1], Position: 3, LeafSlot: 4, LedgerSize: 5})
	vectors.RequireFile(t, "testdata/version4_memo_vectors.txt")
}

// The layout is that of docs/reference/signing.md.
func TestDetachableOperationHashCoversTheDescriptor(t *testing.T) {
	transfer := newDetachableTransfer(1, 2, 3, 150)
	fields := "2101" + "00000000000000000000000000000001" + "e807" + "03757364" + "02" + "03757364" + "ac02" + "555344"
	require.Equal(t, fields+"ac02"+hex.EncodeToString(transfer.Memo), hex.EncodeToString(transfer.AppendTo(nil)))
	envelopeHash := sha256.Sum256(transfer.Memo)
	core := transfer.AppendCore(nil)
	require.Equal(t, fields+"ad02"+hex.EncodeToString(slices.Concat(transfer.Memo[:3], envelopeHash[:], transfer.Memo[115:147])), hex.EncodeToString(core))
	for _, encoded := range [][]byte{core, transfer.AppendTo(nil)} {
		decoded, err := codec.Decode(encoded, protocol.ReadOperation)
		require.NoError(t, err)
		require.EqualValues(t, sha256.Sum256(core), decoded.Hash)
		require.Equal(t, encoded, decoded.AppendTo(nil))
		require.Equal(t, transfer.GetMaxSizeBytes(), decoded.GetMaxSizeBytes())
		require.True(t, decoded.HasEqualEnvelope(&protocol.Operation{Memo: transfer.Memo}))
		require.False(t, decoded.HasEqualEnvelope(new(newDetachableTransfer(2, 2, 3, 150))))
		require.False(t, decoded.HasEqualEnvelope(&protocol.Operation{}))
	}
}

func TestDetachableMemosNeedVersion4(t *testing.T) {
	network, block := newDetachableBlock(t)
	assertEveryByteIsCovered(t, network, block.AppendTo(nil), protocol.ReadBlock)
	version3 := protocol.NewNetwork(protocoltest.NewVersion3Fixture(7, 4, 4).Genesis)
	batch := signBatch(t, version3, newDetachableTransfer(1, 2, 1, 60))
	require.False(t, batch.IsValidIn(version3.GetCurrentEpoch().Configuration))
	require.ErrorContains(t, version3.Verify(signVersion4Block(version3, batch).Header), "protocol version 3")
}

func TestFilteredBlockHasExactlyTheEnvelopesOfItsMember(t *testing.T) {
	network, block := newDetachableBlock(t)
	filter := protocol.NewBlockFilter(block)
	for member, expectedMembers := range [][]protocol.MemberIndex{{0, 4}, {0, 1, 2, 3, 4}, {0, 2, 4}, {0, 3, 4}, {0, 4}} {
		encoded := filter.AppendBlock(nil, protocol.MemberIndex(member))
		filtered, err := protocol.DecodeFilteredBlock(encoded)
		require.NoError(t, err)
		require.NoError(t, network.Verify(filtered))
		require.Equal(t, member == 1, filtered.IsWhole())
		for other := range protocol.MemberIndex(5) {
			require.Equal(t, slices.Contains(expectedMembers, other), filtered.HasEnvelopesOf(other), "envelopes of member %d at member %d", other, member)
		}
		_, blockErr := protocol.DecodeBlock(filtered.AppendTo(nil))
		_, bodyErr := protocol.DecodeBody(filtered.Header, filtered.AppendBody(nil))
		_, batchErr := protocol.DecodeBatch(filtered.Batches[0].Encoded)
		for _, err := range []error{blockErr, bodyErr, batchErr} {
			require.Equal(t, filtered.IsWhole(), err == nil, "member %d: error %v", member, err)
		}
	}
}

func TestAlteredFilteredBodyNeverChangesAMemo(t *testing.T) {
	_, block := newDetachableBlock(t)
	body := protocol.NewBlockFilter(block).AppendBody(nil, 2)
	expected, err := protocol.DecodeFilteredBody(block.Header, body)
	require.NoError(t, err)
	for index := range body {
		altered := slices.Clone(body)
		altered[index] ^= 1
		for _, candidate := range [][]byte{altered, body[:index]} {
			if actual, err := protocol.DecodeFilteredBody(block.Header, candidate); err == nil && actual.HasEnvelopesOf(2) {
				require.Equal(t, expected.AppendBody(nil), actual.AppendBody(nil), "byte %d", index)
			}
		}
	}
	_, err = protocol.DecodeFilteredBody(block.Header, slices.Concat(body, []byte{0}, block.Batches[0].Operations[0].Memo))
	require.ErrorContains(t, err, "does not ascend")
	_, err = protocol.DecodeFilteredBody(block.Header, codec.AppendBytes(nil, s2.Encode(nil, make([]byte, 1<<20))))
	require.ErrorContains(t, err, "core size is 1048576")
}

func TestBatchSizeLimitCountsMissingEnvelopes(t *testing.T) {
	network, _ := newDetachableBlock(t)
	transfer := newDetachableTransfer(1, 2, 1, protocol.MaxMemoBytes)
	core, operation := signBatch(t, network, transfer).AppendCore(nil), transfer.AppendCore(nil)
	oversized := bytes.Replace(core, append([]byte{1}, operation...), append(codec.AppendUint(nil, 300), bytes.Repeat(operation, 300)...), 1)
	_, err := protocol.DecodeFilteredBatch(oversized)
	require.ErrorContains(t, err, "batch size")
}

func newTransferBlock(t testing.TB, batchCount, batchSize, memoSizeBytes int, form protocol.MemoForm) *protocol.Block {
	network, _ := newDetachableBlock(t)
	var batches []*protocol.Batch
	for batchIndex := range batchCount {
		operations := make([]protocol.Operation, batchSize)
		for index := range operations {
			number := batchIndex*batchSize + index
			operations[index] = newDetachableTransfer(uint64(number), protocol.MemberIndex(number%400), 3, memoSizeBytes)
			operations[index].MemoForm = form
		}
		batches = append(batches, signBatch(t, network, operations...))
	}
	return signVersion4Block(network, batches...)
}

func TestDecodingDetachableMemosAllocatesNothingPerOperation(t *testing.T) {
	countAllocations := func(batchSize int) float64 {
		encoded := newTransferBlock(t, 1, batchSize, 500, protocol.MemoDetachable).AppendTo(nil)
		return testing.AllocsPerRun(20, func() { _, _ = protocol.DecodeBlock(encoded) })
	}
	require.InDelta(t, countAllocations(1), countAllocations(100), 10)
}

func FuzzDecodeFilteredBlock(f *testing.F) {
	_, block := newDetachableBlock(f)
	f.Add(block.AppendTo(nil), uint16(2))
	f.Add(protocol.NewBlockFilter(block).AppendBlock(nil, 2), uint16(3))
	f.Add(protocol.NewBlockFilter(signVersion4Block(newNetwork())).AppendBlock(nil, 2), uint16(3))
	f.Fuzz(func(t *testing.T, data []byte, member uint16) {
		source, err := protocol.DecodeFilteredBlock(data)
		if err != nil {
			return
		}
		recipient, copied := protocol.MemberIndex(member), protocol.Block{Header: source.Header, Batches: source.Batches}
		for _, encoded := range [][]byte{source.AppendTo(nil), copied.AppendTo(nil), protocol.NewBlockFilter(source).AppendBlock(nil, recipient)} {
			actual, err := protocol.DecodeFilteredBlock(encoded)
			require.NoError(t, err)
			require.Equal(t, source.Hash, actual.Hash)
			require.Equal(t, source.HasEnvelopesOf(recipient), actual.HasEnvelopesOf(recipient))
			for index, batch := range actual.Batches {
				require.Equal(t, source.Batches[index].AppendCore(nil), batch.AppendCore(nil))
				require.Len(t, batch.AppendCore(nil), batch.GetCoreSizeBytes())
				decoded, err := protocol.DecodeFilteredBatch(batch.Encoded)
				require.NoError(t, err)
				require.Equal(t, batch.Operations, decoded.Operations)
			}
		}
	})
}

func BenchmarkDetachedMemos(b *testing.B) {
	const batchCount, batchSize = 100, 10
	whole := newTransferBlock(b, batchCount, batchSize, 530, protocol.MemoDetachable)
	filter := protocol.NewBlockFilter(whole)
	runPerTransfer := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchCount*batchSize), "ns/transfer")
		})
	}
	runDecoding := func(name string, encoded []byte) {
		runPerTransfer(name, func() { _, _ = protocol.DecodeFilteredBlock(encoded) })
	}
	runDecoding("decode-inline", newTransferBlock(b, batchCount, batchSize, 530, protocol.MemoInline).AppendTo(nil))
	runDecoding("decode-whole", whole.AppendTo(nil))
	runDecoding("decode-filtered", filter.AppendBlock(nil, 2))
	runPerTransfer("compress", func() { protocol.NewBlockFilter(whole) })
	runPerTransfer("filter", func() { filter.AppendBody(nil, 2) })
}
