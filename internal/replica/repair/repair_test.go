package repair

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
)

const testSlot = 100

// testNode records the effects of one Repairer.
type testNode struct {
	*Repairer
	now        time.Time
	uplink     protocol.Uplink
	sent       []protocol.Envelope
	delivered  []*protocol.Block
	holders    []protocol.MemberIndex
	dropCounts map[string]int
	// codingCount counts encodings and decodings.
	codingCount int
	blocks      map[protocol.Hash]*protocol.Block
}

// AddBlock stores block before it reports it.
func (n *testNode) AddBlock(block *protocol.Block) {
	n.blocks[block.Hash] = block
	n.Repairer.AddBlock(block)
}

func (*testNode) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) { return 0, true }

func (n *testNode) GetUplink() protocol.Uplink { return n.uplink }

// newTestNetwork has one member without a role, which is the last.
func newTestNetwork(signerCount int) *protocol.Network {
	return protocol.NewNetwork(protocoltest.NewFixture(signerCount+1, min(signerCount, 50), signerCount).Genesis)
}

func newTestNode(network *protocol.Network, self protocol.MemberIndex) *testNode {
	node := &testNode{now: network.GetSlotTime(testSlot), dropCounts: map[string]int{}, blocks: map[protocol.Hash]*protocol.Block{}}
	node.Repairer = New(Config{
		Network: network, Self: self, Peers: node, GetTime: func() time.Time { return node.now },
		Send:      func(envelope protocol.Envelope) { node.sent = append(node.sent, envelope) },
		StartTask: func(run func()) { run() }, RunCoding: func(run func()) { node.codingCount++; run() },
		ReadBlock: func(hash protocol.Hash) (*protocol.Block, error) { return node.blocks[hash], nil },
		CountDrop: func(reason string) { node.dropCounts[reason]++ },
		Deliver: func(block *protocol.Block, holders []protocol.MemberIndex) {
			node.delivered, node.holders = append(node.delivered, block), holders
		},
	})
	return node
}

// receiveMessage passes message through its encoding.
func (n *testNode) receiveMessage(t testing.TB, from protocol.MemberIndex, message protocol.Message) {
	decoded, err := DecodeMessage(message.GetType(), message.AppendTo(nil))
	require.NoError(t, err)
	require.NoError(t, n.HandleMessage(from, decoded))
}

// buildBlock returns a block of the first owner of slot, with operationCount transfers of 2 KB.
func buildBlock(t testing.TB, network *protocol.Network, slot protocol.Slot, operationCount int) *protocol.Block {
	random := rand.NewChaCha8([32]byte{})
	var batches []*protocol.Batch
	for index := range operationCount {
		operation := protocoltest.NewTransfer(uint64(index), 0, 1, 1, 1)
		operation.Memo = make([]byte, 1961)
		_, _ = random.Read(operation.Memo)
		batch, err := protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, []protocol.Operation{operation})
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	header := protocol.Header{Producer: network.GetCurrentEpoch().GetSlotProducers(slot)[0], Slot: slot, Parents: make([]protocol.Hash, 1), PreferredStride: 1}
	return protocol.SignBlock(network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, batches)
}

func encodeShard(t testing.TB, network *protocol.Network, block *protocol.Block, signer protocol.MemberIndex) *Shard {
	shard, err := reedSolomonCoder{}.EncodeShard(GetCode(network.GetCurrentEpoch()), block, int(signer))
	require.NoError(t, err)
	return shard
}

// forgeShard returns a shard of fillByte with a valid proof. Its root is the same for every signer.
func forgeShard(t testing.TB, network *protocol.Network, header *protocol.Header, signer protocol.MemberIndex, fillByte byte) *Shard {
	code := GetCode(network.GetCurrentEpoch())
	data := slices.Repeat([]byte{fillByte}, code.GetShardSize(int(header.BodySizeBytes)))
	tree, err := erasure.BuildTree(slices.Repeat([][]byte{data}, code.ShardCount))
	require.NoError(t, err)
	proof, err := tree.ProveShard(int(signer))
	require.NoError(t, err)
	return &Shard{Header: header, Root: tree.Root, Proof: proof, Data: data}
}

