package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

// The node compares each row by itself. Only the plan has the whole file, so it decides which of the equal payments
// are separate ones, and exempts those in the row's DuplicateCheck. See journal/bugs/file-with-new-ids-pays-twice.md.

// maxSearchCount bounds the searches for one row. Each exemption can reveal a payment of another kind: one
// without an origin, one with a derived ID, one of the same MsgId, and one with a stated ID.
const maxSearchCount = 5

// computeStatedOrigin returns the DuplicateCheck.Origin of the rows of f that state their ID.
func (f *File) computeStatedOrigin() (_ string, err error) {
	if !f.hasFingerprints() || len(f.derivedIndexes) == len(f.Payments) || f.isAtRelease040() {
		return "", nil
	}
	formatDigest := func(fields ...string) string {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(fields, "\n"))))
	}
	var referenceDigest, idsDigest string
	if f.hasReference() {
		referenceDigest = formatDigest(getIDScope(f.network), f.network.Member, foldReference(f.options.Reference))
	} else if len(f.Payments) > 1 {
		referenceDigest, err = f.computeContentDigest()
	}
	if f.hasReference() || len(f.Payments) > 1 || f.Message != nil { // A MsgId identifies a message as a reference does a file.
		idsDigest = formatDigest(f.listStatedIDs()...)
	}
	return operationbuilder.StatedOriginPrefix + referenceDigest + ":" + idsDigest, err
}

// computeContentDigest covers what makes the rows of f equal to others, in any order. An export has that digest too, so one
// payment shows that it repeats f, even if the node has refused the other rows, which then have no entry.
func (f *File) computeContentDigest() (string, error) {
	var sum uint64
	err := f.options.runSteps(len(f.Payments), func(first, end int) {
		for index := first; index < end; index++ {
			transfer := &f.Payments[index].Transfer
			content := paymentcontent.Describe([]byte(transfer.CreditAccount), []byte(transfer.Memo))
			digest := sha256.Sum256(content.Digest.AppendTo([]byte(transfer.Creditor + "\n" + transfer.Amount + "\n" + transfer.Currency + "\n")))
			sum += binary.BigEndian.Uint64(digest[:])
		}
	})
	return fmt.Sprintf("%s%016x", operationbuilder.ContentDigestPrefix, sum), err
}

// repeatEvidence accumulates over the searches of one run, so that a file which is paid meanwhile does not pass row by row.
type repeatEvidence struct {
	// payments are the separable payments and unpaid attempts, by the index of the row that equals them.
	payments map[int]client.EqualPayment
	// unsentCount is the number of rows in the first search.
	unsentCount int
}

// addPayments reports whether the evidence, with payments from a search for unsentCount rows, shows a repeated file.
func (e *repeatEvidence) addPayments(payments []client.EqualPayment, unsentCount int) bool {
	if e.payments == nil {
		e.payments, e.unsentCount = map[int]client.EqualPayment{}, unsentCount
	}
	for _, payment := range payments {
		e.payments[payment.Index] = payment
	}
	return repeatsFile(slices.Collect(maps.Values(e.payments)), e.unsentCount)
}

// findRepeatedPayments returns the payments that the rows at indexes would repeat, in the order of the rows.
func (p *Plan) findRepeatedPayments(ctx context.Context, indexes []int) ([]client.EqualPayment, error) {
	var repeated, separable, unpaid []client.EqualPayment
	if payments, err := p.findRepeatedPaymentsAtRelease040(ctx, indexes); len(payments) > 0 || err != nil {
		return payments, err
	}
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
				if hidden := p.findHiddenPayment(&payment, indexesByID); hidden != nil && !hidden.MayBeSeparate {
					repeated = append(repeated, *hidden)
					continue
				} else if hidden != nil {
					separable = append(separable, *hidden)
				}
				indexes = append(indexes, payment.Index)
			case payment.MayBeSeparate:
				separable = append(separable, payment)
				p.exemptPayment(&payment)
			default:
				repeated = append(repeated, payment)
			}
		}
	}
	matches := slices.Concat(separable, unpaid)
	if p.precedeFirstRun(matches) { // That run has judged them among all rows.
		unsentCount = len(p.Results)
	}
	if p.evidence.addPayments(matches, unsentCount) { // The earlier file can have been paid in part.
		repeated = append(repeated, separable...)
	} else {
		overlapping, err := p.findPaymentsOfOverlappingFiles(ctx, separable)
		if err != nil {
			return nil, err
		}
		repeated = append(repeated, overlapping...)
	}
	slices.SortFunc(repeated, func(left, right client.EqualPayment) int { return cmp.Compare(left.Index, right.Index) })
	return repeated, nil
}

