package transport

// framePermits is a semaphore for the frames of one sender that are in memory. It outlives connections, because a handler
// that waits for CPU time keeps its frame after the connection has closed.
type framePermits chan struct{}

func newFramePermits() framePermits { return make(framePermits, maxHandledFrameCount) }

// acquirePermit waits for a permit. It returns false if none is free once closed is closed.
func (p framePermits) acquirePermit(closed <-chan struct{}) bool {
	select {
	case p <- struct{}{}:
		return true
	default:
	}
	select {
	case p <- struct{}{}:
		return true
	case <-closed:
		return false
	}
}

func (p framePermits) releasePermit() { <-p }
