package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// isMemberRemoved means that no further payment can be sent.
	isMemberRemoved bool
	// manifest must be final before a payment is sent, unless it is nil.
	manifest *manifest
	// evidence has what the searches for equal payments have found.
	evidence repeatEvidence
	// sentAt is the time at which Send began to submit payments.
	sentAt time.Time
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
	// authorityErr is the first refusal that the member's suspension or its lack of a payment key has caused, or nil. Either can end
	// before the next request. No waiting request writes it.
	authorityErr error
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
		} else if err := passBarrier(ctx, node); err != nil {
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
	for _, runCheck := range []func(context.Context) error{
		plan.assignIDs, plan.checkFormerDebtors, plan.checkAccounts, plan.checkReference, plan.checkEqualPayments, plan.checkEqualReturns, plan.addVersion3Checks, plan.planManifest,
	} {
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
	p.restoreFormerCreditors()
	if reference := p.history.reference; reference != nil {
		if err := cmp.Or(reference.checkDeletedRows(p.file), p.file.checkContentIDs(ctx, reader)); err != nil {
			return err
		}
	}
	p.isStarted, p.isMemberRemoved = hasAttempt(p.history.payments), hasMemberState(p.file.network, protocol.MemberRemoved)
	if err := p.checkSharedIDs(); err != nil || p.invalid.DefectCount > 0 {
		return err
	}
	if err := p.file.options.runSteps(len(p.Results), p.planPayments); err != nil {
		return err
	}
	p.checkCreditors()
	return nil
}

// checkSharedIDs adds a defect for each payment that has an ID in common with an earlier one, as the ID of an
// attempt or of the next retry. One payment would be reported for both.
func (p *Plan) checkSharedIDs() error {
	indexesByID := make(map[string]int, 2*len(p.Results))
	return p.file.options.runSteps(len(p.Results), func(first, end int) {
		for index := first; index < end; index++ {
			for _, id := range p.history.payments[index].listIDs() {
				if otherIndex, isUsed := indexesByID[id]; isUsed && otherIndex != index {
					p.invalid.addDefect(p.file.formatLabel(p.file.Payments[index].Number), iso20022.NewError("AM05",
						"it shares the ID %s with %s, since one of them states the derived ID or the retry_id of the other; restore the file, or give each its own ID",
						id, p.file.formatLabel(p.file.Payments[otherIndex].Number)))
					break
				}
				indexesByID[id] = index
			}
		}
	})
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
		var feature string
		payment := &p.file.Payments[index]
		switch isUnsent := p.Results[index].Status == StatusUnsent; {
		case p.file.options.RetriesRejected && isUnpaid(p.history.payments[index].last):
			feature = "a retry"
		case isUnsent && payment.ordinal > 0:
			feature = "a payment without an id or UETR"
		case isUnsent && payment.deadline.path != "" && p.file.getKind() == protocol.KindTransfer:
			// Any account can require acceptance by the time of the execution, and the expiry bounds only the reservation.
			feature = "the deadline " + payment.deadline.path
		default:
			continue
		}
		return fmt.Errorf("%s: %s %w", p.file.formatLabel(payment.Number), feature, ErrNeedsVersion4)
	}
	return nil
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

func (p *Plan) addDefect(index int, err error) {
	p.invalid.addDefect(p.file.formatLabel(p.Results[index].Number), err)
}
