package subscription

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// testSubscriber shares its region with the holders 0, 5, 10 and 15.
const testHolderCount, testSubscriber = 20, 20

// testNode records what a Client or a Server does, under the virtual clock of testing/synctest.
type testNode struct {
	Config
	mutex             sync.Mutex
	sent              map[protocol.MemberIndex][]protocol.Message
	blocks, announced []protocol.Hash
	verifiedCount     int
}

func newTestNode(t testing.TB, memberCount int, self protocol.MemberIndex) *testNode {
	genesis := protocoltest.NewFixture(memberCount, testHolderCount, testHolderCount).Genesis
	genesis.StartTime = time.Now()
	n, ctx := &testNode{sent: map[protocol.MemberIndex][]protocol.Message{}}, t.Context()
	n.Config = Config{
		Network: protocol.NewNetwork(genesis), Self: self, GetTime: time.Now, CountDrop: func(string) {},
		RunAfter: func(delay time.Duration, run func()) {
			time.AfterFunc(delay, func() {
				if ctx.Err() == nil {
					run()
				}
			})
		},
		Send: func(envelope protocol.Envelope) {
			n.recordEffect(func() {
				for _, recipient := range envelope.Recipients {
					n.sent[recipient] = append(n.sent[recipient], envelope.Message)
				}
			})
		},
	}
	return n
}

func (n *testNode) recordEffect(record func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	record()
}

// advanceTime also orders the test's following reads after the timers' writes.
func (n *testNode) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (n *testNode) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Duration(20+100*(int(member)%len(protocoltest.Regions))) * time.Millisecond, true
}

func (n *testNode) startClient() *Client {
	client := NewClient(ClientConfig{
		Config: n.Config, Peers: n,
		DeliverBlock: func(_ protocol.MemberIndex, block *protocol.Block) {
			n.recordEffect(func() { n.blocks = append(n.blocks, block.Hash) })
		},
		AnnounceBlock: func(_ protocol.MemberIndex, header *protocol.Header) {
			n.recordEffect(func() { n.announced = append(n.announced, header.Hash) })
		},
		DeliverCertificate: func(protocol.MemberIndex, *protocol.Certificate) error {
			n.verifiedCount++
			return nil
		},
	})
	client.StartOrUpdate(true)
	return client
}

// buildBlock returns a block of the next slot, with one memo for testSubscriber and one for another member.
func (n *testNode) buildBlock(t testing.TB) *protocol.Block {
	slot := n.Network.GetSlotAt(time.Now()) + 1
	operations := []protocol.Operation{protocoltest.NewTransfer(1, 0, testSubscriber, 1, 1), protocoltest.NewTransfer(2, 0, 1, 1, 1)}
	for index := range operations {
		operations[index].Memo = bytes.Repeat([]byte{7}, 200)
		operations[index].MarkDetachable()
	}
	batch, err := protocol.SignBatch(n.Network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, operations)
	require.NoError(t, err)
	header := protocol.Header{Producer: n.Network.GetCurrentEpoch().GetSlotProducers(slot)[0], Slot: slot, PreferredStride: 1, Parents: []protocol.Hash{{1}}}
	return protocol.SignBlock(n.Network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, []*protocol.Batch{batch})
}

func filterBlock(block *protocol.Block, member protocol.MemberIndex) *BlockMessage {
	return &BlockMessage{protocol.FilteredBlock{Header: block.Header, Body: protocol.NewBlockFilter(block).AppendBody(nil, member)}}
}

func (n *testNode) buildFinalization(view uint64) *protocol.Certificate {
	statement := protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Number: view}, Checkpoint: protocol.Checkpoint{Slot: n.Network.GetSlotAt(time.Now()) + 1}}
	return &protocol.Certificate{Statement: statement, Signatures: []protocol.VoteSignature{{Signer: 1}}}
}

func listHolders(client *Client) []protocol.MemberIndex {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return slices.Clone(client.holders)
}

