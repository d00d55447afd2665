package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// signMemoBlock returns a block of batchCount batches with a memo each. The last pays creditor, and mask alters its signature.
func (h testHandler) signMemoBlock(t *testing.T, batchCount int, creditor protocol.MemberIndex, mask byte) *protocol.Block {
	batches := make([]*protocol.Batch, batchCount)
	for index := range batches {
		operation, signer := protocoltest.NewTransfer(uint64(index), 0, 1, 1, 1), flippingSigner{protocoltest.GetSigner(0, "payment"), 0}
		if index == batchCount-1 {
			operation, signer.mask = protocoltest.NewTransfer(uint64(index), 0, creditor, 1, 1), mask
		}
		operation.Memo = bytes.Repeat([]byte{7}, 200)
		operation.MarkDetachable()
		var err error
		batches[index], err = protocol.SignBatch(h.network.GenesisHash, signer, protocol.Reference{}, []protocol.Operation{operation})
		require.NoError(t, err)
	}
	header := *h.signBlock(t, 0, 0).Header
	return protocol.SignBlock(h.network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, batches)
}

func newFilteredResponse(block *protocol.Block, member protocol.MemberIndex) *catchup.FilteredBlockResponse {
	return &catchup.FilteredBlockResponse{FilteredBlock: protocol.FilteredBlock{Header: block.Header, Body: protocol.NewBlockFilter(block).AppendBody(nil, member)}}
}

func TestSubscriberVerifiesItsOwnBatchesAndASampleOfTheOthers(t *testing.T) {
	const secretCount = 256
	h := newTestHandlerOf(protocoltest.NewFixture(5, 4, 4))
	countDetections := func(message protocol.Message) (count int) {
		for secret := range secretCount {
			h.events, h.blockVerifier.sampleSecret[0] = nil, byte(secret)
			h.sendRequest()
			require.NoError(t, h.receiveMessage(message))
			if _, isInvalid := h.events[0].(consensus.InvalidBlockEvent); isInvalid {
				count++
			}
		}
		return count
	}
	foreign := h.signMemoBlock(t, 17, 1, 1)
	require.InDelta(t, secretCount/sampleDivisor, countDetections(newFilteredResponse(foreign, h.self)), 10, "another member's batch")
	require.Equal(t, secretCount, countDetections(newFilteredResponse(h.signMemoBlock(t, 17, h.self, 1), h.self)), "an own credit")
	require.Equal(t, secretCount, countDetections(newFilteredResponse(h.signMemoBlock(t, 2, 1, 1), h.self)), "a small block")
	require.Equal(t, secretCount, countDetections(newFilteredResponse(foreign, 1)), "a whole block")
}

func TestFinalizationOfAForgedBlockIsASafetyViolation(t *testing.T) {
	h := newTestHandler()
	for mask, expected := range []error{nil, consensus.ErrSafetyViolation} {
		block := h.signBlock(t, 0, byte(mask))
		h.deliverBlock(senderIndex, block)
		commit := consensus.Commit{Diffs: []*ledger.Diff{{Blocks: []*protocol.Block{block}}}, Certificate: &protocol.Certificate{}}
		require.ErrorIs(t, h.blockVerifier.checkCommits([]consensus.Commit{commit}), expected)
	}
}

func TestHolderTakesNoFilteredBlock(t *testing.T) {
	h := newTestHandler()
	h.sendRequest()
	require.NoError(t, h.receiveMessage(newFilteredResponse(h.signMemoBlock(t, 2, 1, 0), 2)))
	require.Empty(t, h.events)
	require.Equal(t, []string{dropUnrequested}, h.drops)
}

func TestSubscriberTakesNoBroadcastBlock(t *testing.T) {
	h := newTestHandlerOf(protocoltest.NewFixture(5, 4, 4))
	require.NoError(t, h.receiveMessage(broadcast.NewBlockMessage(h.signBlock(t, 0, 0))))
	require.Empty(t, h.events)
}

func TestResponsesBeyondThePlausibleSizeAreLimitedPerPeer(t *testing.T) {
	h := newTestHandler()
	epoch := h.network.GetCurrentEpoch()
	largest := &protocol.Header{BodySizeBytes: uint32(epoch.GetGrownBlockLimits(h.network.Timing, protocol.MaxBlockGrowthPercent).SizeBytes)}
	require.True(t, h.admitResponseSize(senderIndex, largest))
	require.False(t, h.admitResponseSize(senderIndex, largest))
	require.True(t, h.admitResponseSize(senderIndex+1, largest))
	require.True(t, h.admitResponseSize(senderIndex, &protocol.Header{BodySizeBytes: uint32(epoch.GetBlockLimits(h.network.Timing).SizeBytes)}))
	h.now = h.now.Add(10 * time.Second)
	require.True(t, h.admitResponseSize(senderIndex, largest))
}
