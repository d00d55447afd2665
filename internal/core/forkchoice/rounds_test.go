package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// connectingPeers reports every peer as down for the first downQueryCount queries, and then as connected.
type connectingPeers struct{ downQueryCount int }

func (p *connectingPeers) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	p.downQueryCount--
	return time.Millisecond, p.downQueryCount < 0
}

func TestProducerThatConnectsDuringAChoiceLeavesAReadyBlock(t *testing.T) {
	for downQueryCount := range 20 {
		f := newFixture(t)
		f.addBlock(1, 1, 0, f.genesis)
		f.state.Now = f.state.Now.Add(3 * delayBound)
		f.Peers = &connectingPeers{downQueryCount}
		ready, _ := f.FindReady(f.state, 1000)
		require.NotNil(t, ready, "downQueryCount %d", downQueryCount)
	}
}
