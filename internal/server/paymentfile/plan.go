package paymentfile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// Plan assigns an ID to every payment of a file and holds its latest result.
type Plan struct {
	// Results is parallel to the file's payments.
	Results []Result

	file *File
	node *client.Client
	// requests is parallel to Results.
	requests []client.TransferRequest
	invalid  InvalidFileError
}

// content is what must be equal for an operation to be a payment's earlier attempt.
type content struct{ kind, debitAccount, creditor, creditAccount, amount, currency, memo string }

func (f *File) getAttemptContent(attempt *client.Operation) content {
	return content{attempt.Type, attempt.DebitAccount, attempt.Creditor, attempt.CreditAccount, attempt.Amount, attempt.Currency, f.getMemoContent(attempt.Memo)}
}

func (f *File) getPaymentContent(index int) content {
	transfer := &f.Payments[index].Transfer
	return content{"transfer", transfer.DebitAccount, transfer.Creditor, transfer.CreditAccount, transfer.Amount, transfer.Currency, f.getMemoContent(transfer.Memo)}
}

// NewPlan looks up the accounts and what earlier runs sent. It sends nothing. With retryRejected, a payment without
// a stated ID that the ledger rejected gets a new ID.
func NewPlan(ctx context.Context, node *client.Client, file *File, retryRejected bool) (*Plan, error) {
	allSeries := file.groupPayments()
	if err := file.loadHistory(ctx, node, allSeries); err != nil {
		return nil, err
	}
	plan := &Plan{file: file, node: node, Results: make([]Result, len(file.Payments)), requests: make([]client.TransferRequest, len(file.Payments))}
	for index := range file.Payments {
		plan.requests[index], plan.Results[index] = file.Payments[index].Transfer, file.newResult(index)
	}
	for _, current := range allSeries {
		plan.assignIDs(current, retryRejected && current.statedID == "")
	}
	plan.checkCreditors()
	if err := plan.checkAccounts(ctx); err != nil {
		return nil, err
	}
	if plan.invalid.DefectCount > 0 {
		// A report would reject the whole message, which is wrong if an earlier run sent a part of it.
		if !slices.ContainsFunc(allSeries, (*series).hasAttempt) {
			plan.invalid.Message = file.Message
		}
		return nil, &plan.invalid
	}
	return plan, nil
}

// rankAttempt orders the attempts that a payment can claim: those that move money come first.
func rankAttempt(operation *client.Operation) int {
	return slices.Index([]client.Status{client.StatusExpired, client.StatusRejected}, operation.Status) + 1
}

// assignIDs lets each payment claim an earlier attempt with its content, and gives the others the
// free IDs in file order. Two concurrent runs of one file therefore assign the same IDs.
func (p *Plan) assignIDs(current *series, retryRejected bool) {
	attempts := slices.DeleteFunc(slices.Clone(current.operations), func(operation *client.Operation) bool {
		return operation == nil || (retryRejected && operation.Status == client.StatusRejected)
	})
	slices.SortStableFunc(attempts, func(left, right *client.Operation) int { return cmp.Compare(rankAttempt(left), rankAttempt(right)) })
	unclaimed := map[content][]*client.Operation{}
	for _, attempt := range attempts {
		key := p.file.getAttemptContent(attempt)
		unclaimed[key] = append(unclaimed[key], attempt)
	}
	var newIndexes []int
	isClaimed := map[*client.Operation]bool{}
	for _, index := range current.paymentIndexes {
		key := p.file.getPaymentContent(index)
		if candidates := unclaimed[key]; len(candidates) > 0 {
			p.claimAttempt(index, candidates[0])
			unclaimed[key], isClaimed[candidates[0]] = candidates[1:], true
		} else {
			newIndexes = append(newIndexes, index)
		}
	}
	// A failed attempt with other content was corrected. One that moves money may have been.
	attempts = slices.DeleteFunc(attempts, func(attempt *client.Operation) bool {
		return isClaimed[attempt] || (current.statedID == "" && rankAttempt(attempt) > 0)
	})
	if len(attempts) == 0 {
		p.assignFreeIDs(current, newIndexes, isClaimed)
		return
	}
	for _, index := range newIndexes {
		p.addDefect(index, describeConflict(current, attempts[0]))
	}
}

