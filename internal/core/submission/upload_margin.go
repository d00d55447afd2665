package submission

import "time"

// Under a high load, a batch queues behind the shards that its node forwards, and a missed round costs far more than a
// margin. The margin starts at minUploadMargin, and grows by uploadMarginIncrement with each omission.
const (
	minUploadMargin       = 100 * time.Millisecond
	uploadMarginIncrement = 75 * time.Millisecond
	maxUploadMargin       = 400 * time.Millisecond
	// highLoadHoldTime is how long the margin outlasts the high load.
	highLoadHoldTime = 2 * time.Second
)

// uploadMargin is the part of the routing margin that exists only under a high load.
type uploadMargin struct {
	learned   time.Duration
	expiresAt time.Time
}

func (m *uploadMargin) recordHighLoad(now time.Time) {
	m.learned, m.expiresAt = max(minUploadMargin, m.getMargin(now)), now.Add(highLoadHoldTime)
}

func (m *uploadMargin) recordOmission() {
	m.learned = min(m.learned+uploadMarginIncrement, maxUploadMargin)
}

func (m *uploadMargin) getMargin(now time.Time) time.Duration {
	if now.Before(m.expiresAt) {
		return m.learned
	}
	return 0
}
