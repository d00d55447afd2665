package broadcast

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var measuredBlockCount = flag.Int("measure", 0, "blocks per row of TestMeasureDissemination; 0 skips it")

func (n *testNetwork) publishBlock(sizeBytes int) *protocol.Block {
	block := n.buildBlock(n.network.GetSlotAt(time.Now()), sizeBytes)
	n.sendFromProducer(block)
	return block
}

func (n *testNetwork) expectDelivery(block *protocol.Block) {
	n.t.Helper()
	if missing := n.listMissing(block); len(missing) > 0 {
		n.t.Fatalf("members %v did not deliver the block of %d bytes", missing, block.BodySizeBytes)
	}
}

func TestEveryLiveMemberReceivesEveryBlock(t *testing.T) {
	for _, memberCount := range []int{4, 7, 16, 33, 120} {
		for _, kind := range []fault{faultNone, faultDead} {
			t.Run(fmt.Sprintf("members=%d/fault=%d", memberCount, kind), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					network := newTestNetwork(t, memberCount, 0)
					if memberCount > 4 {
						network.injectFaults(kind)
					}
					for _, sizeBytes := range []int{0, 2000, 18_000, 100_000} {
						block := network.publishBlock(sizeBytes)
						network.advanceTime(remoteRoundTrip)
						network.expectDelivery(block)
					}
				})
			})
		}
	}
}

func TestShardTrafficIsNearOneAndAHalfTimesThePayload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 400, 0)
		block := network.publishBlock(450_000)
		network.advanceTime(5 * time.Second)
		network.expectDelivery(block)
		for member, node := range network.nodes {
			if ratio := float64(node.receivedBytes) / float64(block.BodySizeBytes); ratio > 1.53 || node.receivedCount > 15 || len(node.announcements) > 0 {
				t.Fatalf("member %d received %.3f times the payload in %d messages and made %d announcements, expected at most 1.53, 15 and 0",
					member, ratio, node.receivedCount, len(node.announcements))
			}
		}
	})
}

// publishWithSilentRelays publishes a block of 10 data shards with silent relays in one region.
func (n *testNetwork) publishWithSilentRelays(slot protocol.Slot, silentCount int) *protocol.Block {
	block := n.buildBlock(slot, 60_000)
	silentRelays := n.getRegionOrder(block)[:silentCount]
	n.mutex.Lock()
	n.isLost = func(from, _ protocol.MemberIndex, _ protocol.Message) bool {
		return slices.Contains(silentRelays, from)
	}
	n.mutex.Unlock()
	n.sendFromProducer(block)
	return block
}

func TestSilentRelays(t *testing.T) {
	for silentCount, expectedRequestCount := range map[int]int{5: 0, 6: 3, 10: 5} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 150, 0)
			block := network.publishWithSilentRelays(0, silentCount)
			if network.advanceTime(remoteRoundTrip); expectedRequestCount == 0 {
				network.expectDelivery(block)
			}
			network.advanceTime(time.Second)
			network.expectDelivery(block)
			if actual := network.nodes[block.Producer].sentByType[TypeShard] - 5*15; actual != expectedRequestCount {
				t.Fatalf("%d silent relays caused %d repairs, expected %d", silentCount, actual, expectedRequestCount)
			}
		})
	}
}

func TestAbsentSignersAreTheLastRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentCount = 22 // Of about 30.
		network := newTestNetwork(t, 150, 0)
		sample := network.buildBlock(0, 60_000)
		network.nodes[sample.Producer].SetAbsentSigners(network.getRegionOrder(sample)[:silentCount])
		block := network.publishWithSilentRelays(0, silentCount)
		network.advanceTime(remoteRoundTrip)
		network.expectDelivery(block)
	})
}

func TestRepeatedRepairsRaiseTheRedundancy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 150, 0)
		slots := network.listSlotsOfOneProducer(3)
		for _, slot := range slots[:2] {
			network.publishWithSilentRelays(slot, 7)
			network.advanceTime(time.Second)
		}
		block := network.publishWithSilentRelays(slots[2], 7)
		network.advanceTime(remoteRoundTrip)
		network.expectDelivery(block)
	})
}

