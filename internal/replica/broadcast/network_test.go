package broadcast

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	regionRoundTrip = 20 * time.Millisecond
	remoteRoundTrip = 200 * time.Millisecond
	// The measured cost of sending on a virtual machine, which serializes each node's messages.
	sendTimePerMessage  = 65 * time.Microsecond
	sendTimePerKilobyte = 7 * time.Microsecond
	frameOverheadBytes  = 5 + 22 // The transport's frame header and one TLS record.
)

type fault uint8

const (
	faultNone   fault = iota
	faultDead         // Reported as not live.
	faultSilent       // Reported as live, and forwards nothing.
)

// testNetwork connects broadcasters in memory, under the virtual clock of testing/synctest.
type testNetwork struct {
	t       testing.TB
	network *protocol.Network
	nodes   []*testNode
	random  *rand.ChaCha8
	// isLost, if not nil, selects messages to discard.
	isLost func(from, to protocol.MemberIndex, message protocol.Message) bool
	mutex  sync.Mutex // Guards the records of all nodes.
}

type testNode struct {
	*Broadcaster
	network *testNetwork
	fault   fault

	sentBytes, receivedBytes, receivedCount int
	sentByType                              map[protocol.MessageType]int
	uploadEndTime                           time.Time
	deliveries                              map[protocol.Hash]time.Time
	announcements                           map[protocol.Hash]protocol.MemberIndex
}

// newTestNetwork starts every member, as a holder. Slot 0 starts clockOffset before the local time.
func newTestNetwork(t testing.TB, memberCount int, clockOffset time.Duration) *testNetwork {
	genesis := protocoltest.NewFixture(memberCount, max(4, memberCount/8), memberCount).Genesis
	genesis.StartTime = time.Now().Add(-clockOffset)
	n := &testNetwork{t: t, network: protocol.NewNetwork(genesis), random: rand.NewChaCha8([32]byte{})}
	for member := range protocol.MemberIndex(memberCount) {
		node := &testNode{
			network: n, sentByType: map[protocol.MessageType]int{},
			deliveries: map[protocol.Hash]time.Time{}, announcements: map[protocol.Hash]protocol.MemberIndex{},
		}
		node.Broadcaster = New(Config{
			Network: n.network, Self: member, Signer: protocoltest.GetSigner(member, "consensus"),
			GetTime: time.Now, StartTimer: func(delay time.Duration, run func()) Timer { return time.AfterFunc(delay, run) },
			Peers: node, Send: node.sendEnvelope, Deliver: node.recordDelivery, Announce: node.recordAnnouncement,
		})
		n.nodes = append(n.nodes, node)
	}
	return n
}

func (n *testNode) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	members := n.network.network.Configuration.Members
	isLive := n.network.nodes[member].fault != faultDead
	if members[member].Region == members[n.config.Self].Region {
		return regionRoundTrip, isLive
	}
	return remoteRoundTrip, isLive
}

func (n *testNode) sendEnvelope(envelope protocol.Envelope) {
	network, self, messageType := n.network, n.config.Self, envelope.Message.GetType()
	payload := envelope.Message.AppendTo(nil)
	sizeBytes := len(payload) + frameOverheadBytes*(1+len(payload)>>14)
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, recipient := range envelope.Recipients {
		receiver := network.nodes[recipient]
		if recipient == self {
			network.t.Errorf("member %d sent a message to itself", self)
		}
		if receiver.fault == faultDead {
			continue
		}
		n.sentBytes += sizeBytes
		n.sentByType[messageType]++
		n.uploadEndTime = time.Now().Add(max(0, time.Until(n.uploadEndTime)) + sendTimePerMessage + time.Duration(sizeBytes>>10)*sendTimePerKilobyte)
		if receiver.fault == faultSilent || (network.isLost != nil && network.isLost(self, recipient, envelope.Message)) {
			continue
		}
		receiver.receivedBytes += sizeBytes
		receiver.receivedCount++
		roundTrip, _ := n.GetRoundTripTime(recipient)
		time.AfterFunc(time.Until(n.uploadEndTime)+roundTrip/2, func() {
			if err := receiver.handleFrame(self, messageType, payload); err != nil {
				network.t.Errorf("member %d rejected a message of member %d: %v", recipient, self, err)
			}
		})
	}
}

