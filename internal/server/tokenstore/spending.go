package tokenstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Payment is what one operation takes from the member. The zero value takes nothing.
type Payment struct {
	Amount   uint64
	Currency protocol.CurrencyCode
	// Operation is shown to approvers and stored, so its memo must be sealed.
	Operation *protocol.Operation
	// EncodeContent returns bytes that are equal for a request and its repeats, and for nothing else.
	EncodeContent func(*protocol.Operation) []byte
	// IsSamePayment, unless nil, reports whether two operations differ only in the header of the message that carried them.
	IsSamePayment func(left, right *protocol.Operation) bool
	// Offer is set for a counter leg whose exchange must state the token's credential, so that the ledger shows its use.
	Offer Offer

	isCharged bool
	// statedApprover is the hash of the result of SelectApprover, or zero. It is nil without that call.
	statedApprover *protocol.Hash
}

// Spending applies the limits of a token to one request.
//
// Only the outbox can tell a new attempt from a repeat, and it cannot wait for a disk while it decides.
// So BeginSpending durably holds the sum of all payments, AuthorizePayments charges the new ones in
// memory, and ReleaseHolds returns the rest. A crash in between leaves the whole sum charged.
type Spending struct {
	store       *Store
	token       *Token
	payments    []Payment
	approvalIDs map[int]protocol.Hash // By index in payments, for those above the threshold.
	usages      map[protocol.CurrencyCode]*usage
	nodeCount   uint64
}

// BeginSpending starts a request of token. Unless it fails, ReleaseHolds must follow.
func (s *Store) BeginSpending(token *Token, payments []Payment) (*Spending, error) {
	spending, sums := s.newSpending(token, payments)
	spending.addHolds(sums)
	if err := s.usageFile.syncChanges(); err != nil {
		spending.removeHolds()
		return nil, err
	}
	return spending, nil
}

// CheckPayment returns the error that AuthorizePayments would now return for payment, and durably requests its approval if
// it needs one. It charges nothing. isCharged has the effect of MarkCharged.
func (s *Store) CheckPayment(token *Token, payment Payment, isCharged bool) error {
	payment.isCharged = isCharged
	spending, _ := s.newSpending(token, []Payment{payment})
	s.mutex.Lock()
	s.deleteExpiredApprovalsLocked()
	spending.usages[payment.Currency] = s.findUsageLocked(token, payment.Currency)
	_, err := spending.checkPaymentsLocked([]int{0})
	s.mutex.Unlock()
	if errors.Is(err, ErrApprovalRequired) {
		return cmp.Or(s.syncFiles(), err)
	}
	return err
}

// newSpending returns a Spending without holds, and the sums of the payments that it can permit.
func (s *Store) newSpending(token *Token, payments []Payment) (*Spending, map[protocol.CurrencyCode]uint64) {
	s.ConfirmTime()
	spending := &Spending{s, token, payments, map[int]protocol.Hash{}, map[protocol.CurrencyCode]*usage{}, s.countShares(token)}
	sums := map[protocol.CurrencyCode]uint64{}
	for index, payment := range payments {
		bounds := token.findLimit(payment.Currency)
		if bounds == nil || payment.Amount > bounds.PerPayment {
			continue
		}
		sums[payment.Currency] = addSaturating(sums[payment.Currency], payment.Amount)
		if payment.Amount > bounds.ApprovalThreshold {
			spending.approvalIDs[index] = s.findApprovalID(token, payment)
		}
	}
	if len(spending.approvalIDs) > 0 {
		s.evictApprovalsWithOutcome(map[protocol.Hash]int{token.Hash: len(spending.approvalIDs)})
	}
	return spending, sums
}

func (p *Spending) addHolds(sums map[protocol.CurrencyCode]uint64) {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for currency, sum := range sums {
		found := p.store.findUsageLocked(p.token, currency)
		if found != nil {
			p.usages[currency], found.holds[p] = found, sum
			p.store.usageFile.version.Add(1)
		}
	}
	if len(p.approvalIDs) > 0 {
		p.store.deleteExpiredApprovalsLocked()
	}
	for _, id := range p.approvalIDs {
		if approval := p.store.approvals[id]; approval.Decision == Approved && !approval.IsUsed {
			p.store.approvalHolds[p] = append(p.store.approvalHolds[p], id)
			p.store.usageFile.version.Add(1)
		}
	}
}

