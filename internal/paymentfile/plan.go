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

// ErrNeedsVersion4 ends the refusal of what the ledger can decide only after that activation.
var ErrNeedsVersion4 = errors.New("needs protocol version 4, which the members have not activated yet")

// Plan assigns an ID to every payment of a file and holds its latest result.
type Plan struct {
	// Results is parallel to the file's payments.
	Results []Result
	// LacksDuplicateCheck is set in a dry run whose token may not search for equal payments.
	LacksDuplicateCheck bool

	file *File
	node Node
	// data is the content of file, from which Send builds the plan again after a concurrent run.
	data []byte
	// requests is parallel to Results.
	requests []client.TransferRequest
	invalid  InvalidFileError
	history  history
	// isStarted is set if a payment of the file has an attempt.
	isStarted bool
	// manifest must be final before a payment is sent, unless it is nil.
	manifest *manifest
	// chunks has the requests of Send.
	chunks []*chunk
	// debitAccounts holds the accounts that the open transfers debit, by name.
	debitAccounts map[string]*accountUse
	// creditAccounts is parallel to Results, and has the accounts that the open transfers credit.
	creditAccounts []*accountUse
	// uncoveredAccounts has the names of the debit accounts whose balances did not cover the open transfers when Send began.
	uncoveredAccounts map[string]bool
	// unapprovedResult is the first payment on one of those that needs an approval, or nil. No waiting request writes it.
	unapprovedResult *Result
}

// NewPlan validates the file in data, and looks up its accounts and what earlier runs sent. It sends no payment.
func NewPlan(ctx context.Context, node Node, data []byte, options Options) (*Plan, error) {
	return buildPlan(ctx, node, data, options, options.IsDryRun)
}

// buildPlan is NewPlan. Unless trustsSearch is set, it repeats a search for originals after a barrier, if a later checkpoint can change the result.
func buildPlan(ctx context.Context, node Node, data []byte, options Options, trustsSearch bool) (*Plan, error) {
	network, err := node.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	repeatSearch := func() (*Plan, error) {
		if network.ProtocolVersion < protocol.Version4 {
			return nil, fmt.Errorf("nothing was sent: a return or recall without the ID of a final transfer %w", ErrNeedsVersion4)
		} else if err := passBarrier(ctx, node, &network); err != nil {
			return nil, fmt.Errorf("nothing was sent, because the search for an original failed: %w", err)
		}
		return buildPlan(ctx, node, data, options, true)
	}
	reader := attemptReader{node, &network}
	file, err := readPayments(ctx, reader, data, options)
	if invalid, isInvalid := errors.AsType[*InvalidFileError](err); isInvalid {
		if mayResultFromLag := file.mayResultFromLag(invalid); mayResultFromLag && !network.Reference.IsCurrent {
			return nil, ErrNotCurrent
		} else if mayResultFromLag && !trustsSearch && file.hasMissingOriginal() {
			return repeatSearch()
		}
		invalid.isRejected = invalid.isPermanent && !file.hasUnidentifiedLink() && file.isWhollyUnpaid(ctx, reader)
	}
	if err == nil {
		err = file.waitForStartTimes(ctx, node)
	}
	if err != nil {
		return nil, err
	}
	paymentCount := len(file.Payments)
	plan := &Plan{file: file, node: node, data: data, Results: make([]Result, paymentCount), requests: make([]client.TransferRequest, paymentCount)}
	for _, runCheck := range []func(context.Context) error{plan.assignIDs, plan.checkAccounts, plan.checkReference, plan.checkEqualPayments, plan.planManifest} {
		if err := runCheck(ctx); err != nil {
			return nil, fmt.Errorf("nothing was sent: %w", err)
		} else if plan.invalid.DefectCount > 0 {
			// The report of the earlier run says more than one on the message as a whole.
			if !plan.isStarted {
				plan.invalid.Message = file.Message
			}
			return nil, &plan.invalid
		}
	}
	if !trustsSearch && plan.dependsOnSearch() {
		return repeatSearch()
	}
	return plan, nil
}

// assignIDs decides for each payment whether it is reported, sent or retried.
func (p *Plan) assignIDs(ctx context.Context) (err error) {
	reader := attemptReader{p.node, p.file.network}
	if p.history, err = loadHistory(ctx, reader, p.file); err != nil {
		return err
	}
	if reference := p.history.reference; reference != nil {
		if err := cmp.Or(reference.checkDeletedRows(p.file), p.file.checkContentIDs(ctx, reader)); err != nil {
			return err
		}
	}
	p.isStarted = hasAttempt(p.history.payments)
	if err := p.file.options.runSteps(len(p.Results), p.planPayments); err != nil {
		return err
	}
	p.checkCreditors()
	return nil
}

