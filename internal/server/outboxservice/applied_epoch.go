package outboxservice

import (
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	// maxEpochWait bounds waitForStoredEpoch, so that a blocked disk holds no request.
	maxEpochWait = 2 * time.Second
	// maxAppliedLag is the ledger time by which the machine may follow the store without delaying a request.
	maxAppliedLag = protocol.MaxFinalityLag / 4
)

var errEpochNotApplied = fmt.Errorf("%w: the outbox has not applied the latest checkpoint yet; repeat the request", outbox.ErrUndetermined)

// hasApplied reports whether the machine has the epoch of stored, and nearly its time.
func (s *Service) hasApplied(stored *ledger.Summary) bool {
	applied, network := s.applied.Load(), s.config.Network
	return applied.Configuration.Number >= stored.Configuration.Number &&
		network.GetSlotTime(stored.Checkpoint.Slot).Sub(network.GetSlotTime(applied.Checkpoint.Slot)) <= maxAppliedLag
}

// waitForStoredEpoch returns nil once hasApplied holds for the store's head, and otherwise the refusal of new attempts. The API reports
// a commit before the machine applies it, and a request that follows a reported change of keys or jump of time must be checked against that.
func (s *Service) waitForStoredEpoch(ctx context.Context) error {
	stored := s.config.Store.GetHead().Summary
	if s.hasApplied(stored) {
		return nil
	}
	timer := time.NewTimer(maxEpochWait)
	defer timer.Stop()
	for {
		var commitSignal outbox.Signal
		s.runStep(func() { commitSignal = s.commitSignal })
		if s.hasApplied(stored) {
			return nil
		}
		if s.waitForSignal(ctx, commitSignal, timer.C) != nil {
			return errEpochNotApplied
		}
	}
}
