package outboxservice

import (
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// maxEpochWait bounds waitForStoredEpoch, so that a blocked disk holds no request.
const maxEpochWait = 2 * time.Second

var errEpochNotApplied = fmt.Errorf("%w: the outbox has not applied the latest epoch yet; repeat the request", outbox.ErrUndetermined)

// waitForStoredEpoch returns nil once the machine has applied the epoch of the store's head, and otherwise the refusal of new attempts.
// The API reports a commit before the machine applies it, and a request that follows a reported change of keys must be checked against that change.
func (s *Service) waitForStoredEpoch(ctx context.Context) error {
	storedEpoch := s.config.Store.GetHead().Configuration.Number
	if s.appliedEpoch.Load() >= storedEpoch {
		return nil
	}
	timer := time.NewTimer(maxEpochWait)
	defer timer.Stop()
	for {
		var commitSignal outbox.Signal
		s.runStep(func() { commitSignal = s.commitSignal })
		if s.appliedEpoch.Load() >= storedEpoch {
			return nil
		}
		if s.waitForSignal(ctx, commitSignal, timer.C) != nil {
			return errEpochNotApplied
		}
	}
}
