package catchup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const returningRegionIndex = 4

// returningRegionView is the PeerView of a region whose members are all far behind.
type returningRegionView struct{}

func (returningRegionView) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	regionIndex := int(member) % len(protocoltest.Regions)
	return time.Duration(150+50*regionIndex) * time.Millisecond, regionIndex != returningRegionIndex
}

func TestReturningRegionSpreadsItsRequestsOverMembersWithoutARole(t *testing.T) {
	const memberCount, signerCount = 400, 100
	network, chain := protocol.NewNetwork(protocoltest.NewFixture(memberCount, 50, signerCount).Genesis), newGeneratedChain(100)
	response, _, err := NewServer(chain).serveHistory(0)
	if err != nil {
		t.Fatal(err)
	}
	now, blockCounts, totalCount := network.GetSlotTime(1_000_000), map[protocol.MemberIndex]int{}, 0
	for member := protocol.MemberIndex(returningRegionIndex); member < memberCount; member += protocol.MemberIndex(len(protocoltest.Regions)) {
		fetcher := NewFetcher(Config{Network: network, Self: member, Peers: returningRegionView{}, Host: setHost{newNumberedHash(0): true}})
		fetcher.SetHistoryOnly(true)
		fetcher.HandleMessage(now, 0, protocol.AssumeVerified(response))
		fetcher.Advance(now)
		for _, envelope := range fetcher.TakeMessages() {
			blockCount := len(envelope.Message.(*BlockRequest).Hashes)
			blockCounts[envelope.Recipients[0]] += blockCount
			totalCount += blockCount
		}
	}
	const serverCount = (memberCount - signerCount) * 4 / 5
	highestCount, meanCount := slices.Max(slices.Collect(maps.Values(blockCounts))), totalCount/serverCount
	t.Logf("%d servers, of which the busiest has %d of %d blocks", len(blockCounts), highestCount, totalCount)
	if highestCount > 3*meanCount {
		t.Errorf("expected at most %d blocks from one server, actual %d", 3*meanCount, highestCount)
	}
	if lowest := slices.Min(slices.Collect(maps.Keys(blockCounts))); lowest < signerCount {
		t.Errorf("signer %d got a request", lowest)
	}
}

func (generatedChain) ReadEncodedBlock(hash protocol.Hash) ([]byte, error) { return hash[:], nil }

// countServedBlocks returns the responses to one request for an old block every 10 ms, for 10 s.
func countServedBlocks(t *testing.T, queueDelay time.Duration, isCertified bool) (blockCount int) {
	server := NewServer(newGeneratedChain(1))
	server.QueueDelay = queueDelay
	request := &BlockRequest{Hashes: []protocol.Hash{newNumberedHash(1)}, IsCertifiedAncestor: isCertified, IsBulk: true}
	for step := range int64(1000) {
		responses, err := server.HandleRequest(time.UnixMilli(10*step), 1, request)
		if err != nil {
			t.Fatal(err)
		}
		if _, isBlock := responses[0].(*EncodedBlockResponse); isBlock {
			blockCount++
		}
	}
	return blockCount
}

func TestBusyServerSlowsOnlyTheBlocksThatAQuorumHolds(t *testing.T) {
	const queueDelay = 9 * halfRateQueueDelay
	idleCount := countServedBlocks(t, 0, true)
	if actual := countServedBlocks(t, queueDelay, true); actual < idleCount/12 || actual > idleCount/8 {
		t.Errorf("expected about a tenth of %d certified blocks, actual %d", idleCount, actual)
	}
	if actual := countServedBlocks(t, queueDelay, false); actual != idleCount {
		t.Errorf("expected %d uncertified blocks, actual %d", idleCount, actual)
	}
}
