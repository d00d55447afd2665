package archive

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	// scrubBytesPerSecond is about twice the rate at which 8,000 transfers per second are stored.
	scrubBytesPerSecond = 8 << 20
	scrubStepSizeBytes  = 256 << 10
)

// runStoreScrubber finds damage to the history outside the archive, while other nodes and the backups have intact copies. The node
// keeps running, because a read of the damaged record fails anyway, and the operator can choose the time of the repair.
func (s *Service) runStoreScrubber(ctx context.Context) {
	limiter, unpacedBytes := rate.NewLimiter(scrubBytesPerSecond, scrubStepSizeBytes), 0
	yield := func(sizeBytes int) (err error) {
		for unpacedBytes += sizeBytes; unpacedBytes >= scrubStepSizeBytes && err == nil; unpacedBytes -= scrubStepSizeBytes {
			err = limiter.WaitN(ctx, scrubStepSizeBytes)
		}
		return err
	}
	for sleepFor(ctx, s.mergeDepth); ctx.Err() == nil; sleepFor(ctx, scrubIntervalDepths*s.mergeDepth) {
		err := s.ScrubStores(yield)
		if ctx.Err() != nil {
			return
		} else if s.scrubError.Store(&err); err != nil {
			s.Logger.Error("the background scan cannot read the stored history", "error", err)
			s.metrics.failures.Inc()
		}
	}
}
