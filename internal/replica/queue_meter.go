package replica

import "time"

const (
	waitInterval      = 200 * time.Millisecond
	waitIntervalCount = 3
	// commitAllowance covers the fsyncs of one commit on a slow disk, which less load would not shorten.
	commitAllowance = time.Second
)

// queueMeter measures how long messages and commits wait for this node. A wait for the network, for parents
// or for votes does not count, so no peer can raise it except by causing work.
type queueMeter struct {
	// intervals is a ring with the age of the oldest waiting item in each recent interval.
	intervals   [waitIntervalCount]intervalWait
	commitTimes []time.Time // The starts of the incomplete commits.
}

type intervalWait struct {
	number  int64
	maxWait time.Duration
}

func getIntervalNumber(now time.Time) int64 { return now.UnixNano() / int64(waitInterval) }

// recordWait records an item that waited from startTime until now, in every interval that this spans.
func (m *queueMeter) recordWait(startTime, now time.Time) {
	number, wait := getIntervalNumber(now), now.Sub(startTime)
	for count := 0; count < waitIntervalCount && wait > 0; count++ {
		interval := &m.intervals[uint64(number)%waitIntervalCount]
		if interval.number != number || interval.maxWait < wait {
			*interval = intervalWait{number, wait}
		}
		wait = time.Unix(0, number*int64(waitInterval)).Sub(startTime)
		number--
	}
}

func (m *queueMeter) startCommits(now time.Time, count int) {
	for range count {
		m.commitTimes = append(m.commitTimes, now)
	}
}

func (m *queueMeter) finishCommit(now time.Time) {
	m.recordWait(m.commitTimes[0].Add(commitAllowance), now)
	m.commitTimes = m.commitTimes[1:]
}

// getDelay returns the mean over the recent intervals.
func (m *queueMeter) getDelay(now time.Time) time.Duration {
	var sum time.Duration
	for _, interval := range m.intervals {
		if interval.number > getIntervalNumber(now)-waitIntervalCount {
			sum += interval.maxWait
		}
	}
	return (sum / waitIntervalCount).Truncate(time.Millisecond)
}
