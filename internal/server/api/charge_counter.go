package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// Every recountInterval, a chargeCounter reads the new entries, so that a request finds few uncounted ones.
	recountInterval = time.Second
	// recountSyncInterval bounds the age of the entries that a restarted node reads again.
	recountSyncInterval = time.Minute
	recountPageSize     = 1000
	limitPeriod         = 24 * time.Hour
)

// chargeCounter passes the member's final entries with credentials to the token store, which refunds and recounts its daily sums.
// It reads nothing unless a valid token has a daily limit.
type chargeCounter struct {
	*Config
	mutex sync.Mutex
	// hasCountedPending is set once the sums include the payments that were pending at the node's start.
	hasCountedPending bool
}

// countUntilCanceled calls countCharges periodically. A request repeats a failed call, and reports its error.
func (c *chargeCounter) countUntilCanceled(ctx context.Context) {
	countTicks, syncTicks := time.Tick(recountInterval), time.Tick(recountSyncInterval)
	for syncedPosition := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-countTicks:
			_ = c.countCharges(ctx)
		case <-syncTicks:
			if position, isFound := c.Tokens.FindUncountedPosition(); isFound && position != syncedPosition && c.Tokens.SyncUsage() == nil {
				syncedPosition = position
			}
		}
	}
}

// countCharges returns nil once the daily sums include every final entry that the node holds.
func (c *chargeCounter) countCharges(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isCurrent := c.Tokens.IsCurrent()
	c.Tokens.ConfirmTime()
	if isCurrent {
		dayStart := c.Network.GetSlotTime(c.Store.GetHead().Checkpoint.Slot).Truncate(limitPeriod)
		c.Tokens.ResolveOverwrite(func() bool { return c.Submissions.HasLostOffersSince(dayStart) })
	}
	position, isFound := c.Tokens.FindUncountedPosition()
	if !isFound {
		return nil
	}
	pending, err := c.listPendingCharges()
	if err != nil {
		return err
	}
	head := c.Store.GetHead()
	for position < head.Checkpoint.LedgerSize && ctx.Err() == nil {
		entries, endPosition, err := c.readEntries(position, head)
		if statestore.IsPruned(err) {
			return nil // confirmToken decides whether a token may pay until the backfill ends.
		} else if err != nil {
			return err
		}
		var charges []tokenstore.Charge
		for _, entry := range entries {
			delete(pending, entry.Operation.GetKey())
			charge, err := c.describeEntryCharge(entry)
			if err != nil {
				return err
			}
			if charge.Credential != nil {
				charges = append(charges, charge)
			}
		}
		c.Tokens.ApplyCharges(charges, position, endPosition)
		position = endPosition
	}
	if isCurrent {
		c.Tokens.CompleteCount(head.Checkpoint.LedgerSize, c.Network.GetSlotTimeMs(head.Checkpoint.Slot))
	}
	if ctx.Err() == nil && !c.hasCountedPending {
		c.Tokens.IncludePendingCharges(slices.Collect(maps.Values(pending)))
		c.hasCountedPending = true
	}
	return ctx.Err()
}

// readEntries returns the member's entries from position up to endPosition, exclusive, without those that cannot hold a charge of
// the current day.
func (c *chargeCounter) readEntries(position uint64, head statestore.Head) (_ []ledger.Entry, endPosition uint64, _ error) {
	dayStartSlot := c.Network.GetSlotAt(c.Network.GetSlotTime(head.Checkpoint.Slot).Truncate(limitPeriod))
	coveredEnd, err := c.Store.FindCoveredEnd(c.Self, position)
	if gap, isGap := errors.AsType[*statestore.PrunedError](err); isGap &&
		(gap.FirstSlot < dayStartSlot || (c.Node.GetBackfillStatus().IsStalled && c.Tokens.PrepareToSkipGap())) {
		return nil, gap.FirstPosition, nil
	} else if err != nil {
		return nil, 0, err
	}
	entries, err := c.Store.ReadMemberEntryPrefix(position, recountPageSize)
	endPosition = min(coveredEnd, head.Checkpoint.LedgerSize)
	if len(entries) == recountPageSize || statestore.IsPrefixCut(entries) {
		last := entries[len(entries)-1]
		endPosition = min(endPosition, last.Position+1)
		if last.Slot < dayStartSlot {
			dayStartPosition, err := c.Store.FindFirstPosition(dayStartSlot)
			return nil, max(endPosition, dayStartPosition), err
		}
	}
	return slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return entry.Position >= endPosition }), endPosition, err
}

