package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// changedFileAdvice must not suggest a new reference for a file that holds a paid row.
const changedFileAdvice = "To continue that file, restore its rows and their order. Payments that it did not pay need a file that holds only them, with its own --reference"

// RepeatedReturnAdvice ends the refusal of a return without a RtrId whose original has another return.
const RepeatedReturnAdvice = "perhaps this one under another MsgId. To get its status, repeat the earlier message unchanged. " +
	"Only a further return needs a RtrId; adding one to the same return pays it again"

// Plan assigns an ID to every payment of a file and holds its latest result.
type Plan struct {
	// Results is parallel to the file's payments.
	Results []Result

	file *File
	node Node
	// requests is parallel to Results.
	requests []client.TransferRequest
	invalid  InvalidFileError
	// history is parallel to Results.
	history []attempts
	// isStarted is set if a payment of the file has an attempt.
	isStarted bool
	// segmentsByLabelIndex has, by the index of each request that gets a label, the indexes that the label covers.
	segmentsByLabelIndex map[int][]int
	// needsRevision is the set of the indexes whose requests must follow a revision that is not on the ledger yet.
	needsRevision map[int]bool
	// debitAccounts holds the accounts that the open transfers debit, by name.
	debitAccounts map[string]*accountUse
	// creditAccounts is parallel to Results, and has the accounts that the open transfers credit.
	creditAccounts []*accountUse
	// mayReserve is set if an open transfer needs acceptance, so that the limit on open reservations can decide its outcome.
	mayReserve bool
	// uncoveredAccounts has the names of the debit accounts whose balances did not cover the open transfers when Send began.
	uncoveredAccounts map[string]bool
	// unapprovedResult is the first payment on one of those that needs an approval, or nil. No waiting request writes it.
	unapprovedResult *Result
	// isOrderDependent is set while Send submits a chunk whose order can change an outcome. No waiting request reads it.
	isOrderDependent bool
	// isConfirming is set once Send has submitted every chunk, and repeats the retries for their acknowledgment.
	isConfirming bool
}

// NewPlan validates the file in data, and looks up its accounts and what earlier runs sent. It sends nothing.
func NewPlan(ctx context.Context, node Node, data []byte, options Options) (*Plan, error) {
	plan, err := buildPlan(ctx, node, data, options, false)
	if errors.Is(err, errStaleSearch) {
		return buildPlan(ctx, node, data, options, true)
	}
	return plan, err
}