// precedeFirstRun reports whether each of payments precedes the file's first entry, and equals a row that has no attempt.
func (p *Plan) precedeFirstRun(payments []client.EqualPayment) bool {
	return len(payments) > 0 && p.history.firstPosition != nil && !slices.ContainsFunc(payments, func(payment client.EqualPayment) bool {
		return payment.Position >= *p.history.firstPosition || p.history.payments[payment.Index].last != nil
	})
}

// isAtRelease040 reports whether the node would store any origin as that of a derived ID, which refuses every equal row for days.
func (f *File) isAtRelease040() bool { return f.network.NodeProtocolVersion < protocol.Version5 }

// findRepeatedPaymentsAtRelease040 compares the rows at indexes that state their ID with other such rows, which that release does
// only for a derived origin. It reports no reference or MsgId, so one equal payment suffices if the file has either.
func (p *Plan) findRepeatedPaymentsAtRelease040(ctx context.Context, indexes []int) ([]client.EqualPayment, error) {
	if !p.file.isAtRelease040() {
		return nil, nil
	}
	stated := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return p.file.Payments[index].ordinal > 0 })
	setOrigins := func(origin string) {
		for _, index := range stated {
			p.requests[index].DuplicateCheck.Origin = origin
		}
	}
	setOrigins(uuid.NewString())
	defer setOrigins("")
	payments, err := p.findEqualPayments(ctx, stated)
	indexesByID := p.history.indexLastAttempts()
	payments = slices.DeleteFunc(payments, func(payment client.EqualPayment) bool {
		_, isOwn := indexesByID[payment.ID]
		return isOwn || !payment.HasOrigin
	})
	if !p.file.hasReference() && p.file.Message == nil && !repeatsFile(payments, len(indexes)) {
		return nil, err
	}
	return payments, err
}

// HeldRowField is the Problem.Field of the 429 for a row that waits for the outcome of an equal one.
const HeldRowField = "duplicate_check"

// findHeldRowProblem returns that 429 in err, or nil.
func findHeldRowProblem(err error) *client.Problem {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Code == client.CodeOverloaded && problem.Field == HeldRowField {
		return problem
	}
	return nil
}

// resetHeldRows reports whether err is that 429, and the rows are to be sent again. The wait for each equal row can outlast
// the attempts of one call. The client of a message repeats it itself.
func (p *Plan) resetHeldRows(err error) bool {
	if findHeldRowProblem(err) == nil || p.file.options.HasOnlyMessageReport {
		return false
	}
	for index := range p.Results {
		if result := &p.Results[index]; result.IsThrottled {
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnsent})
		}
	}
	return true
}

// recheckRefusedRows judges the rows that the node has refused for a payment which became final after the plan's search.
// It reports whether those are separate payments, and can be sent now.
func (p *Plan) recheckRefusedRows(ctx context.Context) bool {
	var refused, indexes []int
	for index := range p.Results {
		result := &p.Results[index]
		if result.isRefusedWith(client.CodeEqualPayment) {
			refused, indexes = append(refused, index), append(indexes, index)
		} else if result.Status == StatusUnsent {
			indexes = append(indexes, index)
		}
	}
	if len(refused) == 0 || p.history.statedOrigin == "" {
		return false
	}
	payments, err := p.findRepeatedPayments(ctx, indexes)
	if err != nil {
		return false
	}
	for _, index := range refused { // The node also refuses the rows that follow an equal one.
		if result := &p.Results[index]; result.Status == StatusRefused { // A row in doubt can be stored at another node.
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnsent})
		}
	}
	for _, payment := range payments {
		if result := &p.Results[payment.Index]; result.Status == StatusUnsent && result.refusalCode == client.CodeEqualPayment {
			result.Status, result.Reason, result.ReasonDetail = StatusRefused, "AM05", p.describeEqualPayment(payment)
		}
	}
	return len(payments) == 0
}