// checkReference fails if the ledger's version or an unfinished run keeps p from sending its payments.
func (p *Plan) checkReference(ctx context.Context) error {
	if err := p.checkVersion(); err != nil || p.history.reference == nil {
		return err
	}
	return p.checkOpenIDs(ctx)
}

// checkVersion admits only first attempts with a stated ID before protocol version 4.
func (p *Plan) checkVersion() error {
	for index := 0; index < len(p.Results) && p.file.network.ProtocolVersion < protocol.Version4; index++ {
		payment, feature := &p.file.Payments[index], ""
		switch isUnsent := p.Results[index].Status == StatusUnsent; {
		case p.file.options.RetriesRejected && isUnpaid(p.history.payments[index].last):
			feature = "a retry"
		case isUnsent && payment.ordinal > 0:
			feature = "a payment without an id or UETR"
		case isUnsent && payment.deadline.hasAssumedZone && p.creditAccounts != nil && p.creditAccounts[index].requiresAcceptance:
			feature = "a deadline without a UTC offset for an account that requires acceptance"
		default:
			continue
		}
		return fmt.Errorf("%s: %s %w", p.file.formatLabel(payment.Number), feature, ErrNeedsVersion4)
	}
	return nil
}

func (p *Plan) planPayments(first, end int) {
	for index := first; index < end; index++ {
		p.requests[index], p.Results[index] = p.file.Payments[index].Transfer, p.file.newResult(index)
		if p.Results[index].Status != StatusSkipped {
			if p.file.hasFingerprints() {
				p.requests[index].DuplicateCheck = p.history.newDuplicateCheck(p.file, index)
				p.requests[index].SettleBy = p.file.Payments[index].deadline.instant
			}
			p.planPayment(index)
		}
	}
}

// isWhollyUnpaid reports whether every payment is an original of the member's own, and is known to have no attempt under any ID.
func (f *File) isWhollyUnpaid(ctx context.Context, reader attemptReader) bool {
	if (len(f.derivedIndexes) > 0 && !f.hasReference()) || slices.ContainsFunc(f.Payments, mayHaveUnknownAttempt) {
		return false
	}
	earlier, err := loadHistory(ctx, reader, f)
	if err != nil || hasAttempt(earlier.payments) || f.checkContentIDs(ctx, reader) != nil {
		return false
	} else if reference := earlier.reference; reference != nil && (reference.last != nil || hasAttempt(reference.rows)) {
		return false
	}
	var transfers []client.TransferRequest
	for index := range f.Payments {
		if transfer := f.Payments[index].Transfer; f.hasFingerprints() && transfer.Amount != "" && transfer.Memo != "" {
			// The fingerprint of a transaction omits its accounts, which a defect can have left empty.
			transfer.DebitAccount, transfer.CreditAccount, transfer.DuplicateCheck = "any", "any", earlier.newDuplicateCheck(f, index)
			transfers = append(transfers, transfer)
		}
	}
	payments, err := reader.node.FindEqualPayments(ctx, transfers)
	return err == nil && len(payments) == 0
}

// mayHaveUnknownAttempt reports whether payment can have been sent under an ID that loadHistory does not look up.
func mayHaveUnknownAttempt(payment Payment) bool {
	// Release 0.1.0 can have resolved an agent that is now ambiguous or unknown.
	lacksContentID := payment.ordinal > 0 && payment.ordinal <= leadingRowCount && payment.Transfer.Creditor == ""
	return payment.SkipDetail != "" || payment.isCopy || lacksContentID || payment.link.lacksReturnID
}

func (p *Plan) planPayment(index int) {
	last, request := p.history.payments[index].last, &p.requests[index]
	isRetryRequested := p.file.options.RetriesRejected && last != nil && last.RetryID != ""
	if last == nil || (isRetryRequested && !p.isRetriedByMessage(index)) {
		p.prepareRequest(index)
		return
	}
	if field := p.file.findChangedField(request, last); field != "" {
		p.addDefect(index, p.describeConflict(index, last, field))
		return
	}
	// The request repeats the attempt exactly, so the node only reports its state. A node that does not know the attempt keeps its own expiry.
	request.ID, request.Memo, request.Label, request.ExpiresAt = last.ID, last.Memo, last.Label, time.Time{}
	if payment := &p.file.Payments[index]; payment.deadline.path != "" || !payment.Transfer.ExpiresAt.IsZero() {
		request.ExpiresAt, request.SettleBy = last.ExpiresAt, last.SettleBy
	}
	result := &p.Results[index]
	result.IsRepeat = true
	result.setOperation(last)
	if isRetryRequested {
		result.appendDetail("this message has retried it, so a further retry needs a new MsgId")
	}
}

