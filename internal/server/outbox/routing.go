package outbox

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

type arrivedBlock struct {
	block       *protocol.Block
	arrivalTime time.Time
}

// runRouter feeds the router and sends its messages. It never takes the mutex or waits for a disk,
// so neither can make it miss a departure deadline.
func (s *Service) runRouter() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	handleBlock := func(arrived arrivedBlock) { s.router.HandleBlock(arrived.arrivalTime, arrived.block) }
	for {
		select {
		case <-s.stopped:
			return nil
		case <-timer.C:
		case arrived := <-s.routerBlocks:
			handleBlock(arrived)
		case diffs := <-s.routerCommits:
			s.router.HandleCommit(s.config.GetTime(), diffs)
			s.metrics.routerStatistics.Store(new(s.router.GetStatistics()))
		case items := <-s.routerWork:
			for _, item := range items {
				s.routeItem(item)
			}
		}
		// A block that waits in the queue must not count as overdue.
		for range len(s.routerBlocks) {
			handleBlock(<-s.routerBlocks)
		}
		envelopes := s.router.Advance(s.config.GetTime())
		for _, envelope := range envelopes {
			s.config.Send(envelope)
		}
		s.queueingDelay.Store(int64(s.router.GetQueueingDelay()))
		s.syncSchedule.setSendDeadline(s.router.GetSendDeadline())
		if len(envelopes) > 0 {
			s.metrics.routerStatistics.Store(new(s.router.GetStatistics()))
		}
		if deadline := s.router.GetDeadline(); !deadline.IsZero() {
			timer.Reset(deadline.Sub(s.config.GetTime()))
		}
	}
}

func (s *Service) sendToRouter(items []logItem) {
	if len(items) > 0 {
		select {
		case <-s.stopped:
		case s.routerWork <- items:
		}
	}
}

func (s *Service) routeItem(item logItem) {
	switch {
	case item.batch != nil:
		s.router.AddBatch(item.batch)
	case s.config.PaymentSigner == nil: // A restored operation waits for its earlier copy or for its expiry.
	case item.sequence != nil:
		s.router.AddSequence(item.sequence)
	default:
		s.router.AddOperation(item.operation)
	}
}