func newRequest(block *protocol.Block) *Request {
	return &Request{Turns: []protocol.Turn{block.GetTurn()}}
}

func TestAnyShardsOfMoreThanAThirdOfTheSignersReconstructABlock(t *testing.T) {
	for _, signerCount := range []int{4, 6, 20, 100, 300} {
		network, expectedCount := newTestNetwork(signerCount), (signerCount+2)/3
		for _, operationCount := range []int{0, 1, 30} {
			block, requester := buildBlock(t, network, testSlot, operationCount), newTestNode(network, 0)
			requester.RequestBlocks([]protocol.Turn{block.GetTurn()})
			request := requester.sent[0]
			require.Len(t, request.Recipients, signerCount-1)
			shardCount := 0
			for _, index := range rand.New(rand.NewPCG(1, uint64(operationCount))).Perm(signerCount - 1) {
				signer := newTestNode(network, request.Recipients[index])
				signer.AddBlock(block)
				signer.receiveMessage(t, 0, request.Message)
				requester.receiveMessage(t, request.Recipients[index], signer.sent[0].Message)
				if shardCount++; len(requester.delivered) > 0 {
					break
				}
			}
			require.Equal(t, expectedCount, shardCount)
			require.LessOrEqual(t, shardCount, network.GetCurrentEpoch().Quorum-(expectedCount-1), "the honest signers of a quorum of %d must suffice", signerCount)
			require.Equal(t, block.AppendTo(nil), requester.delivered[0].AppendTo(nil))
		}
	}
}

func TestPendingRequestsAreAnsweredOnceWithOneEncoding(t *testing.T) {
	network := newTestNetwork(10)
	block, variant, signer := buildBlock(t, network, testSlot, 3), buildBlock(t, network, testSlot, 4), newTestNode(network, 0)
	for range 2 {
		signer.receiveMessage(t, 1, newRequest(block))
		signer.receiveMessage(t, 10, newRequest(block)) // It has no role.
	}
	require.Empty(t, signer.sent)
	signer.AddBlock(block)
	signer.receiveMessage(t, 1, newRequest(block))
	signer.receiveMessage(t, 3, newRequest(block))
	signer.AddBlock(variant)
	signer.AddBlock(buildBlock(t, network, testSlot, 5))
	require.Equal(t, []protocol.Envelope{
		protocol.NewEnvelope(1, encodeShard(t, network, block, 0)), protocol.NewEnvelope(3, encodeShard(t, network, block, 0)),
		{Recipients: []protocol.MemberIndex{1, 3}, Message: encodeShard(t, network, variant, 0)},
	}, signer.sent)
	require.Equal(t, 2, signer.codingCount)
}

func TestSuspendedServerSendsNoShard(t *testing.T) {
	network := newTestNetwork(10)
	block, signer := buildBlock(t, network, testSlot, 3), newTestNode(network, 0)
	signer.receiveMessage(t, 1, newRequest(block))
	signer.SetSuspended(true)
	signer.AddBlock(block)
	signer.receiveMessage(t, 2, newRequest(block))
	require.Empty(t, signer.sent)
	signer.SetSuspended(false)
	signer.receiveMessage(t, 3, newRequest(block))
	require.Len(t, signer.sent, 1)
}

func TestServerRetainsNoBlockBody(t *testing.T) {
	network := newTestNetwork(4)
	block, signer := buildBlock(t, network, testSlot, 3), newTestNode(network, 0)
	signer.Repairer.AddBlock(block)
	batch := weak.Make(block.Batches[0])
	runtime.GC()
	require.Nil(t, batch.Value())
	runtime.KeepAlive(signer)
}

func TestFalseShardsOfAThirdCauseNoDecoding(t *testing.T) {
	network := newTestNetwork(10)
	block, requester := buildBlock(t, network, testSlot, 3), newTestNode(network, 0)
	requester.RequestBlocks([]protocol.Turn{block.GetTurn()})
	for fillByte := range byte(4) {
		for _, signer := range []protocol.MemberIndex{1, 2, 3, 1, 2, 3} {
			requester.receiveMessage(t, signer, forgeShard(t, network, block.Header, signer, fillByte))
		}
	}
	for _, signer := range []protocol.MemberIndex{9, 9, 9, 9, 8, 7, 6, 5, 4} {
		requester.receiveMessage(t, signer, encodeShard(t, network, block, signer))
	}
	require.Len(t, requester.delivered, 1)
	require.Equal(t, block.AppendTo(nil), requester.delivered[0].AppendTo(nil))
	require.Equal(t, []protocol.MemberIndex{9, 8, 7, 6}, requester.holders)
	require.Equal(t, 1, requester.codingCount)
}

