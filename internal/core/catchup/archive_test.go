package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// One of 100 peers has the history, and each of its responses has one segment, as at the end of an epoch.
func TestReplayKeepsAskingTheOnlyPeerWithTheHistory(t *testing.T) {
	const peerCount, archive, segmentCount = 100, 57, 50
	network, chain := protocol.NewNetwork(protocoltest.NewFixture(peerCount, 4, 4).Genesis), newGeneratedChain(segmentCount)
	later := *network.GetCurrentEpoch().Configuration
	later.Number++
	network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &later)})
	host, start := setHost{newNumberedHash(0): true}, network.GetSlotTime(1_000_000)
	fetcher := NewFetcher(Config{Network: network, Peers: host, Host: host})
	for now := start; fetcher.history.getLastSlot() < segmentCount; now = fetcher.history.request.dueAt {
		require.Less(t, now.Sub(start), 20*time.Second, "the replay has reached slot %d", fetcher.history.getLastSlot())
		fetcher.PollHistory(now)
		for _, envelope := range fetcher.TakeMessages() {
			response := &HistoryResponse{}
			if envelope.Recipients[0] == archive {
				slot := envelope.Message.(*HistoryRequest).AfterSlot + 1
				link, _ := chain.ReadChainLink(uint64(slot))
				response.Segments = []Segment{{Certificate: link.Certificate, Headers: []*protocol.Header{chain.headers[link.Blocks[0]]}}}
			}
			fetcher.HandleMessage(now, envelope.Recipients[0], protocol.AssumeVerified(response))
		}
	}
}
