package broadcast

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestRebroadcastReachesOnlyTheRegionThatLacksTheBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 60, 0)
		isCutOff := func(member protocol.MemberIndex) bool { return int(member)%len(protocoltest.Regions) == 4 }
		cited, own := n.buildBlock(1, 100_000), n.buildBlock(2, 100_000)
		n.isLost = func(_, to protocol.MemberIndex, _ protocol.Message) bool { return isCutOff(to) }
		n.sendFromProducer(cited)
		n.advanceTime(200 * time.Millisecond)
		if len(n.listMissing(cited)) == 0 {
			t.Fatal("no member lacks the cited block")
		}
		n.isLost = nil
		err := n.nodes[own.Producer].PublishBlock(protocol.Publication{Block: own, Rebroadcasts: []protocol.Rebroadcast{{Block: cited, Regions: protocoltest.Regions}}})
		n.advanceTime(200 * time.Millisecond)
		if missing := append(n.listMissing(cited), n.listMissing(own)...); err != nil || len(missing) > 0 {
			t.Errorf("members %v lack a block (error %v)", missing, err)
		}
		for _, node := range n.nodes {
			if self := node.config.Self; self != own.Producer && !isCutOff(self) && node.sentByType[TypeRebroadcastShard] > 0 {
				t.Errorf("member %d forwarded a block that its region had", self)
			}
		}
	})
}

func TestRebroadcastsOfOneTurnAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 40, 0)
		publication := protocol.Publication{Block: n.buildBlock(2, 20_000)}
		for range protocol.MaxRebroadcastCount + 4 {
			publication.Rebroadcasts = append(publication.Rebroadcasts, protocol.Rebroadcast{Block: n.buildBlock(1, 20_000), Regions: protocoltest.Regions})
		}
		if err := n.nodes[publication.Producer].PublishBlock(publication); err != nil {
			t.Fatal(err)
		}
		n.advanceTime(time.Second)
		highestCount := 0
		for _, node := range n.nodes {
			if node.config.Self != publication.Producer {
				highestCount = max(highestCount, node.sentByType[TypeRebroadcastShard])
			}
		}
		// The producer's region has 7 relays for 8 shards.
		if expected := protocol.MaxRebroadcastCount * maxForwardCount * 6; highestCount != expected {
			t.Errorf("a relay sent %d shards to the 6 other recipients of its region, expected %d", highestCount, expected)
		}
	})
}

// Different relays forward the blocks of one turn, so their shards interleave.
func TestRebroadcastsEvictNoBlockOfTheirTurn(t *testing.T) {
	state, slot := &producerState{maxAssemblyCount: spareAssemblyCount}, &slotState{isTimely: true}
	own := &blockRecord{slot: slot}
	state.startAssemblyLocked(own, Commitment{DataShardCount: 2})
	for index := range protocol.MaxRebroadcastCount + 1 {
		actual := state.startAssemblyLocked(&blockRecord{slot: slot, isRebroadcast: true}, Commitment{DataShardCount: 2})
		if expected := index == protocol.MaxRebroadcastCount; actual != expected || own.shards == nil {
			t.Fatalf("rebroadcast %d: eviction is %t, expected %t; the producer's block is evicted: %t", index, actual, expected, own.shards == nil)
		}
	}
}
