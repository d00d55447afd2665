package outboxservice

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// runStep gives the machine the inputs of apply, advances it, and starts its effects.
func (s *Service) runStep(apply func()) {
	effects := s.runLockedStep(apply)
	for _, envelope := range effects.Envelopes {
		s.config.Send(envelope)
	}
	closeSignals(effects.Signals)
}

// advanceMachine clears the deadline, so that a timer that fired early by the node's clock is set again.
func (s *Service) advanceMachine() { s.runStep(func() { s.deadline = time.Time{} }) }

// runLockedStep queues the effects whose order matters before it unlocks. None of its sends blocks.
func (s *Service) runLockedStep(apply func()) outbox.Effects {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	apply()
	effects, err := s.machine.Advance()
	if err != nil {
		if s.err == nil {
			s.err = err
			close(s.stopped)
		}
		return effects
	}
	if effects.Write != nil {
		s.writes <- effects.Write
	}
	if len(effects.Items) > 0 {
		appendToQueue(s.routerItems, effects.Items)
	}
	if len(effects.Signals) > minWakeupGroupSize {
		appendToQueue(s.wakeups, effects.Signals)
		effects.Signals = nil
	}
	if deadline := s.machine.GetDeadline(); !deadline.IsZero() && !deadline.Equal(s.deadline) {
		s.deadline = deadline
		s.timer.Reset(deadline.Sub(s.config.GetTime()))
	}
	return effects
}

// runUnlocked implements outbox.Config.RunWrite. The caller holds the mutex.
func (s *Service) runUnlocked(write func() error) error {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	return write()
}

// runWriter makes the machine's writes durable.
func (s *Service) runWriter() error {
	var buffer []byte
	for {
		select {
		case <-s.stopped:
			return nil
		case write := <-s.writes:
			if s.config.BeforeWrite != nil {
				s.config.BeforeWrite()
			}
			var location recordlog.Location
			err := s.logWrites.RunWrite(s.config.Directory, func() (err error) {
				location, err = s.syncWrite(write, &buffer)
				return err
			})
			if err != nil {
				return fmt.Errorf("write the outbox: %w", err)
			}
			s.runStep(func() { s.machine.CompleteWrite(location.Segment) })
		}
	}
}

func (s *Service) syncWrite(write *outbox.Write, buffer *[]byte) (location recordlog.Location, err error) {
	if err := s.writeCharges(); err != nil {
		return location, err
	}
	for record := range write.EncodeRecords(buffer) {
		if location, err = s.log.Append(record); err != nil {
			return location, err
		}
	}
	return location, s.log.Sync()
}

// runResolver gives commits to the machine, and deletes the log segments that they make obsolete.
func (s *Service) runResolver() error {
	for {
		var firstSegment uint32
		select {
		case <-s.stopped:
			return nil
		case batches := <-s.sentBatches:
			s.runStep(func() { s.machine.ShareOperations(batches) })
			continue
		case diffs := <-s.commits:
			forwarded := s.forwarded.TakeBatches()
			s.runStep(func() {
				s.machine.ApplyCommit(diffs, forwarded)
				s.applied.Store(diffs[len(diffs)-1].Summary)
				firstSegment = s.machine.GetFirstSegment()
				close(s.commitSignal)
				s.commitSignal = make(chan struct{})
			})
		}
		if err := s.log.DeleteBefore(recordlog.Location{Segment: firstSegment}); err != nil {
			return fmt.Errorf("truncate the outbox: %w", err)
		}
	}
}
