package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// The node compares each row by itself. Only the plan has the whole file, so it decides which of the equal payments
// are separate ones, and exempts those in the row's DuplicateCheck. See journal/bugs/file-with-new-ids-pays-twice.md.

// maxSearchCount bounds the searches for one row. Each exemption can reveal a payment of another kind: one
// without an origin, one with a derived ID, one of the same MsgId, and one with a stated ID.
const maxSearchCount = 5

// computeStatedOrigin returns the DuplicateCheck.Origin of the rows of f that state their ID.
func (f *File) computeStatedOrigin() string {
	if !f.hasFingerprints() || len(f.derivedIndexes) == len(f.Payments) {
		return ""
	}
	formatDigest := func(fields ...string) string {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(fields, "\n"))))
	}
	var referenceDigest, idsDigest string
	if f.hasReference() {
		referenceDigest = formatDigest(getIDScope(f.network), f.network.Member, foldReference(f.options.Reference))
	}
	if f.hasReference() || len(f.Payments) > 1 {
		idsDigest = formatDigest(f.listStatedIDs()...)
	}
	return operationbuilder.StatedOriginPrefix + referenceDigest + ":" + idsDigest
}

// findRepeatedPayments returns the payments that the rows at indexes would repeat, in the order of the rows.
func (p *Plan) findRepeatedPayments(ctx context.Context, indexes []int) ([]client.EqualPayment, error) {
	var repeated, separable, unpaid []client.EqualPayment
	var indexesByID map[string]int
	unsentCount := len(indexes)
	for searchCount := 1; len(indexes) > 0; searchCount++ {
		payments, err := p.findEqualPayments(ctx, indexes)
		if err != nil {
			return nil, err
		} else if len(payments) > 0 && indexesByID == nil {
			indexesByID = p.history.indexLastAttempts()
		}
		indexes = nil
		for _, payment := range payments {
			switch _, isOwn := indexesByID[payment.ID]; {
			case isUnpaidStatus(payment.Status) && isOwn:
			case isUnpaidStatus(payment.Status):
				unpaid = append(unpaid, payment)
			case searchCount < maxSearchCount && p.exemptOwnRow(&payment, indexesByID):
				indexes = append(indexes, payment.Index)
			case payment.MayBeSeparate:
				separable = append(separable, payment)
				p.exemptPayment(&payment)
			default:
				repeated = append(repeated, payment)
			}
		}
	}
	if repeatsFile(slices.Concat(separable, unpaid), unsentCount) { // The earlier file can have been paid in part.
		repeated = append(repeated, separable...)
	}
	slices.SortFunc(repeated, func(left, right client.EqualPayment) int { return cmp.Compare(left.Index, right.Index) })
	return repeated, nil
}

// repeatsFile reports whether payments, which equal some of unsentCount rows, are more than a coincidence: they are
// several, and either equal half of the rows or include two consecutive entries, as two rows of one file are.
func repeatsFile(payments []client.EqualPayment, unsentCount int) bool {
	positions := make(map[uint64]bool, len(payments))
	for index := range payments {
		positions[payments[index].Position] = true
	}
	hasConsecutive := slices.ContainsFunc(payments, func(payment client.EqualPayment) bool { return positions[payment.Position+1] })
	return len(payments) > 1 && (2*len(payments) >= unsentCount || hasConsecutive)
}

// indexLastAttempts maps the ID of each payment's last attempt to the index of that payment.
func (h *history) indexLastAttempts() map[string]int {
	indexesByID := map[string]int{}
	for index := range h.payments {
		if last := h.payments[index].last; last != nil {
			indexesByID[last.ID] = index
		}
	}
	return indexesByID
}

// exemptOwnRow exempts payment if it is another row of this file, and reports whether it did. Such a row has another
// origin if an earlier release sent it, or if the file had other stated IDs then.
func (p *Plan) exemptOwnRow(payment *client.EqualPayment, indexesByID map[string]int) bool {
	check, earlier := p.requests[payment.Index].DuplicateCheck, p.history.payments[payment.Index].all
	ownIndex, isOwn := indexesByID[payment.ID]
	// The file can have lost the row of a payment that was no obstacle to the first attempt. A payment that may be separate is
	// left to repeatsFile, since the command of release 0.4.0 sent that attempt without comparing it.
	precedesAttempt := !payment.MayBeSeparate && len(earlier) > 0 && hasPassedLedgerCheck(earlier[0]) && !payment.Time.After(earlier[0].Time)
	switch {
	case payment.HasStatedID && (isOwn || precedesAttempt), isOwn && check.AllowsEqualPayments:
		p.exemptPayment(payment)
	case isOwn && !payment.HasOrigin && p.requests[ownIndex].DuplicateCheck.Origin == check.Origin:
		check.EarlierID = cmp.Or(payment.RetriedID, payment.ID)
	default:
		return false
	}
	return true
}

// hasPassedLedgerCheck reports whether the outcome of the unpaid attempt follows execution's check for equal payments.
func hasPassedLedgerCheck(attempt *client.Operation) bool {
	return attempt.DecisionPosition != nil || attempt.Reason == "AM04" || attempt.Reason == "AC04"
}

// exemptPayment lets the row pass payment and the older ones. The node still refuses it after a later one.
func (p *Plan) exemptPayment(payment *client.EqualPayment) {
	p.requests[payment.Index].DuplicateCheck.AllowsEqualBefore = payment.Time.Add(time.Millisecond)
}