// isRetriedByMessage reports whether Options.RetriesOncePerMessage exempts the payment at index.
func (p *Plan) isRetriedByMessage(index int) bool {
	earlier, transfer := &p.history.payments[index], &p.file.Payments[index].Transfer
	return p.file.options.RetriesOncePerMessage && slices.ContainsFunc(earlier.all, func(attempt *client.Operation) bool {
		isRetry := attempt.ID != earlier.firstID || attempt.RetryOf != nil
		return isRetry && hasSameMessageID(transfer.Memo, attempt.Memo) && p.file.findChangedField(transfer, attempt) == ""
	})
}

// hasSameMessageID reports whether two memos are equal or state one MsgId. A resent message can have another CreDtTm or AppHdr.
func hasSameMessageID(memo, earlierMemo string) bool {
	if memo == earlierMemo {
		return true
	}
	payment, err := iso20022.DecodeMemo(memo)
	earlier, earlierErr := iso20022.DecodeMemo(earlierMemo)
	return err == nil && earlierErr == nil && payment.GetMessageID() == earlier.GetMessageID()
}

// CheckDuplicates fails if earlier releases have paid a payment under two IDs.
func (p *Plan) CheckDuplicates() (err error) {
	for index, earlier := range p.history.payments {
		if earlier.duplicateID != "" {
			err = errors.Join(err, fmt.Errorf("%s was paid twice, as %s and as %s; recall one of them", p.file.formatLabel(p.Results[index].Number), earlier.last.ID, earlier.duplicateID))
		}
	}
	return err
}

// findChangedField returns the name of the first field in which transfer differs from attempt, or "".
func (f *File) findChangedField(transfer *client.TransferRequest, attempt *client.Operation) string {
	if !hasContent(attempt) {
		return ""
	}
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

func (p *Plan) describeConflict(index int, attempt *client.Operation, field string) error {
	if field == "memo" && attempt.IsMemoUnreadable && attempt.MemoDigest == "" { // With a digest, restoreMemo has found a difference.
		return iso20022.NewError("AM05", "it may have been sent as %s, but this node cannot decrypt its memo to compare it. "+
			"Use a node that has the memo key of that time, or look up that ID; a new ID can pay it twice", attempt.ID)
	}
	if p.file.options.OmitsEarlierContent {
		return iso20022.NewError("AM05", "it was sent with another %s as %s", field, attempt.ID)
	}
	advice := changedFileAdvice
	switch {
	case isUnpaid(attempt) && p.isRetriedByMessage(index):
		advice = "This message has retried it, so a further retry needs a new MsgId"
	case isUnpaid(attempt):
		advice = "To send it as it is now, add --retry-rejected"
	case p.file.Message != nil && strings.HasPrefix(attempt.Memo, `{"format_version":1,`):
		advice = "Release 0.1.0 sent it; finish the file with that release"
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
	case p.history.payments[index].last != nil:
		result.IsRepeat = true
		result.setOperation(p.history.payments[index].last)
		result.appendDetail("it was not sent again: " + defect.Detail)
	default:
		result.Status, result.Reason, result.ReasonDetail = StatusRefused, defect.Reason, defect.Detail
	}
}

// prepareRequest applies the checks that depend on the time. They do not apply to a payment that was
// sent, so that a later run can report it.
func (p *Plan) prepareRequest(index int) {
	request, network, deadline := &p.requests[index], p.file.network, p.file.Payments[index].deadline
	id := p.history.payments[index].getNextID()
	request.ID, p.Results[index].ID = id, id
	now := network.Reference.Time
	expiresAt := cmp.Or(request.ExpiresAt, now.Add(time.Duration(network.DefaultLifetimeMs)*time.Millisecond))
	latest := now.Add(time.Duration(network.MaxLifetimeMs) * time.Millisecond)
	newRangeError := func() error {
		return iso20022.NewError("DT01", "expires_at %s is outside the range from the ledger time %s to %s",
			expiresAt.Format(time.RFC3339), now.Format(time.RFC3339), latest.Format(time.RFC3339))
	}
	switch start := p.file.Payments[index].start; {
	case p.file.Message != nil && p.file.Payments[index].ordinal == 0 && len(p.history.payments[index].all) > protocol.MaxRetryCount:
		p.refusePayment(index, iso20022.NewError("NARR", "a transaction has at most %d retries; give it a new UETR, RtrId or CxlId", protocol.MaxRetryCount))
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
	case deadline.path != "":
		// The node's default starts when it accepts the request, so it can exceed any deadline.
		request.ExpiresAt = expiresAt
	}
}
