package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartPolicyRestartsOnlyOnAnUncongestedPath(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	for name, test := range map[string]struct {
		// adjustState changes the state of an uncongested connection in its startup, which has sent 1,000 segments per second.
		adjustState     func(second uint32, state *tcpState)
		expectedSeconds []uint32
	}{
		"before each drain":     {func(uint32, *tcpState) {}, []uint32{5, 10, 15, 20, 25, 30, 35}},
		"late in a recovery":    {func(_ uint32, state *tcpState) { state.isRecovering = true }, []uint32{9, 18, 27, 36}},
		"after the startup":     {func(second uint32, state *tcpState) { state.isInStartup = second > 4 }, []uint32{2, 4, 9, 14, 19, 24, 29, 34}},
		"with 3% loss":          {func(second uint32, state *tcpState) { state.retransmittedCount = 30 * second }, []uint32{5, 10, 15, 20, 25, 30, 35}},
		"not with 20% loss":     {func(second uint32, state *tcpState) { state.retransmittedCount = 200 * second }, nil},
		"not with a queue":      {func(_ uint32, state *tcpState) { state.roundTrip = 2 * roundTrip }, nil},
		"not during a drain":    {func(_ uint32, state *tcpState) { state.windowSegments = drainWindowSegments }, nil},
		"not without BBR":       {func(_ uint32, state *tcpState) { state.usesBBR, state.isInStartup = false, false }, nil},
		"30 s after congestion": {func(second uint32, state *tcpState) { state.retransmittedCount = 200 * min(second, 3) }, []uint32{33}},
	} {
		t.Run(name, func(t *testing.T) {
			var policy restartPolicy
			var actualSeconds []uint32
			for second := uint32(1); second <= 36; second++ {
				state := tcpState{roundTrip: roundTrip, minRoundTrip: roundTrip, windowSegments: 100, sentCount: 1000 * second, usesBBR: true, isInStartup: true}
				test.adjustState(second, &state)
				if policy.recordState(time.Duration(second)*time.Second, state) {
					actualSeconds = append(actualSeconds, second)
				}
			}
			require.Equal(t, test.expectedSeconds, actualSeconds)
		})
	}
}