func TestInvalidShardsProveTheirSenderFaulty(t *testing.T) {
	network := newTestNetwork(10)
	block := buildBlock(t, network, testSlot, 3)
	for name, corruptShard := range map[string]func(*Shard){
		"data":  func(shard *Shard) { shard.Data[0]++ },
		"index": func(shard *Shard) { *shard = *encodeShard(t, network, block, 2) },
		"size": func(shard *Shard) {
			*shard = *forgeShard(t, network, &protocol.Header{BodySizeBytes: 1}, 1, 0)
			shard.Header = block.Header
		},
		"signature": func(shard *Shard) { shard.Header = new(*shard.Header); shard.Signature[0]++ },
	} {
		requester, shard := newTestNode(network, 0), encodeShard(t, network, block, 1)
		requester.RequestBlocks([]protocol.Turn{block.GetTurn()})
		require.ErrorContains(t, requester.HandleMessage(10, shard), "no signer")
		corruptShard(shard)
		require.Error(t, requester.HandleMessage(1, shard), name)
	}
}

func TestRequesterRepeatsNoRequestAndIgnoresNeedlessShards(t *testing.T) {
	network := newTestNetwork(4)
	requester := newTestNode(network, 0)
	accepted, unrequested := buildBlock(t, network, testSlot, 2), buildBlock(t, network, testSlot-1, 1)
	for range 2 {
		requester.RequestBlocks([]protocol.Turn{accepted.GetTurn()})
	}
	require.Len(t, requester.sent, 1)
	requester.AddBlock(accepted)
	for _, block := range []*protocol.Block{accepted, unrequested, buildBlock(t, network, testSlot, 3), buildBlock(t, network, testSlot, 4), buildBlock(t, network, testSlot, 5)} {
		for signer := protocol.MemberIndex(1); signer <= 2; signer++ {
			requester.receiveMessage(t, signer, encodeShard(t, network, block, signer))
		}
	}
	require.Len(t, requester.delivered, maxVariantCount)
	require.Len(t, requester.delivered[0].Batches, 3)
}

func TestStateIsBoundedAndExpires(t *testing.T) {
	network := newTestNetwork(10)
	block, node := buildBlock(t, network, testSlot, 1), newTestNode(network, 0)
	for slot := range protocol.Slot(1000) {
		for producer := range protocol.MemberIndex(11) {
			node.receiveMessage(t, 1, &Request{Turns: []protocol.Turn{{Slot: slot, Producer: producer}}})
		}
	}
	require.Len(t, node.server.turns, 2*int((maxTurnAge+maxTurnLead)/network.GetSlotDuration()+1))
	node.RequestBlocks([]protocol.Turn{block.GetTurn()})
	node.requester.storedBytes[2] = maxStoredBytes / 10
	node.receiveMessage(t, 1, encodeShard(t, network, block, 1))
	node.receiveMessage(t, 2, encodeShard(t, network, block, 2))
	require.Positive(t, node.requester.storedBytes[1])
	require.Equal(t, 1, node.dropCounts[dropShardLimit])

	node.now = network.GetSlotTime(2 * testSlot)
	node.AddBlock(buildBlock(t, network, 2*testSlot, 0))
	require.Len(t, node.server.turns, 1)
	require.Empty(t, node.requester.turns)
	require.Zero(t, node.requester.storedBytes[1])
}