func TestSourceIsReplacedForOmittedBlocksButNotForQueuedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, 21, testSubscriber)
		client := n.startClient()
		holders := listHolders(client)
		require.Subset(t, []protocol.MemberIndex{0, 5, 10, 15}, holders)
		for range 10 {
			block := n.buildBlock(t)
			require.NoError(t, client.HandleMessage(holders[1], &BlockNotice{block.Header}))
			client.AddBlock(block.Header)
			n.advanceTime(100 * time.Millisecond)
			require.NoError(t, client.HandleMessage(holders[0], filterBlock(block, testSubscriber)))
			n.advanceTime(100 * time.Millisecond)
		}
		require.Empty(t, n.announced)
		for count := range 3 {
			require.Equal(t, holders, listHolders(client))
			block := n.buildBlock(t)
			require.NoError(t, client.HandleMessage(holders[1], &BlockNotice{block.Header}))
			n.advanceTime(400 * time.Millisecond)
			require.Len(t, n.announced, count+1)
			client.AddBlock(block.Header)
			n.advanceTime(200 * time.Millisecond)
		}
		require.Equal(t, holders[1:], listHolders(client)[:2])
	})
}

func TestBlockWithoutAnOwnEnvelopeReplacesItsSenderOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, 21, testSubscriber)
		client, block := n.startClient(), n.buildBlock(t)
		holders := listHolders(client)
		require.NoError(t, client.HandleMessage(1, filterBlock(block, testSubscriber)), "without a subscription")
		require.NoError(t, client.HandleMessage(holders[0], filterBlock(block, 1)))
		require.Empty(t, n.blocks)
		require.Equal(t, holders[1], listHolders(client)[0])
		for range 2 {
			require.NoError(t, client.HandleMessage(holders[1], filterBlock(block, testSubscriber)))
		}
		require.Equal(t, []protocol.Hash{block.Hash}, n.blocks)
	})
}

func TestOmittedFinalizationsAreRequestedAndReplaceTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, 21, testSubscriber)
		client := n.startClient()
		holders := listHolders(client)
		countRequests := func() int {
			return len(slices.DeleteFunc(slices.Clone(n.sent[holders[1]]), func(message protocol.Message) bool { return message.GetType() != finality.TypeCertificateRequest }))
		}
		delivered := n.buildFinalization(1)
		require.NoError(t, client.HandleMessage(holders[1], &FinalizationNotice{View: delivered.View}))
		for range 5 {
			require.NoError(t, client.HandleMessage(holders[0], &CertificateMessage{delivered}))
		}
		n.advanceTime(time.Second)
		require.Equal(t, []int{1, 0}, []int{n.verifiedCount, countRequests()})
		for count := range 3 {
			require.Equal(t, holders, listHolders(client))
			omitted := n.buildFinalization(uint64(2 + count))
			for range 5 {
				require.NoError(t, client.HandleMessage(holders[1], &FinalizationNotice{View: omitted.View}))
				require.NoError(t, client.HandleMessage(holders[0], filterBlock(n.buildBlock(t), testSubscriber)))
			}
			n.advanceTime(200 * time.Millisecond)
			require.Equal(t, count+1, countRequests())
			client.AddCertificate(omitted)
			n.advanceTime(200 * time.Millisecond)
		}
		require.Equal(t, holders[1], listHolders(client)[0])
	})
}

func TestServerSendsEachModeItsMessagesUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, 23, 0)
		server, block, finalization := NewServer(n.Config), n.buildBlock(t), n.buildFinalization(1)
		for index, mode := range []Mode{ModeBlocks, ModeCertificates, ModeNotices} {
			server.HandleRequest(protocol.MemberIndex(testSubscriber+index), &Request{Mode: mode})
		}
		for range 2 {
			server.AddCertificate(finalization)
			server.AddAcceptedBlock(block)
			n.advanceTime(subscriptionLifetime + time.Millisecond)
		}
		require.Equal(t, map[protocol.MemberIndex][]protocol.Message{
			20: {&CertificateMessage{finalization}, filterBlock(block, 20)},
			21: {&CertificateMessage{finalization}},
			22: {&FinalizationNotice{View: finalization.View}, &BlockNotice{block.Header}},
		}, n.sent)
	})
}

