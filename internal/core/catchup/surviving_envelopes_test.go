package catchup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// bodyHost records the bodies that a Fetcher stores.
type bodyHost struct {
	setHost
	bodies map[protocol.Hash]*protocol.Block
}

func (h bodyHost) StoreBody(_ time.Time, block *protocol.Block) { h.bodies[block.Hash] = block }

// newPaymentBlock returns a block in which each of debtors pays creditor with a memo.
func newPaymentBlock(t *testing.T, slot protocol.Slot, parent protocol.Hash, creditor protocol.MemberIndex, debtors []protocol.MemberIndex) *protocol.Block {
	signer := protocol.NewKeySet([32]byte{1})
	var batches []*protocol.Batch
	for _, debtor := range debtors {
		operation := protocoltest.NewTransfer(uint64(slot), debtor, creditor, 1, 1)
		operation.Memo = bytes.Repeat([]byte{byte(debtor)}, 200)
		operation.MarkDetachable()
		batch, err := protocol.SignBatch(protocol.Hash{}, signer, protocol.Reference{}, []protocol.Operation{operation})
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	return protocol.SignBlock(protocol.Hash{}, signer, protocol.Header{Slot: slot, Parents: []protocol.Hash{parent}}, batches)
}

func TestBlockIsTakenWithEveryEnvelopeThatACounterpartyHas(t *testing.T) {
	// The signers have no envelope, each other member has its own, and the silent member is connected.
	const self, silent, blockCount = 4, 7, 40
	debtorsBySlot := [][]protocol.MemberIndex{{5}, {5, 6}, {0, 5, 6}, {6, silent}, {1}}
	network := protocol.NewNetwork(protocoltest.NewFixture(8, 4, 4).Genesis)
	blocks, history, parent := map[protocol.Hash]*protocol.Block{}, &HistoryResponse{}, newNumberedHash(0)
	host, now := bodyHost{setHost{parent: true}, map[protocol.Hash]*protocol.Block{}}, network.GetSlotTime(1_000_000)
	for slot := protocol.Slot(1); slot <= blockCount; slot++ {
		block := newPaymentBlock(t, slot, parent, self, debtorsBySlot[int(slot)%len(debtorsBySlot)])
		statement := protocol.Statement{Kind: protocol.VoteFinalize, Checkpoint: protocol.Checkpoint{Block: block.Hash, Slot: slot}}
		history.Segments = append(history.Segments, Segment{Headers: []*protocol.Header{block.Header}, Certificate: &protocol.Certificate{Statement: statement}})
		blocks[block.Hash], parent = block, block.Hash
	}
	fetcher := NewFetcher(Config{Network: network, Self: self, Peers: host, Host: host})
	fetcher.SetHistoryOnly(true)
	fetcher.HandleMessage(now, 0, protocol.AssumeVerified(history))
	respond := func(peer protocol.MemberIndex, hash protocol.Hash) {
		holder := peer
		if peer < self {
			holder = 3 // No party.
		}
		block, err := protocol.DecodeFilteredBody(blocks[hash].Header, protocol.NewBlockFilter(blocks[hash]).AppendBody(nil, holder))
		require.NoError(t, err)
		if certified := (CertifiedBlockResponse{Block: block}); block.HasEnvelopesOf(self) {
			fetcher.HandleMessage(now, peer, protocol.AssumeVerified(&certified))
		} else {
			fetcher.HandleMessage(now, peer, protocol.AssumeVerified(&PartialBlockResponse{certified}))
		}
	}
	for endTime := now.Add(30 * time.Second); now.Before(endTime); now = now.Add(50 * time.Millisecond) {
		fetcher.PollHistory(now)
		fetcher.Advance(now)
		for _, envelope := range fetcher.TakeMessages() {
			if request, isBlockRequest := envelope.Message.(*BlockRequest); isBlockRequest {
				for _, peer := range slices.DeleteFunc(slices.Clone(envelope.Recipients), func(peer protocol.MemberIndex) bool { return peer == silent }) {
					for _, hash := range request.Hashes {
						respond(peer, hash)
					}
				}
			}
		}
	}
	require.Len(t, host.bodies, blockCount)
	for _, block := range host.bodies {
		for _, batch := range block.Batches {
			operation := &batch.Operations[0]
			require.Equal(t, operation.Member < self || operation.Member == silent, operation.LacksEnvelope(), "member %d in slot %d", operation.Member, block.Slot)
		}
	}
}
