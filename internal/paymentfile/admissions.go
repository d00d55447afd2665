package paymentfile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// An admission can change the member that a BIC or clearing ID names: a branch joins beside its head office, or a member takes over
// the identifier of a removed one. A file must still meet what it paid before. See journal/bugs/admission-changes-paid-message.md.

// listFormerMembers returns the names of the members that bic or clearingID, which now name member, can have named before its admission.
func (d *directory) listFormerMembers(member *client.Member, bic, clearingID string) (names []string) {
	if member.AdmissionPosition == 0 {
		return nil
	}
	for _, former := range d.listFormerCandidates(bic, clearingID) {
		if former.Index < member.Index && !slices.Contains(names, former.Name) {
			names = append(names, former.Name)
		}
	}
	return names
}

// listFormerCandidates returns the members from which an admission can take bic or clearingID: removed ones, and a branch's head office.
func (d *directory) listFormerCandidates(bic, clearingID string) []*client.Member {
	bic = normalizeBIC(bic)
	candidates := slices.Concat(d.removedByBIC[bic], d.removedByClearingID[clearingID])
	if len(bic) > institutionBICLength && protocol.IsBIC(bic) {
		candidates = slices.Concat(candidates, d.byBIC[bic[:institutionBICLength]], d.removedByBIC[bic[:institutionBICLength]])
	}
	return candidates
}

// FormerMemberFinder returns the members that a BIC or clearing ID can have named before an admission.
type FormerMemberFinder func(identifier string) []*client.Member

// NewFormerMemberFinder indexes members.
func NewFormerMemberFinder(members []client.Member) FormerMemberFinder {
	d := newDirectory(&client.Network{Members: members})
	return func(identifier string) []*client.Member { return d.listFormerCandidates(identifier, identifier) }
}

// precedesAdmission reports whether an entry at position, or one without a position yet, can precede the admission of the member with name.
func (f *File) precedesAdmission(position *uint64, name string) bool {
	return position == nil || slices.ContainsFunc(f.network.Members, func(member client.Member) bool {
		return member.Name == name && *position < member.AdmissionPosition
	})
}

// restoreFormerCreditors gives each payment the creditor that its identifier named when it was sent, unless this run retries it.
func (p *Plan) restoreFormerCreditors() {
	for index := range p.file.Payments {
		payment, last := &p.file.Payments[index], p.history.payments[index].last
		isRetried := isUnpaid(last) && p.file.options.RetriesRejected
		if last != nil && !isRetried && slices.Contains(payment.formerCreditors, last.Creditor) && p.file.precedesAdmission(last.Position, payment.Transfer.Creditor) {
			payment.Transfer.Creditor = last.Creditor
		}
	}
}

// findPaymentsToFormerCreditors is findEqualPayments for the creditors that the rows at indexes named before an admission.
func (p *Plan) findPaymentsToFormerCreditors(ctx context.Context, indexes []int) (payments []client.EqualPayment, _ error) {
	var requests []client.TransferRequest
	var rowIndexes []int
	for _, index := range indexes {
		for _, name := range p.file.Payments[index].formerCreditors {
			request := p.requests[index]
			request.Creditor = name
			requests, rowIndexes = append(requests, request), append(rowIndexes, index)
		}
	}
	if len(requests) == 0 {
		return nil, nil
	}
	found, err := p.node.FindEqualPayments(ctx, requests)
	for _, payment := range found {
		if payment.Index = rowIndexes[payment.Index]; p.file.precedesAdmission(&payment.Position, p.requests[payment.Index].Creditor) {
			payments = append(payments, payment)
		}
	}
	return payments, err
}

// checkFormerDebtors adds a defect for each unsent transfer whose stated ID a removed member with this one's identifier has paid.
func (p *Plan) checkFormerDebtors(ctx context.Context) error {
	for _, debtor := range p.file.formerDebtors {
		isPaid := make([]bool, len(p.Results))
		err := runConcurrently(ctx, lookupConcurrency, len(p.Results), func(ctx context.Context, index int) (err error) {
			if p.Results[index].Status == StatusUnsent && p.file.getKind() == protocol.KindTransfer {
				isPaid[index], err = mayHavePaid(ctx, p.node, debtor, p.file.Payments[index].Transfer.ID)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("the search for the payments of %s failed: %w", debtor, err)
		}
		for index := range isPaid {
			if isPaid[index] {
				p.addDefect(index, iso20022.NewError("AM05", "the removed member %s, whose identifier this one has, has sent its ID %s; delete it from the file if that paid",
					debtor, p.file.Payments[index].Transfer.ID))
			}
		}
	}
	return nil
}

// listFormerDebtors returns the names of the removed members whose BIC or clearing ID the member with name has taken over.
func (d *directory) listFormerDebtors(name string) (names []string) {
	for _, self := range d.byName[name] {
		names = slices.DeleteFunc(d.listFormerMembers(self, self.BIC, self.ClearingID), func(former string) bool {
			return d.byName[former][0].State != string(protocol.MemberRemoved)
		})
	}
	return names
}

// mayHavePaid reports whether the node has an entry of debtor, for id or a retry of it, that is not known to be unpaid. id may be empty.
func mayHavePaid(ctx context.Context, node Node, debtor, id string) (bool, error) {
	for id != "" {
		attempt, err := node.GetTransfer(ctx, debtor, id, client.Options{OmitMemos: true})
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && (client.IsAbsent(err) || problem.Code == client.CodeHistoryPruned) {
			return problem.Position != nil, nil
		} else if err != nil || !isUnpaid(&attempt) {
			return err == nil, err
		}
		id = attempt.RetryID
	}
	return false, nil
}