func (n *testNode) recordDelivery(_ protocol.MemberIndex, block *protocol.Block) {
	n.network.mutex.Lock()
	defer n.network.mutex.Unlock()
	if _, isRepeated := n.deliveries[block.Hash]; isRepeated {
		n.network.t.Errorf("member %d delivered block %s twice", n.config.Self, block.Hash)
	}
	n.deliveries[block.Hash] = time.Now()
}

func (n *testNode) recordAnnouncement(from protocol.MemberIndex, header *protocol.Header) {
	n.network.mutex.Lock()
	defer n.network.mutex.Unlock()
	n.announcements[header.Hash] = from
}

// handleDirectly passes message to the node at once, and returns its verdict.
func (n *testNode) handleDirectly(from protocol.MemberIndex, message protocol.Message) error {
	return n.handleFrame(from, message.GetType(), message.AppendTo(nil))
}

func (n *testNode) handleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	message, err := DecodeMessage(messageType, payload)
	if err != nil {
		return err
	}
	return n.HandleMessage(from, message)
}

func (n *testNetwork) sendFromProducer(block *protocol.Block) {
	if err := n.nodes[block.Producer].PublishBlock(block); err != nil {
		n.t.Fatal(err)
	}
}

// advanceTime also orders the test's following reads after the nodes' writes.
func (n *testNetwork) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	n.mutex.Lock()
	defer n.mutex.Unlock()
}

// buildBlock returns a new block of the first owner of slot, with a body of about sizeBytes.
func (n *testNetwork) buildBlock(slot protocol.Slot, sizeBytes int) *protocol.Block {
	const memoSizeBytes, batchOperationCount = 2000, 100
	operations := make([]protocol.Operation, sizeBytes/memoSizeBytes)
	for index := range operations {
		operations[index] = protocoltest.NewTransfer(uint64(index), 0, 1, 1, 1)
		operations[index].Memo = make([]byte, memoSizeBytes-40)
		_, _ = n.random.Read(operations[index].Memo)
	}
	var batches []*protocol.Batch
	for chunk := range slices.Chunk(operations, batchOperationCount) {
		batch, err := protocol.SignBatch(n.network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, chunk)
		if err != nil {
			n.t.Fatal(err)
		}
		batches = append(batches, batch)
	}
	header := protocol.Header{Producer: n.network.GetCurrentEpoch().GetSlotProducers(slot)[0], Slot: slot, Parents: make([]protocol.Hash, 4)}
	_, _ = n.random.Read(header.Parents[0][:])
	header.PreferredStride = 1
	return protocol.SignBlock(n.network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, batches)
}

// buildShards returns the shards of block for the region of member 0. adjust may alter them before
// the producer signs.
func (n *testNetwork) buildShards(block *protocol.Block, adjust func(shards [][]byte)) []*ShardMessage {
	commitment := newCommitment(block.Header)
	memberCount := countRegionRecipients(n.network.GetCurrentEpoch(), protocoltest.Regions[0], block.Producer)
	commitment.DataShardCount = selectDataShardCount(&commitment, memberCount)
	shards, err := encodeShards(block, commitment)
	if err != nil {
		n.t.Fatal(err)
	}
	if adjust != nil {
		adjust(shards)
	}
	messages, err := buildShardMessages(commitment, shards)
	if err != nil {
		n.t.Fatal(err)
	}
	signShards(n.network.GenesisHash, n.nodes[block.Producer].config.Signer, block.Header, messages)
	return messages
}

// getRegionOrder returns the order of the region of member 0 for block.
func (n *testNetwork) getRegionOrder(block *protocol.Block) []protocol.MemberIndex {
	return shuffleRegion(n.network.GetCurrentEpoch(), protocoltest.Regions[0], identifyHeader(block.Header))
}

// injectFaults gives the fault to a random third of the members, none of them a producer.
func (n *testNetwork) injectFaults(kind fault) {
	epoch := n.network.GetCurrentEpoch()
	for _, member := range protocol.ShuffleMembers(epoch.Peers[len(epoch.Producers):], protocol.Hash{})[:len(n.nodes)/3] {
		n.nodes[member].fault = kind
	}
}

// listMissing returns the healthy members that have not delivered block.
func (n *testNetwork) listMissing(block *protocol.Block) []protocol.MemberIndex {
	var members []protocol.MemberIndex
	for _, node := range n.nodes {
		if _, isDelivered := node.deliveries[block.Hash]; !isDelivered && node.fault == faultNone && node.config.Self != block.Producer {
			members = append(members, node.config.Self)
		}
	}
	return members
}