func TestServerForwardsReceivedBlocksOnceAndAfterTheirParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, 21, 0)
		server := NewServer(n.Config)
		server.HandleRequest(testSubscriber, &Request{Mode: ModeNotices})
		newBlock := func(number byte, slot protocol.Slot, parent byte) *protocol.Block {
			return &protocol.Block{Header: &protocol.Header{Hash: protocol.Hash{number}, Slot: slot, Parents: []protocol.Hash{{parent}}}}
		}
		first, second, third, equivocation, orphan := newBlock(1, 1, 0), newBlock(2, 2, 1), newBlock(3, 3, 2), newBlock(4, 3, 2), newBlock(5, 4, 9)
		for _, block := range []*protocol.Block{third, equivocation, orphan, second} {
			server.AddReceivedBlock(block)
		}
		n.advanceTime(time.Millisecond)
		require.Empty(t, n.sent)
		server.AddAcceptedBlock(first)
		server.AddAcceptedBlock(second)
		n.advanceTime(time.Millisecond)
		require.Equal(t, []protocol.Message{&BlockNotice{first.Header}, &BlockNotice{second.Header}, &BlockNotice{third.Header}}, n.sent[testSubscriber])
	})
}

func TestServerRefusesOtherRegionsFirstBeyondItsCapacity(t *testing.T) {
	const memberCount, capacity = 80, capacityFactor * 3
	n := newTestNode(t, memberCount, 0)
	server := NewServer(n.Config)
	for node := protocol.MemberIndex(testHolderCount); node < memberCount; node++ {
		server.HandleRequest(node, &Request{Mode: ModeBlocks})
	}
	refused := slices.Collect(maps.Keys(n.sent))
	require.Len(t, refused, memberCount-testHolderCount-capacity)
	require.False(t, slices.ContainsFunc(refused, func(node protocol.MemberIndex) bool { return int(node)%len(protocoltest.Regions) == 0 }))
}

func FuzzDecodeMessage(f *testing.F) {
	n := newTestNode(f, 21, testSubscriber)
	block, finalization := n.buildBlock(f), n.buildFinalization(7)
	for _, message := range []protocol.Message{
		filterBlock(block, testSubscriber), &BlockNotice{block.Header}, &Request{Mode: ModeBlocks}, &Refusal{},
		&CertificateMessage{finalization}, &FinalizationNotice{View: finalization.View},
	} {
		_, err := DecodeMessage(message.GetType(), message.AppendTo(nil))
		require.NoError(f, err)
		f.Add(uint8(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, payload []byte) {
		message, err := DecodeMessage(protocol.MessageType(messageType), payload)
		if err != nil {
			return
		}
		require.True(t, uint8(message.GetType()) == messageType && bytes.Equal(payload, message.AppendTo(nil)))
		if filtered, isBlock := message.(*BlockMessage); isBlock && filtered.Hash == block.Hash {
			if decoded := filtered.DecodeFor(testSubscriber); decoded != nil {
				require.Equal(t, block.Batches[0].Operations[0].Memo, decoded.Batches[0].Operations[0].Memo)
			}
		}
	})
}

func TestMessageEncodingsAreStable(t *testing.T) {
	for expected, message := range map[string]protocol.Message{
		"\xd2\x03": &Request{Mode: ModeBlocks}, "\xd2\x02": &Request{Mode: ModeCertificates}, "\xd2\x01": &Request{Mode: ModeNotices}, "\xd3": &Refusal{},
		"\xd5\x01\x07": &FinalizationNotice{View: protocol.View{Epoch: 1, Number: 7}},
	} {
		require.Equal(t, []byte(expected), message.AppendTo([]byte{byte(message.GetType())}))
	}
	require.Equal(t, []protocol.MessageType{208, 209, 212}, []protocol.MessageType{TypeBlock, TypeBlockNotice, TypeCertificate})
}