// listPendingCharges returns the charges of the operations in the outbox and of the signed counter legs that can still pay, unless c has counted them.
func (c *chargeCounter) listPendingCharges() (map[protocol.OperationKey]tokenstore.Charge, error) {
	if c.hasCountedPending {
		return nil, nil
	}
	payments, finalTimeMs := c.Submissions.ListPendingOperations(), c.Network.GetSlotTimeMs(c.Store.GetHead().Checkpoint.Slot)
	for cursor := []byte{}; cursor != nil; {
		exchanges, nextCursor, err := c.Submissions.ReadSignedExchanges(cursor, recountPageSize)
		if err != nil {
			return nil, err
		}
		cursor = nextCursor
		for _, exchange := range exchanges {
			if exchange.ExpiresAtMs < finalTimeMs { // They are in descending order of expiry.
				cursor = nil
				break
			}
			payments = append(payments, &exchange)
		}
	}
	pending, finalSlot := map[protocol.OperationKey]tokenstore.Charge{}, c.Store.GetHead().Checkpoint.Slot
	for _, payment := range payments {
		_, isConsumed, err := c.Store.FindConsumption(payment.GetKey())
		if err != nil {
			return nil, err
		}
		charge, err := c.findCharge(payment, finalSlot)
		if err != nil {
			return nil, err
		}
		if !isConsumed && charge.Credential != nil {
			pending[payment.GetKey()] = charge
		}
	}
	return pending, nil
}

// describeCharge returns what payment takes from the member, with the credential of the token that requested it, if any.
func (c *chargeCounter) describeCharge(payment *protocol.Operation) tokenstore.Charge {
	if isOwnPayment(c.Self, payment) {
		return tokenstore.Charge{Credential: protocol.GetRequesterCredential(payment.GetCredential()), Amount: payment.Amount, Currency: payment.Currency}
	}
	if payment.Kind == protocol.KindExchange && payment.Creditor == c.Self {
		leg, _ := protocol.DecodeCounterLeg(payment.Payload) // This node has signed the leg, or the ledger has applied it.
		return tokenstore.Charge{
			Credential: protocol.GetRequesterCredential(payment.Extensions.GetValue(protocol.ExtensionCounterCredential)),
			Amount:     leg.Amount, Currency: leg.Currency, Offer: tokenstore.NewOffer(payment),
		}
	}
	return tokenstore.Charge{}
}

// describeEntryCharge returns no credential unless entry pays or releases a charge. A rejected exchange of another member
// releases nothing, because that member can put any credential in it.
func (c *chargeCounter) describeEntryCharge(entry ledger.Entry) (tokenstore.Charge, error) {
	payment, slot, event := entry.Operation, entry.Slot, tokenstore.ChargePaid
	switch isRelease := payment.Kind == protocol.KindRefusal || payment.Kind == protocol.KindTimeout; {
	case entry.Outcome.IsRejection() && payment.Member != c.Self:
		return tokenstore.Charge{}, nil
	case entry.Outcome.IsRejection():
		event = tokenstore.ChargeUnpaid
		if attempt := payment.DecodeCancelledAttempt(); attempt != nil {
			payment = attempt
		}
	case isRelease && payment.Creditor == c.Self:
		link, _ := payment.DecodeLink() // Execution decoded it.
		reserved, err := c.Store.ReadOwnEntry(link.Position)
		if statestore.IsPruned(err) {
			return tokenstore.Charge{}, nil
		} else if err != nil {
			return tokenstore.Charge{}, err
		}
		payment, slot, event = reserved.Operation, reserved.Slot, tokenstore.ChargeReleased
	}
	charge, err := c.findCharge(payment, slot)
	charge.Event, charge.Position = event, entry.Position
	return charge, err
}
