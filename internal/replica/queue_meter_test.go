package replica

import (
	"testing"
	"time"
)

func TestQueueMeterAveragesTheOldestWait(t *testing.T) {
	var meter queueMeter
	getTime := func(elapsedMs int64) time.Time { return time.UnixMilli(1_000_000 + elapsedMs) }
	requireDelay := func(elapsedMs, expectedMs int64) {
		t.Helper()
		if actual := meter.getDelay(getTime(elapsedMs)); actual.Milliseconds() != expectedMs {
			t.Errorf("at %d ms: expected a delay of %d ms, actual %s", elapsedMs, expectedMs, actual)
		}
	}
	meter.recordWait(getTime(0), getTime(500))
	meter.recordWait(getTime(490), getTime(500))
	requireDelay(500, (200+400+500)/3)
	requireDelay(1400, 0)
	meter.startCommits(getTime(2000), 2)
	meter.finishCommit(getTime(2900))
	requireDelay(2900, 0)
	meter.finishCommit(getTime(3100))
	requireDelay(3100, 100/3)
}