// buildPlan is NewPlan with what the node knows now. Unless isRebuild is set, it can return errStaleSearch.
func buildPlan(ctx context.Context, node Node, data []byte, options Options, isRebuild bool) (*Plan, error) {
	network, err := node.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	// A failed search says nothing about the file, and ends the other searches.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.RunStep = guardSteps(ctx, cancel, options)
	file, invalid := parseFile(data, &network, options, &originalLookups{
		searchTransfers: func(query client.SearchQuery) (client.SearchPage, error) {
			page, err := node.SearchTransfers(ctx, query)
			if err != nil {
				cancel(fmt.Errorf("nothing was sent, because the search for an original failed: %w", err))
			}
			return page, err
		},
		findAttempts: func(file *File, payment *Payment, ids []string) ([]*client.Operation, error) {
			attempts, err := file.listAttempts(ctx, node, payment, ids)
			if err != nil {
				cancel(fmt.Errorf("nothing was sent: %w", err))
			}
			return attempts, err
		},
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if invalid != nil && file.mayResultFromLag(invalid) {
		if !network.Reference.IsCurrent {
			return nil, ErrNotCurrent
		} else if !isRebuild && file.hasMissingOriginal() {
			return nil, file.waitForLaterSearch(ctx, node, file.getHandoffMargin())
		}
	}
	if invalid != nil {
		invalid.isRejected = invalid.isPermanent && !file.hasUnidentifiedLink() && file.isWhollyUnpaid(ctx, node)
		return nil, invalid
	}
	if err := file.waitForStartTimes(ctx, node); err != nil {
		return nil, err
	}
	history, err := file.loadHistory(ctx, node)
	if err != nil {
		return nil, err
	}
	plan := &Plan{
		file: file, node: node, history: history, isStarted: hasAttempt(history),
		Results: make([]Result, len(file.Payments)), requests: make([]client.TransferRequest, len(file.Payments)),
	}
	if err := options.runSteps(len(file.Payments), plan.planPayments); err != nil {
		return nil, err
	}
	plan.checkCreditors()
	if err := plan.checkAccounts(ctx); err != nil {
		return nil, err
	}
	plan.planStages()
	if plan.invalid.DefectCount > 0 {
		// The report of the earlier run says more than one on the message as a whole.
		if !hasAttempt(history) {
			plan.invalid.Message = file.Message
		}
		return nil, &plan.invalid
	}
	if err := file.checkSimilarReferences(ctx, node, history); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	if err := cmp.Or(plan.checkChangedRetries(ctx), plan.planRevision(ctx)); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	if margin, needsLaterSearch := plan.findSearchMargin(); needsLaterSearch && !isRebuild && !file.isMemberRemoved() {
		return nil, file.waitForLaterSearch(ctx, node, margin)
	}
	return plan, nil
}

// guardSteps returns an Options.RunStep that fails once ctx has ended, and that cancels ctx if options cannot start a step.
func guardSteps(ctx context.Context, cancel context.CancelCauseFunc, options Options) func(func() error) error {
	return func(step func() error) (stepErr error) {
		err := options.runStep(func() error {
			if ctx.Err() == nil {
				stepErr = step()
			}
			return nil
		})
		if err != nil {
			cancel(err)
		}
		return cmp.Or(context.Cause(ctx), stepErr)
	}
}

func (p *Plan) planPayments(first, end int) {
	for index := first; index < end; index++ {
		p.requests[index], p.Results[index] = p.file.Payments[index].Transfer, p.file.newResult(index)
		if p.Results[index].Status != StatusSkipped {
			p.planPayment(index, p.history[index])
		}
	}
}


// isWhollyUnpaid reports whether every payment is an original of the member's own and is known to have no attempt.
func (f *File) isWhollyUnpaid(ctx context.Context, node Node) bool {
	if f.ordinalCount > 0 && f.options.Reference == "" {
		return false // The IDs cannot be derived.
	}
	history, err := f.loadHistory(ctx, node)
	return err == nil && !hasAttempt(history) && !slices.ContainsFunc(f.Payments, mayHaveUnknownAttempt)
}

// mayHaveUnknownAttempt reports whether payment can have been sent under an ID that loadHistory does not look up.
func mayHaveUnknownAttempt(payment Payment) bool {
	// Release 0.1.0 can have resolved an agent that is now ambiguous or unknown.
	lacksContentID := payment.ordinal > 0 && payment.ordinal <= firstStageLength && payment.Transfer.Creditor == ""
	return payment.SkipDetail != "" || payment.isCopy || lacksContentID || payment.link.lacksReturnID
}

func (p *Plan) planPayment(index int, earlier attempts) {
	last, request := earlier.last, &p.requests[index]
	lackedFunds := p.file.lackedFunds(last) && last.ID == earlier.id
	canRetry := isUnpaid(last) && (last.Status == client.StatusExpired || last.ID != earlier.id || lackedFunds)
	field := ""
	if last != nil {
		field = p.file.findChangedField(request, last)
	}
	if last == nil || (canRetry && p.file.options.RetriesRejected && !earlier.isRetriedByMessage) {
		if lackedFunds {
			request.RetryOf = last.Position
		} else if last != nil {
			request.RetryOf = last.MarkerPosition
		}
		p.prepareRequest(index, earlier.id)
		return
	}
	if field != "" {
		p.addDefect(index, p.describeConflict(index, last, field, canRetry))
		return
	}
	// The request repeats the attempt exactly, so the node only reports its state. A node that does not know the attempt keeps its own expiry.
	request.ID, request.Memo, request.Label, request.RetryOf, request.ExpiresAt = last.ID, last.Memo, last.Label, last.RetryOf, time.Time{}
	if p.file.Payments[index].hasOwnExpiry() {
		request.ExpiresAt = last.ExpiresAt
	}
	result := &p.Results[index]
	result.IsRepeat = true
	result.setAttempt(earlier)
	if canRetry && p.file.options.RetriesRejected {
		result.appendDetail("this message has retried it, so a further retry needs a new MsgId")
	}
}

// CheckDuplicates fails if earlier runs and a retry_of have paid a payment under two IDs.
func (p *Plan) CheckDuplicates() (err error) {
	for index, earlier := range p.history {
		if earlier.duplicateID != "" {
			err = errors.Join(err, fmt.Errorf("%s was paid twice, as %s and as %s; recall one of them", p.file.formatLabel(p.Results[index].Number), earlier.last.ID, earlier.duplicateID))
		}
	}
	return err
}

// findChangedField returns the name of the first field in which transfer differs from attempt, or "".
func (f *File) findChangedField(transfer *client.TransferRequest, attempt *client.Operation) string {
	fields := [][3]string{
		{"type", f.getKind().String(), attempt.Type}, {"creditor", transfer.Creditor, attempt.Creditor}, {"amount", transfer.Amount, attempt.Amount}, {"currency", transfer.Currency, attempt.Currency},
		{"debit_account", transfer.DebitAccount, attempt.DebitAccount}, {"credit_account", transfer.CreditAccount, attempt.CreditAccount},
	}
	if f.getKind() == protocol.KindRecall {
		fields = fields[:1] // The others follow from the ID.
	}
	for _, field := range fields {
		if field[1] != field[2] {
			return field[0]
		}
	}
	if attempt.IsMemoUnreadable || !f.isSameMemo(transfer.Memo, attempt.Memo) {
		return "memo"
	}
	return ""
}

func (f *File) isSameMemo(memo, earlierMemo string) bool {
	if memo == earlierMemo || f.Message == nil {
		return memo == earlierMemo
	}
	payment, err := iso20022.DecodeMemo(memo)
	earlier, earlierErr := iso20022.DecodeMemo(earlierMemo)
	return err == nil && earlierErr == nil && payment.IsSamePayment(earlier)
}

func (p *Plan) describeConflict(index int, attempt *client.Operation, field string, canRetry bool) error {
	if field == "memo" && attempt.IsMemoUnreadable && attempt.MemoDigest == "" { // With a digest, restoreMemo has found a difference.
		return iso20022.NewError("AM05", "it may have been sent as %s, but this node cannot decrypt its memo to compare it. "+
			"Use a node that has the memo key of that time, or look up that ID; a new ID can pay it twice", attempt.ID)
	}
	if p.file.options.OmitsEarlierContent {
		return iso20022.NewError("AM05", "it was sent with another %s as %s", field, attempt.ID)
	}
	advice := changedFileAdvice
	switch {
	case canRetry && p.history[index].isRetriedByMessage:
		advice = "This message has retried it, so a further retry needs a new MsgId"
	case canRetry:
		advice = "To send it as it is now, add --retry-rejected"
	case isTombstone(attempt):
		advice = "A file has retried it under the ID " + strings.TrimPrefix(attempt.DebitAccount, tombstoneAccountPrefix)
	case p.file.Message != nil && strings.HasPrefix(attempt.Memo, `{"format_version":1,`):
		advice = "Release 0.1.0 sent it; finish the file with that release"
	case p.file.Payments[index].ordinal == 0 && attempt.Status == client.StatusRejected:
		advice = "The rejection consumed the ID, so the payment needs a new one"
	case p.file.Payments[index].ordinal == 0:
		advice = "If this is that payment, restore or delete it; only an additional payment needs a new ID"
	}
	return iso20022.NewError("AM05", "it was sent with another %s as %s, which is %s (%s %s to %s/%s). %s",
		field, attempt.ID, attempt.Status, attempt.Amount, attempt.Currency, attempt.Creditor, attempt.CreditAccount, advice)
}

func (p *Plan) addDefect(index int, err error) {
	p.invalid.addDefect(p.file.formatLabel(p.Results[index].Number), err)
}

// refusePayment handles a payment that cannot be sent now. That is a defect of a new file, but it must not keep a
// started one from its report and its other payments. A payment without an attempt is not reported as expired, since
// nothing is stored that would keep a run with other times from paying it.
func (p *Plan) refusePayment(index int, cause error) {
	defect, _ := errors.AsType[*iso20022.Error](cause)
	switch result := &p.Results[index]; {
	case !p.isStarted:
		p.addDefect(index, cause)
	case p.history[index].last != nil:
		result.IsRepeat = true
		result.setAttempt(p.history[index])
		result.appendDetail("it was not sent again: " + defect.Detail)
	default:
		result.Status, result.Reason, result.ReasonDetail = StatusRefused, defect.Reason, defect.Detail
	}
}

// getDeadline returns the deadline of the payment at index.
func (p *Plan) getDeadline(index int) timeLimit { return p.file.Payments[index].deadline }

// prepareRequest applies the checks that depend on the time. They do not apply to a payment that was
// sent, so that a later run can report it.
func (p *Plan) prepareRequest(index int, id string) {
	request, network, deadline := &p.requests[index], p.file.network, p.getDeadline(index)
	request.ID, p.Results[index].ID = id, id
	now := network.Reference.Time
	expiresAt := cmp.Or(request.ExpiresAt, now.Add(time.Duration(network.DefaultLifetimeMs)*time.Millisecond))
	latest := now.Add(time.Duration(network.MaxLifetimeMs) * time.Millisecond)
	newRangeError := func() error {
		return iso20022.NewError("DT01", "expires_at %s is outside the range from the ledger time %s to %s",
			expiresAt.Format(time.RFC3339), now.Format(time.RFC3339), latest.Format(time.RFC3339))
	}
	switch start := p.file.Payments[index].start; {
	case p.file.Payments[index].link.mayRepeatReturn:
		p.refusePayment(index, iso20022.NewError("AM05", "transfer %s already has a return, %s", p.file.Payments[index].link.originalID, RepeatedReturnAdvice))
	case p.file.Payments[index].link.mayMeanPendingOriginal:
		p.refusePayment(index, iso20022.NewError("CH21", "a later payment with these identifiers can be pending at another node of %s; "+
			"state OrgnlUETR, OrgnlClrSysRef or OrgnlMsgId", network.Member))
	case p.file.Payments[index].zoneErr != nil:
		p.refusePayment(index, p.file.Payments[index].zoneErr)
	case start.instant.After(now) && !p.file.options.IgnoresSettlementDate:
		p.refusePayment(index, iso20022.NewError("DT01",
			"%s, which is %s, is in the future, and the ledger settles at once; send the file then, or pass --ignore-settlement-date", start.path, start.instant.Format(time.RFC3339)))
	case deadline.path != "" && deadline.instant.Before(now):
		p.refusePayment(index, iso20022.NewError("TM01", "%s, which is %s, has passed", deadline.path, deadline.instant.Format(time.RFC3339)))
	case expiresAt.Before(now):
		p.refusePayment(index, newRangeError())
	case expiresAt.After(latest):
		p.addDefect(index, newRangeError())
	case deadline.path != "" && deadline.instant.Before(expiresAt):
		request.ExpiresAt = deadline.instant
	case deadline.path != "" || p.file.options.RetriesRejected:
		// The node's default starts when it accepts the request, so it can exceed any deadline. And only an explicit
		// expiry makes the node start a new attempt under an expired ID.
		request.ExpiresAt = expiresAt
	}
}
