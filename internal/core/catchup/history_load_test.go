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
	checkRequestSpread(t, protocoltest.NewVersion3Fixture(400, 50, 100), 100, 400)
}

func TestReturningRegionSpreadsItsRequestsOverHoldersOnly(t *testing.T) {
	checkRequestSpread(t, protocoltest.NewFixture(400, 50, 100), 0, 100)
}

// checkRequestSpread requires the requests of a region to be spread evenly over the nodes from firstServer to before endServer.
func checkRequestSpread(t *testing.T, fixture *protocoltest.Fixture, firstServer, endServer protocol.MemberIndex) {
	t.Helper()
	network, chain := protocol.NewNetwork(fixture.Genesis), newGeneratedChain(100)
	memberCount := protocol.MemberIndex(len(fixture.Genesis.Configuration.Members))
	response, _, err := NewServer(chain).serveHistory(0)
	if err != nil {
		t.Fatal(err)
	}
	now, blockCounts, totalCount := network.GetSlotTime(1_000_000), map[protocol.MemberIndex]int{}, 0
	for member := protocol.MemberIndex(returningRegionIndex); member < memberCount; member += protocol.MemberIndex(len(protocoltest.Regions)) {
		fetcher := NewFetcher(Config{Network: network, Self: member, Peers: returningRegionView{}, Host: setHost{newNumberedHash(0): true}})
		fetcher.SetHistoryOnly(true)
		fetcher.link.recordBulkDelivery(now, maxBulkInFlightBytes)
		fetcher.HandleMessage(now, 0, protocol.AssumeVerified(response))
		fetcher.Advance(now)
		for _, envelope := range fetcher.TakeMessages() {
			blockCount := len(envelope.Message.(*BlockRequest).Hashes)
			blockCounts[envelope.Recipients[0]] += blockCount
			totalCount += blockCount
		}
	}
	serverCount := int(endServer-firstServer) * 4 / 5
	highestCount, meanCount := slices.Max(slices.Collect(maps.Values(blockCounts))), totalCount/serverCount
	t.Logf("%d servers, of which the busiest has %d of %d blocks", len(blockCounts), highestCount, totalCount)
	if highestCount > 3*meanCount {
		t.Errorf("expected at most %d blocks from one server, actual %d", 3*meanCount, highestCount)
	}
	if servers := slices.Sorted(maps.Keys(blockCounts)); servers[0] < firstServer || servers[len(servers)-1] >= endServer {
		t.Errorf("the nodes %v got requests, expected only %d to %d", servers, firstServer, endServer-1)
	}
}

func (generatedChain) ReadEncodedBlock(hash protocol.Hash) ([]byte, error) { return hash[:], nil }

// unfinalizedChain has finalized none of its blocks.
type unfinalizedChain struct{ generatedChain }

func (unfinalizedChain) GetChainRange() (firstHeight, lastHeight uint64) { return 1, 0 }

// countServedBlocks returns the blocks that 33 peers obtain in 10 s, with one request every 10 ms.
func countServedBlocks(t *testing.T, source Source, conditions ServingConditions, requests ...BlockRequest) (blockCount int) {
	server := NewServer(source)
	server.Conditions = conditions
	for step := range 1000 {
		request := requests[step%len(requests)]
		request.Hashes = []protocol.Hash{newNumberedHash(1)}
		responses, err := server.HandleRequest(time.UnixMilli(10*int64(step)), protocol.MemberIndex(step%33), &request)
		if err != nil {
			t.Fatal(err)
		}
		if _, isBlock := responses[0].(*EncodedBlockResponse); isBlock {
			blockCount++
		}
	}
	return blockCount
}

func TestServingRateFollowsTheConditions(t *testing.T) {
	final := newGeneratedChain(1)
	history, branch, recent := BlockRequest{IsBulk: true, IsCertifiedAncestor: true}, BlockRequest{IsBulk: true}, BlockRequest{IsCertifiedAncestor: true}
	busy := ServingConditions{QueueDelay: 9 * halfRateQueueDelay, HasRole: true}
	fullCount := countServedBlocks(t, final, ServingConditions{}, history)
	for name, counts := range map[string]struct{ expected, actual int }{
		"signer":                        {fullCount / 2, countServedBlocks(t, final, ServingConditions{HasRole: true}, history)},
		"busy":                          {fullCount / 10, countServedBlocks(t, final, busy, history)},
		"busy, uncertified":             {fullCount / 2, countServedBlocks(t, final, busy, branch)},
		"final block claimed as recent": {fullCount, countServedBlocks(t, final, ServingConditions{}, history, recent)},
		"busy, unfinalized": {
			countServedBlocks(t, unfinalizedChain{final}, ServingConditions{}, recent), countServedBlocks(t, unfinalizedChain{final}, busy, recent),
		},
	} {
		if counts.actual < counts.expected*3/4 || counts.actual > counts.expected*5/4 {
			t.Errorf("%s: expected about %d blocks, actual %d", name, counts.expected, counts.actual)
		}
	}
}

func (generatedChain) ReadStoredBlock(protocol.Hash) (*protocol.Block, error) { return nil, nil }
