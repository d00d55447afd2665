package history

import "github.com/lindqvist-cooperative/ledger/internal/lab/workload"

// Link is the type of an operation that refers to a transfer.
type Link uint8

// The links. A transfer has LinkNone.
const (
	LinkNone Link = iota
	LinkAcceptance
	LinkRefusal
	LinkTimeout
	LinkReturn
	LinkRecall
	LinkRecallRefusal
)

// LinkTypes has the API's type of each Link.
var LinkTypes = []string{"transfer", "acceptance", "refusal", "timeout", "return", "recall", "recall_refusal"}

func (l Link) String() string { return LinkTypes[l] }

// IsDecision reports whether l ends a reservation.
func (l Link) IsDecision() bool { return l >= LinkAcceptance && l <= LinkTimeout }

// IsPaid reports whether a says that the transfer has reached its creditor.
func (a Response) IsPaid() bool {
	if a.Link == LinkAcceptance {
		return a.Outcome == OutcomeApplied || a.Outcome == OutcomeReserved
	}
	return a.Link == LinkNone && a.Outcome == OutcomeApplied
}

// isSentIn reports whether a client or the ledger can create l for a transfer with followUp.
func (l Link) isSentIn(followUp workload.FollowUp) bool {
	switch l {
	case LinkAcceptance:
		return followUp != workload.FollowUpRefuse && followUp != workload.FollowUpTimeout
	case LinkRefusal:
		return followUp == workload.FollowUpRefuse
	case LinkReturn:
		return followUp == workload.FollowUpReturn
	case LinkRecall, LinkRecallRefusal:
		return followUp == workload.FollowUpRecall
	default:
		return true
	}
}

// describeContent returns the fields that an operation of type l shows for transfer. A decision has no debit account.
func (l Link) describeContent(transfer workload.Content) workload.Content {
	content := workload.Content{Debtor: transfer.Creditor, Creditor: transfer.Debtor, CreditAccount: transfer.DebitAccount, Amount: transfer.Amount}
	switch {
	case l == LinkRecall:
		return transfer
	case l == LinkAcceptance:
		content.Creditor, content.CreditAccount = transfer.Creditor, transfer.CreditAccount
	case !l.IsDecision():
		content.DebitAccount = transfer.CreditAccount
	}
	return content
}

// applyLinked follows the checker's own decision, like moveMoney.
func (r *replay) applyLinked(entry *Entry, event Event) {
	original := &r.consumptions[entry.Number]
	transfer := r.Workload.Requests[original.requestIndex].Content
	expected := entry.Link.describeContent(transfer)
	if entry.Link == LinkReturn {
		expected.Amount = entry.Amount
	}
	if original.Status != StatusCommitted || entry.Content != expected || !entry.Link.isSentIn(workload.GetFollowUp(entry.Number)) {
		r.AddViolation(RuleUnsentTransfer, "position %d holds the %v %+v, which nobody sent for %s", entry.Position, entry.Link, entry.Content, r.Workload.GetID(entry.Number))
		return
	}
	outcome, rule := r.decideLinked(entry, original, transfer.Amount), RuleWrongReturn
	if entry.Link.IsDecision() {
		rule = RuleWrongDecision
	}
	if entry.Outcome != outcome {
		r.AddViolation(rule, "the %v at position %d has outcome %d, expected %d", entry.Link, entry.Position, entry.Outcome, outcome)
	}
	switch {
	case outcome != OutcomeApplied:
	case entry.Link.IsDecision():
		original.Link = entry.Link
		*r.getBalance(entry.Creditor, entry.CreditAccount) += entry.Amount
	case entry.Link == LinkReturn:
		r.returnedAmounts[entry.Number] += entry.Amount
		*r.getBalance(entry.Debtor, entry.DebitAccount) -= entry.Amount
		*r.getBalance(entry.Creditor, entry.CreditAccount) += entry.Amount
	}
	r.checkEvents(transfer, event)
}

func (r *replay) decideLinked(entry *Entry, original *consumption, originalAmount uint64) Outcome {
	switch {
	case entry.Link.IsDecision():
		if original.Outcome != OutcomeReserved || original.Link != LinkNone {
			return OutcomeNotReserved
		}
	case !original.IsPaid():
		return OutcomeOriginalNotProven
	case entry.Link == LinkReturn && entry.Amount > originalAmount-r.returnedAmounts[entry.Number]:
		return OutcomeReturnExceedsOriginal
	case entry.Link == LinkReturn && entry.Amount > *r.getBalance(entry.Debtor, entry.DebitAccount):
		return OutcomeInsufficientFunds
	}
	return OutcomeApplied
}