// MarkCharged notes that the token was charged for the payment at index before. It still needs its approval.
func (p *Spending) MarkCharged(index int) { p.payments[index].isCharged = true }

// ListDeclines returns the ErrApprovalDeclined of each declined payment, by its index.
func (p *Spending) ListDeclines() map[int]error {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	declines := map[int]error{}
	for index, id := range p.approvalIDs {
		if approval := p.store.approvals[id]; approval.Decision == Declined {
			declines[index] = newDeclinedError(approval)
		}
	}
	return declines
}

// AuthorizePayments charges all of the payments at indexes, or none. It does not wait for a disk.
func (p *Spending) AuthorizePayments(indexes ...int) error {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	sums, err := p.checkPaymentsLocked(indexes)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if approvalID, needsApproval := p.approvalIDs[index]; needsApproval {
			p.store.markApprovalUsedLocked(approvalID)
		}
		if charged := p.usages[p.payments[index].Currency]; charged != nil {
			charged.recordOffer(p.payments[index])
		}
	}
	for currency, charged := range p.usages {
		charged.spent += sums[currency]
		charged.holds[p] -= sums[currency]
	}
	return nil
}

// checkPaymentsLocked returns the sums of the uncharged payments at indexes, if the limits and the approvals permit all.
func (p *Spending) checkPaymentsLocked(indexes []int) (_ map[protocol.CurrencyCode]uint64, err error) {
	sums := map[protocol.CurrencyCode]uint64{}
	for _, index := range indexes {
		payment := p.payments[index]
		if payment.isCharged {
			continue
		}
		sums[payment.Currency] = addSaturating(sums[payment.Currency], payment.Amount)
		if err := p.checkLimits(payment, sums[payment.Currency]); err != nil {
			return nil, err
		}
	}
	for _, index := range indexes {
		if approvalID, needsApproval := p.approvalIDs[index]; needsApproval {
			err = cmp.Or(err, p.store.requestApprovalLocked(p.token, approvalID, p.payments[index]))
		}
	}
	return sums, err
}

// checkLimits checks payment, with which the uncharged payments in its currency total sum.
func (p *Spending) checkLimits(payment Payment, sum uint64) error {
	name, bounds, current := p.token.GetName(), p.token.findLimit(payment.Currency), p.usages[payment.Currency]
	switch {
	case payment.Amount == 0:
	case bounds == nil:
		return fmt.Errorf("%w: the limits of token %q do not list the currency %s", ErrLimitExceeded, name, payment.Currency)
	case payment.Amount > bounds.PerPayment:
		return fmt.Errorf("%w: the amount is %s, and token %q can pay at most %s at once",
			ErrLimitExceeded, bounds.formatMoney(payment.Amount), name, bounds.formatMoney(bounds.PerPayment))
	case current != nil && addSaturating(current.spent, sum) > bounds.Daily/p.nodeCount:
		share := bounds.Daily / p.nodeCount
		return fmt.Errorf("%w: the amount is %s, and token %q has %s left today of this node's %s; its daily limit is %s", ErrLimitExceeded,
			bounds.formatMoney(sum), name, bounds.formatMoney(share-min(share, current.spent)), bounds.formatMoney(share), bounds.formatMoney(bounds.Daily))
	}
	return nil
}

// ReleaseHolds durably returns what was held and not charged, and stores the offers and the requested and the used approvals.
func (p *Spending) ReleaseHolds() (err error) {
	if len(p.approvalIDs) > 0 {
		err = p.store.syncFiles() // The use of an approval is durable before its hold ends.
	}
	if hasRemainder := p.removeHolds(); hasRemainder && err == nil {
		err = p.store.usageFile.syncChanges()
	}
	return err
}

func (p *Spending) removeHolds() (hasRemainder bool) {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	_, hasRemainder = p.store.approvalHolds[p]
	delete(p.store.approvalHolds, p)
	for _, held := range p.usages {
		hasRemainder = hasRemainder || held.holds[p] > 0 || p.payments[0].Offer != (Offer{}) // An offer is the only payment of its request.
		delete(held.holds, p)
	}
	if hasRemainder {
		p.store.usageFile.version.Add(1)
	}
	return hasRemainder
}