func (n *testNetwork) listSlotsOfOneProducer(count int) []protocol.Slot {
	var slots []protocol.Slot
	for slot := protocol.Slot(0); len(slots) < count; slot++ {
		if n.network.GetCurrentEpoch().GetSlotProducers(slot)[0] == 1 {
			slots = append(slots, slot)
		}
	}
	return slots
}

func TestMemberWithoutTheBodyAnnouncesAPeerThatHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 150, 0)
		block := network.buildBlock(0, 60_000)
		order := network.getRegionOrder(block)
		isolated := order[len(order)-1]
		network.isLost = func(_, to protocol.MemberIndex, message protocol.Message) bool {
			shard, isShard := message.(*ShardMessage)
			return to == isolated && (message.GetType() == TypeBlock || (isShard && shard.Index > 3))
		}
		network.sendFromProducer(block)
		network.advanceTime(time.Second)
		source, isAnnounced := network.nodes[isolated].announcements[block.Hash]
		if _, hasBody := network.nodes[source].deliveries[block.Hash]; !isAnnounced || !hasBody || !slices.Contains(order, source) {
			t.Fatalf("announced %t with source %d, expected a region peer that has the body", isAnnounced, source)
		}
	})
}

func TestWrongClockDoesNotStopDissemination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 40, time.Hour)
		for slot := range protocol.Slot(100) {
			block := network.buildBlock(slot, 20_000)
			network.sendFromProducer(block)
			network.advanceTime(network.network.GetSlotDuration())
			network.expectDelivery(block)
		}
	})
}

// TestMeasureDissemination prints the table of journal/decisions/network/broadcast.md. Delays are virtual time.
func TestMeasureDissemination(t *testing.T) {
	if *measuredBlockCount == 0 {
		t.Skip("run with -measure BLOCK_COUNT")
	}
	fmt.Println("| Members | Block KB | Fault | Bytes / payload | Messages | Peak upload / payload | p50 ms | p99 ms | Pulled % | Unreached % |")
	for _, size := range [][2]int{{16, 450_000}, {50, 450_000}, {400, 450_000}, {400, 1_700_000}, {400, 20_000}, {400, 2000}} {
		for kind, faultName := range []string{"none", "dead", "silent"} {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, size[0], 0)
				network.injectFaults(fault(kind))
				fmt.Printf("| %d | %d | %s | %s |\n", size[0], size[1]/1000, faultName, network.measureBlocks(size[1]))
			})
		}
	}
}

func (n *testNetwork) measureBlocks(sizeBytes int) string {
	var delays []time.Duration
	var payloadBytes, receivedBytes, receivedCount, receptionCount, pulledCount int
	peakUpload := 0.0
	// One producer makes every block, so that its redundancy adapts as it does in a long run.
	for _, slot := range n.listSlotsOfOneProducer(*measuredBlockCount) {
		n.advanceTime(time.Until(n.network.GetSlotTime(slot)))
		block, startTime := n.buildBlock(slot, sizeBytes), time.Now()
		n.sendFromProducer(block)
		n.advanceTime(2 * time.Second)
		for _, node := range n.nodes {
			peakUpload = max(peakUpload, float64(node.sentBytes)/float64(block.BodySizeBytes))
			if node.fault == faultNone && node.config.Self != block.Producer {
				receptionCount, payloadBytes = receptionCount+1, payloadBytes+int(block.BodySizeBytes)
				receivedBytes, receivedCount = receivedBytes+node.receivedBytes, receivedCount+node.receivedCount
				if deliveryTime, isDelivered := node.deliveries[block.Hash]; isDelivered {
					delays = append(delays, deliveryTime.Sub(startTime))
				} else if _, isAnnounced := node.announcements[block.Hash]; isAnnounced {
					pulledCount++
				}
			}
			node.sentBytes, node.receivedBytes, node.receivedCount = 0, 0, 0
		}
	}
	slices.Sort(delays)
	divide := func(dividend, divisor int) float64 { return float64(dividend) / float64(divisor) }
	return fmt.Sprintf("%.2f | %.1f | %.1f | %d | %d | %.1f | %.1f", divide(receivedBytes, payloadBytes), divide(receivedCount, receptionCount), peakUpload,
		delays[len(delays)/2].Milliseconds(), delays[len(delays)*99/100].Milliseconds(),
		100*divide(pulledCount, receptionCount), 100*divide(receptionCount-pulledCount-len(delays), receptionCount))
}