// assignFreeIDs also reuses the ID of an expired attempt that no payment claims. Under another ID, a
// corrected payment would be paid again by its old file, or once the node has lost the expiry.
func (p *Plan) assignFreeIDs(current *series, paymentIndexes []int, isClaimed map[*client.Operation]bool) {
	for idIndex := 0; len(paymentIndexes) > 0; idIndex++ {
		switch operation := current.operations[idIndex]; {
		case operation == nil:
			p.prepareRequest(paymentIndexes[0], current.getID(idIndex))
		case operation.Status == client.StatusExpired && !isClaimed[operation]:
			p.prepareNewAttempt(paymentIndexes[0], operation.ID)
		default:
			continue
		}
		paymentIndexes = paymentIndexes[1:]
	}
}

func describeConflict(current *series, attempt *client.Operation) error {
	if current.statedID != "" {
		return iso20022.NewError("AM05", "id %s belongs to a %s %s with other content; a new payment needs a new ID", attempt.ID, attempt.Status, attempt.Type)
	}
	return iso20022.NewError("AM05", "transfer %s already pays %s %s to %s/%s, with another memo or account. If this is the same payment, restore or delete it. "+
		"If the whole file holds new payments, pass a new --reference", attempt.ID, attempt.Amount, attempt.Currency, attempt.Creditor, attempt.CreditAccount)
}

func (p *Plan) addDefect(index int, err error) {
	p.invalid.addDefect(p.file.formatLabel(p.Results[index].Number), err)
}

// claimAttempt repeats attempt exactly, with the memo that names the file which first carried it.
// An expired attempt can never be applied, so the payment is sent again.
func (p *Plan) claimAttempt(index int, attempt *client.Operation) {
	if attempt.Status == client.StatusExpired {
		p.prepareNewAttempt(index, attempt.ID)
		return
	}
	request := &p.requests[index]
	request.ID, request.Memo, request.ExpiresAt = attempt.ID, attempt.Memo, time.Time{}
	p.Results[index].IsRepeat = true
	p.Results[index].setOperation(attempt)
}

// prepareNewAttempt is prepareRequest for an expired ID, which needs a later, explicit expiry.
func (p *Plan) prepareNewAttempt(index int, id string) {
	if request, network := &p.requests[index], p.file.network; request.ExpiresAt.IsZero() {
		request.ExpiresAt = network.Reference.Time.Add(time.Duration(network.DefaultLifetimeMs) * time.Millisecond)
	}
	p.prepareRequest(index, id)
}

func (p *Plan) prepareRequest(index int, id string) {
	p.requests[index].ID, p.Results[index].ID = id, id
	expiresAt, earliest := p.requests[index].ExpiresAt, p.file.network.Reference.Time
	latest := earliest.Add(time.Duration(p.file.network.MaxLifetimeMs) * time.Millisecond)
	if !expiresAt.IsZero() && (expiresAt.Before(earliest) || expiresAt.After(latest)) {
		p.addDefect(index, iso20022.NewError("DT01", "expires_at %s is outside the range from the ledger time %s to %s",
			expiresAt.Format(time.RFC3339), earliest.Format(time.RFC3339), latest.Format(time.RFC3339)))
	}
}

// CheckRepeats fails if a payment without a stated ID was sent before. The ledger cannot tell
// whether it is the same payment or a new one with equal content, so only the user can.
func (p *Plan) CheckRepeats() error {
	var repeats, others []*Result
	for index := range p.Results {
		if result := &p.Results[index]; result.IsRepeat && p.file.Payments[index].Transfer.ID == "" {
			repeats = append(repeats, result)
		} else if result.Status == StatusUnsent {
			others = append(others, result)
		}
	}
	if len(repeats) == 0 {
		return nil
	}
	first, resumeEffect := repeats[0], "it sends nothing new and reports their results"
	state := string(first.Status)
	if !first.Time.IsZero() {
		state += " since " + first.Time.Format(time.RFC3339)
	}
	if len(others) > 0 {
		resumeEffect = fmt.Sprintf("it sends only the other %d, the first being %s. A corrected payment is a new one: it does not replace one that is final",
			len(others), p.file.formatLabel(others[0].Number))
	}
	return fmt.Errorf("nothing was sent: %d of the %d payments equal transfers that were sent before; %s equals %s, which is %s.\n"+
		"  If they are the same payments, add --resume: %s.\n"+
		"  If all are new payments, such as another month's payroll, add a --reference that you have not used, such as the month",
		len(repeats), len(p.Results), p.file.formatLabel(first.Number), first.ID, state, resumeEffect)
}
