package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturatedNodePostponesItsRequests(t *testing.T) {
	for excessDelay, expected := range map[time.Duration]time.Duration{0: 0, 100 * time.Millisecond: 800 * time.Millisecond, time.Minute: maxRequestDelay} {
		d := newPullDriver()
		d.SetExcessQueueDelay(excessDelay)
		d.deliverBlock(2, pullSlot, 2, newNumberedHash(1))
		startTime := d.now.Add(broadcastGracePeriod)
		for requestCount := 0; requestCount == 0 && d.now.Sub(startTime) < time.Minute; {
			d.now = d.now.Add(time.Millisecond)
			d.Advance(d.now)
			requestCount = len(d.TakeMessages())
		}
		require.WithinDuration(t, startTime.Add(expected), d.now, 2*passInterval, "excess delay %s", excessDelay)
	}
}
