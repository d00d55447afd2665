package broadcast

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// receiverIndex is a member of the first region that is not a producer.
const receiverIndex = 145

// runIsolated runs test on a network that loses every message, so that only direct calls arrive.
func runIsolated(t *testing.T, test func(t *testing.T, network *testNetwork, receiver *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 200, 0)
		network.isLost = func(_, _ protocol.MemberIndex, _ protocol.Message) bool { return true }
		test(t, network, network.nodes[receiverIndex])
	})
}

func (n *testNode) expectAccepted(from protocol.MemberIndex, messages ...*ShardMessage) {
	n.network.t.Helper()
	for _, message := range messages {
		if err := n.handleDirectly(from, message); err != nil {
			n.network.t.Fatalf("shard %d: %v", message.Index, err)
		}
	}
}

func TestForgedMessagesAreRejectedAndDoNotBlockDelivery(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, receiver *testNode) {
		block := network.buildBlock(0, 60_000)
		shards := network.buildShards(block, nil)
		alterShard := func(alter func(*ShardMessage)) protocol.Message {
			altered := *shards[10]
			alter(&altered)
			return &altered
		}
		forgedHeader := *block.Header
		forgedHeader.Signature[0] ^= 1
		for _, test := range []struct {
			name    string
			message protocol.Message
		}{
			{"signature", alterShard(func(m *ShardMessage) { m.Signature[0] ^= 1 })},
			{"coding", alterShard(func(m *ShardMessage) { m.SizeBytes, m.DataShardCount = 6*len(m.Data), 6 })},
			{"data", alterShard(func(m *ShardMessage) { m.Data = shards[11].Data })},
			{"index", alterShard(func(m *ShardMessage) { m.Index = 11 })},
			{"size", alterShard(func(m *ShardMessage) { m.Data = m.Data[1:] })},
			{"shard header", alterShard(func(m *ShardMessage) { m.Header = &forgedHeader })},
			{"announcement", &AnnounceMessage{&forgedHeader}},
			{"body", &BlockMessage{Header: block.Header, Body: network.buildBlock(0, 60_000).AppendBody(nil)}},
		} {
			if receiver.handleDirectly(5, test.message) == nil {
				t.Errorf("a forged %s was accepted", test.name)
			}
		}
		receiver.expectAccepted(5, shards[10:]...) // Parity shards only.
		receiver.expectAccepted(5, shards...)
		if _, isDelivered := receiver.deliveries[block.Hash]; !isDelivered {
			t.Fatal("the block was not delivered")
		}
	})
}

func TestInconsistentCodingDeliversNothingAndBlamesNoRelay(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, receiver *testNode) {
		block := network.buildBlock(0, 60_000)
		receiver.expectAccepted(5, network.buildShards(block, func(shards [][]byte) { shards[10][100] ^= 1 })[1:]...)
		receiver.expectAccepted(5, network.buildShards(block, nil)...) // A second commitment to one block.
		if network.advanceTime(time.Minute); len(receiver.deliveries) > 0 {
			t.Fatal("a block was delivered")
		}
	})
}

func TestEquivocationAndForwardingAreBoundedPerSlot(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, _ *testNode) {
		first := network.buildBlock(0, 60_000)
		order := network.getRegionOrder(first)
		candidate, other := network.nodes[order[0]], network.nodes[order[len(order)-1]]
		for range 5 {
			shards := network.buildShards(network.buildBlock(0, 60_000), nil)
			candidate.expectAccepted(first.Producer, shards...)
			other.expectAccepted(first.Producer, shards...)
		}
		if actual := len(candidate.deliveries); actual != maxBlocksPerSlot {
			t.Errorf("%d blocks were delivered, expected %d", actual, maxBlocksPerSlot)
		}
		if actual, expected := candidate.sentByType[TypeShard], maxForwardCount*(len(order)-1); actual != expected {
			t.Errorf("a relay candidate sent %d shards, expected %d", actual, expected)
		}
		if actual := other.sentByType[TypeShard]; actual != 0 {
			t.Errorf("a member that is no relay candidate sent %d shards, expected 0", actual)
		}
	})
}

