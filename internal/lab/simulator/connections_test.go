package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

func TestMessagesUseTheConnectionsOfTheTransport(t *testing.T) {
	t.Parallel()
	const producer, signer, plainMember, neighbor, roundTripTime = 0, 4, 6, 1, 100 * time.Millisecond
	s := &simulation{fixture: protocoltest.NewFixture(7, 4, 5)}
	s.GetRoundTripTime = func(_, _ protocol.MemberIndex) time.Duration { return roundTripTime }
	for member := range protocol.MemberIndex(7) {
		node := newNode(s, member)
		node.process = &process{simulatedNode: node, network: protocol.NewNetwork(s.fixture.Genesis), connections: make([][laneCount]*dialedConnection, 7)}
		s.nodes = append(s.nodes, node)
	}
	checkConnection := func(label string, from, to protocol.MemberIndex, expectedLane int, expectedDelay time.Duration) {
		lane, readyAt := s.nodes[from].process.openConnection(to, laneControl)
		require.Equal(t, expectedLane, lane, label)
		require.Equal(t, expectedDelay, max(0, readyAt-s.elapsed), label)
	}
	checkConnection("two signers", producer, signer, laneControl, 0)
	checkConnection("one region", plainMember, neighbor, laneControl, 0)
	checkConnection("a remote producer", plainMember, producer, laneBlock, 0)
	checkConnection("a remote signer", plainMember, signer, laneControl, dialRoundTripCount*roundTripTime)
	s.elapsed += time.Second
	checkConnection("its response", signer, plainMember, laneControl, 0)
	s.elapsed += 2 * transport.GetIdleTimeout()
	checkConnection("an idle connection", signer, plainMember, laneControl, dialRoundTripCount*roundTripTime)
}
