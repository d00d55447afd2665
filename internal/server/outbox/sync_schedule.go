package outbox

import (
	"sync/atomic"
	"time"
)

const (
	// minSyncInterval bounds the CPU time of fsyncs on a fast disk.
	minSyncInterval = 10 * time.Millisecond
	// maxDeferredOperationCount keeps a deferred write short, and well below one message of the router.
	maxDeferredOperationCount = 256
	// maxSyncDeferral bounds the deferral if the departure is distant or the clock steps.
	maxSyncDeferral = 200 * time.Millisecond
)

// syncSchedule defers an fsync that only the router needs until shortly before its next departure.
// The requests that arrive until then share one fsync, and leave with the same departure.
type syncSchedule struct {
	sendDeadlineUnixMs atomic.Int64
	requestSignal      chan struct{}
	syncDuration       time.Duration // A decaying maximum. Owned by the writer.
}

func newSyncSchedule() *syncSchedule { return &syncSchedule{requestSignal: make(chan struct{}, 1)} }

func (s *syncSchedule) setSendDeadline(sendDeadline time.Time) {
	s.sendDeadlineUnixMs.Store(sendDeadline.UnixMilli())
}

// requestSync ends the deferral of group.
func (s *syncSchedule) requestSync(group *writeGroup) {
	if !group.isRequested.Swap(true) {
		select {
		case s.requestSignal <- struct{}{}:
		default:
		}
	}
}

func (s *syncSchedule) recordSync(duration time.Duration) {
	s.syncDuration = max(duration, s.syncDuration*15/16)
}

// waitUntilDue returns when group must be written, or when stopped closes.
func (s *syncSchedule) waitUntilDue(now time.Time, group *writeGroup, stopped <-chan struct{}) {
	dueTime := time.UnixMilli(s.sendDeadlineUnixMs.Load()).Add(-2 * (minSyncInterval + s.syncDuration))
	timer := time.NewTimer(min(dueTime.Sub(now), maxSyncDeferral))
	defer timer.Stop()
	for !group.isRequested.Load() {
		select {
		case <-s.requestSignal:
		case <-timer.C:
			return
		case <-stopped:
			return
		}
	}
}
