package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

// In both cases the data's round trip is 60 ms above the kernel's minimum. Only the probes tell a queue from a longer route.
func TestLongerRouteSetsNoUplinkLimit(t *testing.T) {
	const previousRoundTrip, currentRoundTrip = 100 * time.Millisecond, 160 * time.Millisecond
	for probeRoundTrip, expectsLimit := range map[time.Duration]bool{previousRoundTrip: true, currentRoundTrip: false} {
		now := time.Unix(0, 0)
		transport, states := &Transport{pacer: uplink.NewPacer(now)}, make([]sampledState, 6)
		for index := range states {
			states[index].peer = &peer{transport: transport, index: protocol.MemberIndex(index)}
			states[index].peer.liveRoundTripNs.Store(int64(probeRoundTrip))
		}
		state := tcpState{roundTrip: currentRoundTrip, minRoundTrip: previousRoundTrip, segmentSizeBytes: segmentSizeBytes}
		for range 300 {
			now, state.deliveredCount = now.Add(deliverySampleInterval), state.deliveredCount+4
			for index := range states {
				states[index].reportDelivery(now, state, deliverySampleInterval)
			}
		}
		require.Equal(t, expectsLimit, transport.pacer.GetRate(now) > 0, "probes with a round trip of %v", probeRoundTrip)
	}
}
