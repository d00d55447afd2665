package outboxservice

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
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
	handleBlock := func(arrived arrivedBlock) {
		s.router.HandleBlock(arrived.arrivalTime, arrived.block)
		s.monitor.recordStage(arrived.arrivalTime, stageIncluded, arrived.block.Batches)
	}
	handleCommit := func(diffs []*ledger.Diff) {
		s.router.HandleCommit(s.config.GetTime(), diffs)
		s.delivery.recordCommit(s.config.Network, s.config.Self, diffs)
		s.monitor.recordDecisions(diffs)
	}
	for {
		select {
		case <-s.stopped:
			return nil
		case <-timer.C:
		case arrived := <-s.routerBlocks:
			handleBlock(arrived)
		case diffs := <-s.routerCommits:
			handleCommit(diffs)
		case notice := <-s.quotaNotices:
			s.router.HandleQuotaNotice(s.config.GetTime(), notice)
			s.delivery.recordDelivery()
		case items := <-s.routerItems:
			// items can resend a batch of a queued commit. Before that commit, the router would discard it as a repeat.
			for range len(s.routerCommits) {
				handleCommit(<-s.routerCommits)
			}
			s.router.AddItems(items)
		}
		// A block that waits in the queue must not count as overdue.
		for range len(s.routerBlocks) {
			handleBlock(<-s.routerBlocks)
		}
		for _, envelope := range s.router.Advance(s.config.GetTime()) {
			s.monitor.recordEnvelope(envelope)
			message, hasBatches := envelope.Message.(*submission.BatchMessage)
			if !hasBatches {
				s.config.Send(envelope)
				continue
			}
			s.sendBatches(envelope, message)
			s.delivery.recordSend(s.config.GetTime(), s.config.Self, message.Batches)
			if s.CheckSigner() != nil { // The path to the producers is not at fault.
				s.delivery.recordDelivery()
			}
			offerEvent(s, s.sentBatches, message.Batches)
		}
		if deadline := s.router.GetDeadline(); !deadline.IsZero() {
			timer.Reset(deadline.Sub(s.config.GetTime()))
		}
	}
}