func TestUntimelyFloodIsBoundedAndSparesTimelyBlocks(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, receiver *testNode) {
		slots := network.listSlotsOfOneProducer(100)
		// The schedule depends on the genesis hash, so the first slot can be later than clockTolerance.
		network.advanceTime(time.Until(network.network.GetSlotTime(slots[0])))
		block := network.buildBlock(slots[0], 60_000)
		shards := network.buildShards(block, nil)
		receiver.expectAccepted(5, shards[:9]...)
		for _, slot := range slots[50:] {
			receiver.expectAccepted(5, network.buildShards(network.buildBlock(slot, 20_000), nil)[0])
		}
		_, state, _ := receiver.findProducer(identifyHeader(block.Header))
		if len(state.slots) != 1+untimelyBurstCount || len(state.assemblies) != state.maxAssemblyCount {
			t.Errorf("%d slots and %d assemblies are held, expected %d and %d", len(state.slots), len(state.assemblies), 1+untimelyBurstCount, state.maxAssemblyCount)
		}
		if receiver.expectAccepted(5, shards[9]); len(receiver.deliveries) != 1 {
			t.Error("the timely block was not delivered")
		}
		network.advanceTime(recordLifetime + 2*pruneInterval)
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if len(state.slots) != 0 || len(state.assemblies) != 0 {
			t.Errorf("%d slots and %d assemblies remain, expected none", len(state.slots), len(state.assemblies))
		}
	})
}

func TestUnknownEpochIsReportedForDeferral(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, receiver *testNode) {
		block := network.buildBlock(0, 60_000)
		block.Anchor.View.Epoch = 1
		block.Sign(network.network.GenesisHash, protocoltest.GetSigner(block.Producer, "consensus"))
		for _, message := range []protocol.Message{network.buildShards(block, nil)[0], NewBlockMessage(block)} {
			err := receiver.handleDirectly(5, message)
			if !errors.Is(err, protocol.ErrUnknownEpoch) || len(receiver.deliveries) > 0 {
				t.Fatalf("error %v and %d deliveries, expected an unknown epoch and none", err, len(receiver.deliveries))
			}
		}
	})
}

func TestTreePushOfReleasedPeerIsDelivered(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, receiver *testNode) {
		block := network.buildBlock(0, 60_000)
		err := errors.Join(receiver.handleDirectly(5, &AnnounceMessage{block.Header}),
			receiver.handleDirectly(5, &BlockMessage{Header: block.Header, Body: block.AppendBody(nil), IsTreePush: true}))
		if err != nil || len(receiver.deliveries) != 1 {
			t.Fatalf("error %v and %d deliveries, expected no error and 1", err, len(receiver.deliveries))
		}
	})
}

func TestProducerRepairsOncePerRelay(t *testing.T) {
	runIsolated(t, func(t *testing.T, network *testNetwork, _ *testNode) {
		block := network.publishBlock(60_000)
		network.advanceTime(time.Second)
		producer, order := network.nodes[block.Producer], network.getRegionOrder(block)
		for _, member := range []protocol.MemberIndex{order[0], order[0], order[len(order)-1]} {
			for _, index := range []int{maxShardCount - 1, 19, 18} {
				if err := producer.handleDirectly(member, &RepairRequest{Block: block.Hash, Index: index}); err != nil {
					t.Fatal(err)
				}
			}
		}
		if actual := producer.sentByType[TypeShard] - 5*15; actual != 1 {
			t.Fatalf("the producer sent %d repair shards, expected 1", actual)
		}
	})
}

func FuzzDecodeMessage(f *testing.F) {
	header := &protocol.Header{Parents: make([]protocol.Hash, 1)}
	header.Sign(protocol.Hash{}, protocoltest.GetSigner(0, "consensus"))
	commitment := Commitment{Block: header.Hash, SizeBytes: 7, DataShardCount: 4}
	for _, message := range []protocol.Message{
		&BlockMessage{Header: header, Body: []byte{1}, IsTreePush: true},
		&AnnounceMessage{header},
		&ShardMessage{Commitment: commitment, Index: 3, Proof: make([]protocol.Hash, 3), Header: header, Data: []byte{1, 2}},
		&RepairRequest{Index: 5},
	} {
		f.Add(uint8(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		if message, err := DecodeMessage(protocol.MessageType(messageType), payload); err == nil && !bytes.Equal(message.AppendTo(nil), payload) {
			t.Fatalf("encoded %x, expected %x", message.AppendTo(nil), payload)
		}
	})
}
