package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResetBackoffResumesARepeatedlyFailingPathAtOnce(t *testing.T) {
	t.Parallel()
	const tickInterval = 200 * time.Millisecond
	n, sender, _ := newPair(t)
	for cycle := range 5 {
		n.lossRatio = 1
		require.NoError(t, n.sendMessage(0, 1, ClassBulk, 20_000))
		for endsAt := n.now + 4*time.Second; n.now < endsAt; n.runFor(tickInterval) {
			sender.ResetBackoff()
			n.hosts[0].scheduleSender()
		}
		require.Equal(t, StateBlocked, sender.GetState())
		n.lossRatio = 0
		n.runFor(2*testDelay + 2*probeInterval)
		require.Equal(t, StateActive, sender.GetState(), "cycle %d", cycle)
		n.runFor(5 * time.Second)
	}
}
