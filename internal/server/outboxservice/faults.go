package outboxservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

// No method of this file takes the mutex, which a blocked disk can hold.

var (
	errUndelivered  = errors.New("the ledger advances, but nothing that this node sends becomes final: check its path to the producers, also for packets of full size")
	errWriteBlocked = fmt.Errorf("%w: %w", outbox.ErrInterrupted, writemonitor.ErrBlocked)
)

// CheckWrites fails while a write of the outbox is blocked. A failed write stops the service instead.
func (s *Service) CheckWrites() error {
	for _, monitor := range []*writemonitor.Monitor{&s.logWrites, &s.expiries.expiryWrites, &s.expiries.exchangeWrites, &s.expiries.announcementWrites} {
		if err := monitor.GetFault(); errors.Is(err, writemonitor.ErrBlocked) {
			return err
		}
	}
	return nil
}

// CheckDelivery fails while this node's batches do not reach the ledger. It ignores a member that no node can pay for.
func (s *Service) CheckDelivery() error {
	if s.delivery.isFailing(s.config.GetTime()) && outbox.CanMemberPay(s.config.Store.GetHead().Configuration, s.config.Self) {
		return errUndelivered
	}
	return nil
}

// CheckAdmission returns why the node refuses every new payment that another node of its member could make.
func (s *Service) CheckAdmission() error {
	var gapErr error
	if s.config.Store.CheckIDCoverage(s.config.Self) != nil {
		gapErr = outbox.ErrHistoryGap
	}
	return cmp.Or(gapErr, s.config.CheckPaymentKey(s.config.Store.GetHead().Configuration))
}

// LacksRegisteredKey is that of outbox.Settings for the final ledger.
func (s *Service) LacksRegisteredKey() bool {
	return s.config.LacksRegisteredKey(s.config.Store.GetHead().Configuration)
}

// waitForSync is waitForSignal for the signal of an fsync. It does not wait for a blocked one.
func (s *Service) waitForSync(ctx context.Context, synced outbox.Signal) error {
	if synced == nil {
		return nil
	}
	select {
	case <-synced:
	case <-ctx.Done():
	case <-s.stopped:
	case <-s.logWrites.GetBlockedSignal():
		select {
		case <-synced:
		default:
			return errWriteBlocked
		}
	}
	return s.waitForSignal(ctx, synced, nil)
}
