package catchup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBlockIsTakenWithoutOwnEnvelopesOnlyIfAQuorumLacksThem(t *testing.T) {
	const blockCount, subscriber = 20, 4
	// The responses of the nodes 0 to 5 are p(artial), u(navailable), c(omplete, but only to a poll) or none. Four nodes sign.
	for _, test := range []struct {
		self                 protocol.MemberIndex
		responses            string
		isOverridden, isLost bool
	}{
		{0, "-ppupu", false, true},
		{subscriber, "ppp--u", false, true},
		{subscriber, "ppuu-p", false, false},
		{0, "-puupp", false, false},
		{0, "-uu-pu", true, true},
		{0, "-u--pp", true, false},
		{0, "-ppppc", true, false},
	} {
		network, chain := protocol.NewNetwork(protocoltest.NewFixture(6, 4, 4).Genesis), newGeneratedChain(blockCount)
		host, now := setHost{newNumberedHash(0): true}, network.GetSlotTime(1_000_000)
		fetcher := NewFetcher(Config{Network: network, Self: test.self, Peers: host, Host: host})
		fetcher.SetHistoryOnly(true)
		fetcher.SetOverridden(test.isOverridden)
		history, _, err := NewServer(chain).serveHistory(0)
		require.NoError(t, err)
		fetcher.HandleMessage(now, protocol.MemberIndex(strings.Index(test.responses, "p")), protocol.AssumeVerified(history))
		for endTime := now.Add(time.Minute); now.Before(endTime); now = now.Add(50 * time.Millisecond) {
			fetcher.PollHistory(now)
			fetcher.Advance(now)
			for _, envelope := range fetcher.TakeMessages() {
				if request, isBlockRequest := envelope.Message.(*BlockRequest); isBlockRequest {
					for _, peer := range envelope.Recipients {
						for _, hash := range request.Hashes {
							certified := CertifiedBlockResponse{Block: &protocol.Block{Header: chain.headers[hash]}}
							switch response := test.responses[peer]; {
							case response == 'c' && len(envelope.Recipients) > 1:
								fetcher.HandleMessage(now, peer, protocol.AssumeVerified(&certified))
							case response == 'p' && (request.IsFiltered || test.self == subscriber):
								fetcher.HandleMessage(now, peer, protocol.AssumeVerified(&PartialBlockResponse{certified}))
							case response != '-':
								fetcher.HandleMessage(now, peer, protocol.AssumeVerified(&Unavailable{Hashes: []protocol.Hash{hash}}))
							}
						}
					}
				}
			}
		}
		require.Equal(t, test.isLost, fetcher.history.lost.lastSlot > 0, "%+v", test)
		require.Equal(t, test.isLost, host[newNumberedHash(blockCount)], "%+v", test)
	}
}
