package outboxservice

import (
	"runtime"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	// minWakeupGroupSize is the number of requests that may become runnable at once without delaying consensus.
	minWakeupGroupSize = 8
	// maxWakeupGroupCount bounds the yields for the queued signals. On a busy core, each lasts a time slice of
	// every computing goroutine, so a fixed group size would limit the rate of responses.
	maxWakeupGroupCount = 8
)

// runWakeups wakes the requests that commits have resolved, in groups, so that votes and blocks do not queue behind
// hundreds of responses. No commit waits for it. See journal/decisions/api/request-wakeups.md.
func (s *Service) runWakeups() error {
	for {
		select {
		case <-s.stopped:
			return nil
		case signals := <-s.wakeups:
			for group := range slices.Chunk(signals, max(minWakeupGroupSize, len(signals)/maxWakeupGroupCount+1)) {
				closeSignals(group)
				runtime.Gosched()
			}
		}
	}
}

func closeSignals(signals []outbox.Signal) {
	for _, signal := range signals {
		close(signal)
	}
}

// appendToQueue never blocks: queue has capacity 1 and holds all its values as one slice. Senders hold Service.mutex.
func appendToQueue[T any](queue chan []T, values []T) {
	select {
	case queued := <-queue:
		values = append(queued, values...)
	default:
	}
	queue <- values
}
