package catchup

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// setHost is a Host and a PeerView whose DAG is a set of hashes.
type setHost map[protocol.Hash]bool

func (h setHost) HasBlock(hash protocol.Hash) bool   { return h[hash] }
func (setHost) HasAnchor(protocol.Anchor) bool       { return true }
func (setHost) StoreBody(time.Time, *protocol.Block) {}

func (h setHost) AcceptBlock(_ time.Time, header *protocol.Header) bool {
	h[header.Hash] = true
	return true
}

func (setHost) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, true
}

func newNumberedHash(number int) (hash protocol.Hash) {
	binary.BigEndian.PutUint64(hash[:], uint64(number))
	return hash
}

func TestInventedParentsDoNotDisplaceHonestBlocks(t *testing.T) {
	const byzantineProducer, honestProducer, currentSlot, parentCount = 1, 2, 10_000, 192
	for name, slotStep := range map[string]int{"backfilled slots": -1, "future slots": 1} {
		t.Run(name, func(t *testing.T) {
			network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
			host, now := setHost{network.GenesisHash: true}, network.GetSlotTime(currentSlot)
			fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
			// The headers form a tree in which each has parentCount parents of its own.
			for number := range 1000 {
				header := &protocol.Header{Producer: byzantineProducer, Slot: protocol.Slot(currentSlot + slotStep*number), Hash: newNumberedHash(number)}
				for index := range parentCount {
					header.Parents = append(header.Parents, newNumberedHash(number*parentCount+index+1))
				}
				fetcher.HandleMessage(now, byzantineProducer, protocol.AssumeVerified(&HeaderResponse{Headers: []*protocol.Header{header}}))
				now = now.Add(time.Millisecond)
				fetcher.Advance(now)
			}
			if actual := fetcher.GetStatistics().PendingCount; actual > 2*maxUnresolvedCount {
				t.Errorf("one producer caused %d pending blocks, expected at most %d", actual, 2*maxUnresolvedCount)
			}
			header := &protocol.Header{Producer: honestProducer, Slot: currentSlot, Hash: protocol.Hash{31: 1}, Parents: []protocol.Hash{network.GenesisHash}}
			fetcher.HandleMessage(now, honestProducer, protocol.AssumeVerified(&BlockResponse{&protocol.Block{Header: header}}))
			if !host[header.Hash] {
				t.Error("the honest block was not accepted")
			}
		})
	}
}

func TestFloodingMembersDoNotStarveALightUser(t *testing.T) {
	const floodingCount, lightUser, blockSizeBytes = 33, 99, 64 << 10
	budget, now := newFairBudget(recentBytesPerSecond, recentBytesPerSecond/2), time.Unix(0, 0)
	for step := range 1000 {
		now = now.Add(10 * time.Millisecond)
		for member := range protocol.MemberIndex(floodingCount) {
			budget.trySpend(now, member, blockSizeBytes)
		}
		if step%100 == 99 && step > 200 && !budget.trySpend(now, lightUser, blockSizeBytes) {
			t.Fatalf("the light user was refused at step %d", step)
		}
	}
}
