package duplicatecheck

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// ErrFalseTotal is wrapped by the refusal of a return that omits an earlier one from its total.
var ErrFalseTotal = errors.New("the total of the earlier returns is false")

// CheckReturn is CheckTransfer for a return. One without a RtrId equals every other return of its original. One with a
// stated ID equals only a return of the same amount without a RtrId. Returns have no age limit.
func (c *Check) CheckReturn(operation *protocol.Operation, allowsEqual bool) (*Payment, error) {
	link, err := operation.DecodeLink()
	if err != nil {
		return nil, err
	}
	fingerprint := protocol.Fingerprint{Digest: protocol.GetReturnDigest(link.Position), AllowsEqual: allowsEqual}
	isDerived, isVersion4 := iso20022.LacksReturnID(string(operation.Memo)), c.head.Configuration.IsVersion4()
	if isDerived && !isVersion4 {
		return nil, errNeedsVersion4
	} else if isDerived {
		fingerprint.Origin = hashOrigin(operation.ID.String())
	}
	var payment *Payment
	total, err := c.SumReturns(link.Creditor, link.Position)
	if err == nil && total > 0 && !allowsEqual {
		payment, err = c.findEqualReturn(operation, link.Position, isDerived, total)
	}
	if isVersion4 {
		if payment == nil && err == nil {
			fingerprint.CheckedSlot = c.head.Checkpoint.Slot
			operation.SetReturnedTotal(total) // The ledger can evict its own total before the return executes.
		}
		operation.SetFingerprint(fingerprint)
	}
	return payment, err
}

// SumReturns returns the sum of the returns of the transfer to creditor at position, of which the member is a party.
func (c *Check) SumReturns(creditor protocol.MemberIndex, position uint64) (uint64, error) {
	if c.head.Records.HasReturnedAmount(creditor, position) {
		return c.head.Records.GetReturnedAmount(creditor, position), nil
	} else if c.hasGapAfter(position) {
		return 0, ErrHistoryGap
	}
	return c.sumHeldReturns(position)
}

func (c *Check) sumHeldReturns(position uint64) (total uint64, _ error) {
	for entry, err := range c.iterateReturns(returnKeyPrefix, position) {
		if err != nil {
			return 0, err
		}
		if entry.Outcome == protocol.OutcomeApplied {
			total += entry.Operation.Amount
		}
	}
	return total, nil
}

func (c *Check) findEqualReturn(operation *protocol.Operation, position uint64, isDerived bool, total uint64) (*Payment, error) {
	keyPrefix := derivedReturnKeyPrefix
	if isDerived {
		keyPrefix = returnKeyPrefix
	}
	for entry, err := range c.iterateReturns(keyPrefix, position) {
		if err != nil {
			return nil, err
		}
		earlier := entry.Operation.GetAttempt()
		if !isDerived && !lacksReturnID(earlier, c.OpenISOMemo(earlier)) {
			continue
		}
		payment, err := c.followRetries(entry)
		if err != nil {
			return nil, err
		} else if payment != nil && isReturnOf(payment.Operation, position) && (isDerived || payment.Operation.Amount == operation.Amount) {
			_, payment.HasOrigin = earlier.GetFingerprint()
			return payment, nil
		}
	}
	if !c.hasGapAfter(position) {
		return nil, nil
	}
	heldTotal, err := c.sumHeldReturns(position)
	if err == nil && heldTotal < total {
		err = ErrHistoryGap
	}
	return nil, err
}

func (c *Check) hasGapAfter(position uint64) bool {
	return slices.ContainsFunc(c.gaps, func(gap statestore.Gap) bool { return gap.EndPosition > position })
}

// iterateReturns yields returns of the transfer at position, latest first. They include all that have keyPrefix.
func (c *Check) iterateReturns(keyPrefix string, position uint64) iter.Seq2[ledger.Entry, error] {
	return func(yield func(ledger.Entry, error) bool) {
		for entry, err := range c.store.IterateCandidates(c.head, encodeReturnKey(keyPrefix, position)) {
			if (err != nil || isReturnOf(entry.Operation.GetAttempt(), position)) && !yield(entry, err) {
				return
			}
		}
	}
}

func isReturnOf(operation *protocol.Operation, position uint64) bool {
	if operation.Kind != protocol.KindReturn {
		return false
	}
	link, err := operation.DecodeLink()
	return err == nil && link.Position == position
}

// CheckStatedTotal fails if a client's return operation states less than the sum of the returns of its original through the slot
// that it names. Execution rejects it if a later return exists. The member must be the original's creditor.
func (c *Check) CheckStatedTotal(operation *protocol.Operation) error {
	link, err := operation.DecodeLink()
	fingerprint, hasFingerprint := operation.GetFingerprint()
	statedTotal, isStated := operation.GetReturnedTotal()
	if err != nil || !hasFingerprint || !isStated { // Execution does not rely on the total.
		return nil
	} else if fingerprint.CheckedSlot > c.head.Checkpoint.Slot {
		return fmt.Errorf("%w until it has slot %d, through which the return states its total", ErrUnavailable, fingerprint.CheckedSlot)
	}
	total, err := c.SumReturns(link.Creditor, link.Position)
	if err != nil || total <= statedTotal {
		return err
	}
	for entry, err := range c.iterateReturns(returnKeyPrefix, link.Position) {
		if err != nil {
			return err
		} else if entry.Outcome == protocol.OutcomeApplied && entry.Slot > fingerprint.CheckedSlot {
			total -= entry.Operation.Amount
		}
	}
	if total <= statedTotal {
		return nil
	} else if c.hasGapAfter(link.Position) {
		return ErrHistoryGap
	}
	return fmt.Errorf("%w: return %s states %d minor units, expected %d", ErrFalseTotal, operation.ID, statedTotal, total)
}