// repeatsFile reports whether payments, which equal some of unsentCount rows, are more than a coincidence: they are
// several, and either equal half of the rows or two of those equal consecutive entries, as two rows of one file do.
func repeatsFile(payments []client.EqualPayment, unsentCount int) bool {
	const severalRows = -1
	rowsByPosition := make(map[uint64]int, len(payments))
	for index := range payments {
		for _, position := range append([]uint64{payments[index].Position}, payments[index].FilePositions...) {
			if row, isListed := rowsByPosition[position]; isListed && row != index {
				rowsByPosition[position] = severalRows
			} else {
				rowsByPosition[position] = index
			}
		}
	}
	hasConsecutive := false
	for position, row := range rowsByPosition {
		nextRow, hasNext := rowsByPosition[position+1]
		hasConsecutive = hasConsecutive || (hasNext && (nextRow != row || row == severalRows))
	}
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
	// The file can have lost the row of a payment that was no obstacle to the first attempt. The node exempts one that may be separate.
	precedesAttempt := !payment.MayBeSeparate && len(earlier) > 0 && hasPassedEntry(earlier[0], payment.Position, payment.Entries)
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

// findHiddenPayment returns a payment that is no row of this file, and that the exemption of the file's row own would let a
// row pass for the first time, or nil. It prefers one with the same reference.
func (p *Plan) findHiddenPayment(own *client.EqualPayment, indexesByID map[string]int) (hidden *client.EqualPayment) {
	attempts := p.history.payments[own.Index].all
	for _, earlier := range own.Earlier {
		if _, isOwn := indexesByID[earlier.ID]; isOwn || (len(attempts) > 0 && hasPassedEntry(attempts[0], earlier.Position, own.Entries)) {
			continue
		}
		if hidden == nil || (hidden.MayBeSeparate && !earlier.MayBeSeparate) {
			hidden = &client.EqualPayment{Index: own.Index, ID: earlier.ID, Time: earlier.Time}
			if offset := slices.IndexFunc(own.Entries, func(entry client.EqualEntry) bool { return entry.PaymentID == earlier.ID }); offset >= 0 {
				*hidden = convertToEqualPayment(own.Index, own.Entries[offset])
			}
			hidden.Position, hidden.MayBeSeparate = earlier.Position, earlier.MayBeSeparate
		}
	}
	return hidden
}

// hasPassedEntry reports whether the unpaid attempt has passed the checks for equal payments after the entry at position. entries are
// the latest that equal its row as now written. The command of release 0.4.0 states no origin, and compares no stated IDs.
func hasPassedEntry(attempt *client.Operation, position uint64, entries []client.EqualEntry) bool {
	if !hasPassedLedgerCheck(attempt) || attempt.Position == nil || *attempt.Position <= position { // The entries of one slot have one time.
		return false
	}
	isBeyondEntries := len(entries) > 0 && *attempt.Position < entries[len(entries)-1].Position
	return isBeyondEntries || slices.ContainsFunc(entries, func(entry client.EqualEntry) bool { return entry.ID == attempt.ID && entry.Origin != "" })
}

// hasPassedLedgerCheck reports whether the outcome of the unpaid attempt follows execution's check for equal payments.
func hasPassedLedgerCheck(attempt *client.Operation) bool {
	return attempt.DecisionPosition != nil || attempt.Reason == "AM04" || attempt.Reason == "AC04"
}

// exemptPayment lets the row pass payment and the older ones. The node still refuses it after a later one.
func (p *Plan) exemptPayment(payment *client.EqualPayment) {
	p.requests[payment.Index].DuplicateCheck.AllowsEqualBefore = payment.Time.Add(time.Millisecond)
}
