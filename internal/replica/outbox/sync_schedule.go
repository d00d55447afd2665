package outbox

import "time"

const (
	// minSyncInterval bounds the CPU time of fsyncs on a fast disk.
	minSyncInterval = 10 * time.Millisecond
	// maxDeferredOperationCount keeps a deferred write short, and well below one message of the router.
	maxDeferredOperationCount = 256
	// MaxSyncDeferral bounds the deferral of an fsync if the send deadline is distant.
	MaxSyncDeferral = 200 * time.Millisecond
)

// syncSchedule defers an fsync that only the router needs until shortly before its next send deadline.
// The requests that arrive until then share one fsync and one message.
type syncSchedule struct {
	lastStartTime time.Time
	syncDuration  time.Duration // A decaying maximum.
}

// getDueTime returns when the deferral of a group that opens at now ends.
func (s *syncSchedule) getDueTime(now, sendDeadline time.Time) time.Time {
	deferral := sendDeadline.Add(-2 * (minSyncInterval + s.syncDuration)).Sub(now)
	return now.Add(min(max(0, deferral), MaxSyncDeferral))
}

func (s *syncSchedule) getStartTime(dueTime time.Time) time.Time {
	if earliest := s.lastStartTime.Add(minSyncInterval); dueTime.Before(earliest) {
		return earliest
	}
	return dueTime
}

// recordCompletion returns the duration of the write that ends at now.
func (s *syncSchedule) recordCompletion(now time.Time) time.Duration {
	duration := now.Sub(s.lastStartTime)
	s.syncDuration = max(duration, s.syncDuration*15/16)
	return duration
}