func TestFalseRequestsNeitherFillTheUplinkNorStarveAnotherPeer(t *testing.T) {
	const slotCount, honestPeer = 200, 9
	network := newTestNetwork(10)
	signer, body := newTestNode(network, 0), buildBlock(t, network, testSlot, 10)
	signer.uplink.BytesPerSecond = 5 * int(body.BodySizeBytes) // The false requests ask for three quarters of it.
	for slot := protocol.Slot(testSlot); slot < testSlot+slotCount; slot++ {
		header := *body.Header
		header.Slot, header.Producer, signer.now = slot, network.GetCurrentEpoch().GetSlotProducers(slot)[0], network.GetSlotTime(slot)
		block := &protocol.Block{Header: &header, Batches: body.Batches}
		for peer := protocol.MemberIndex(1); peer <= 3; peer++ {
			signer.receiveMessage(t, peer, newRequest(block))
		}
		if slot%20 == 0 {
			signer.receiveMessage(t, honestPeer, newRequest(block))
		}
		signer.AddBlock(block)
	}
	sentBytes, honestCount := 0, 0
	for _, envelope := range signer.sent {
		sentBytes += len(envelope.Recipients) * len(envelope.Message.(*Shard).Data)
		if slices.Contains(envelope.Recipients, honestPeer) {
			honestCount++
		}
	}
	require.Equal(t, slotCount/20, honestCount)
	require.Less(t, signer.uplink.GetUploadTime(sentBytes), slotCount*network.GetSlotDuration()/4)
}

// Builds that computed different roots could not repair a block together.
func TestRootsAreStable(t *testing.T) {
	for signerCount, expected := range map[int]string{10: "8bf474037543de21ed9a6f89d7e9e637a740dbd36b22084e50a86fa7fca310f5", 300: "24ab94f5064467c1a7a063f2987a1549908c7db49d9b7a8e685f1c32054643b1"} {
		data := []byte("The body of a block, which every signer codes.")
		block := &protocol.Block{Header: &protocol.Header{BodySizeBytes: uint32(len(data))}, Batches: []*protocol.Batch{{Encoded: data}}}
		require.Equal(t, expected, encodeShard(t, newTestNetwork(signerCount), block, 0).Root.String())
	}
}

func FuzzDecodeMessage(f *testing.F) {
	network := newTestNetwork(4)
	block := buildBlock(f, network, testSlot, 1)
	honestShard := encodeShard(f, network, block, 2)
	for _, message := range []protocol.Message{newRequest(block), encodeShard(f, network, block, 1), forgeShard(f, network, block.Header, 1, 0)} {
		f.Add(uint8(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		message, err := DecodeMessage(protocol.MessageType(messageType), payload)
		if err != nil {
			return
		}
		require.Equal(t, payload, message.AppendTo(nil))
		node := newTestNode(network, 0)
		node.RequestBlocks([]protocol.Turn{block.GetTurn()})
		_ = node.HandleMessage(1, message)
		node.receiveMessage(t, 2, honestShard)
		require.Zero(t, node.dropCounts[dropCoding])
		for _, delivered := range node.delivered {
			require.Equal(t, block.AppendTo(nil), delivered.AppendTo(nil))
		}
	})
}

func BenchmarkEncodeShard(b *testing.B) {
	for _, signerCount := range []int{20, 50, 100, 400} {
		b.Run(fmt.Sprint(signerCount, " signers"), func(b *testing.B) {
			network := newTestNetwork(signerCount)
			block := buildBlock(b, network, testSlot, 700)
			b.SetBytes(int64(block.BodySizeBytes))
			for b.Loop() {
				encodeShard(b, network, block, 1)
			}
		})
	}
}

func TestOnlyNeedlessRepairsAreLimited(t *testing.T) {
	const slotCount = 50 // 10 s.
	network := newTestNetwork(4)
	for isNeedless, expectedCount := range map[bool]int{false: slotCount, true: 14} {
		requester := newTestNode(network, 0)
		for slot := protocol.Slot(testSlot); slot < testSlot+slotCount; slot++ {
			block := buildBlock(t, network, slot, 0)
			requester.now = network.GetSlotTime(slot)
			requester.RequestBlocks([]protocol.Turn{block.GetTurn()})
			if !isNeedless {
				requester.receiveMessage(t, 1, encodeShard(t, network, block, 1))
				requester.receiveMessage(t, 2, encodeShard(t, network, block, 2))
			}
			requester.AddBlock(block)
		}
		require.Len(t, requester.sent, expectedCount, "needless: %t", isNeedless)
		require.Equal(t, slotCount-expectedCount, requester.dropCounts[dropNeedlessLimit])
	}
}
