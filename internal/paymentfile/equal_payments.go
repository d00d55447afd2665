package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
)

// searchConcurrency bounds the cores of the node that one file's search for equal payments uses.
const searchConcurrency = 4

const equalPaymentAdvice = "If these are the same payments, send the original file as it was first sent, which pays nothing twice. " +
	"If they are additional payments, add "

// hasFingerprints reports whether the operations of f get a DuplicateCheck.
func (f *File) hasFingerprints() bool {
	return f.getKind() == protocol.KindTransfer && f.network.ProtocolVersion >= protocol.Version4
}

// addVersion3Checks gives the transfers a DuplicateCheck in protocol version 3 too, because the activation can precede their
// submission. A node of release 0.3.0 would refuse that field, and lacks the search.
func (p *Plan) addVersion3Checks(ctx context.Context) error {
	index := slices.IndexFunc(p.Results, func(result Result) bool { return result.Status == StatusUnsent })
	if index < 0 || p.file.getKind() != protocol.KindTransfer || p.file.hasFingerprints() || p.file.options.IsDryRun {
		return nil
	}
	_, err := p.findEqualPayments(ctx, []int{index})
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && (problem.Status == http.StatusNotFound || problem.Status == http.StatusMethodNotAllowed) {
		return nil
	}
	for index := range p.requests { // The submission reports any other error.
		if p.file.Payments[index].ordinal == 0 {
			p.requests[index].DuplicateCheck = p.history.newDuplicateCheck(p.file, index)
		}
	}
	return nil
}

// newDuplicateCheck returns the check of the transfer at index. All rows without an ID of one reference have one origin.
func (h *history) newDuplicateCheck(file *File, index int) *client.DuplicateCheck {
	check := &client.DuplicateCheck{
		Origin: h.statedOrigin, SincePosition: h.firstPosition, SinceTime: h.firstRunTime,
		AllowsEqualPayments: file.options.AllowsEqualPayments, AllowsEqualBefore: file.options.AllowsEqualPaymentsBefore,
	}
	if file.Payments[index].ordinal > 0 {
		check.Origin = h.reference.origin
	}
	return check
}

// checkEqualPayments adds a defect for each payment to send that equals a payment of another origin.
func (p *Plan) checkEqualPayments(ctx context.Context) error {
	options := &p.file.options
	var indexes []int
	for index := range p.Results {
		if p.Results[index].Status == StatusUnsent && p.requests[index].DuplicateCheck != nil {
			indexes = append(indexes, index)
		}
	}
	// Execution does not compare such rows, so a run that is still pending must become final before the search.
	if options.AllowsEqualPayments && !options.IsDryRun && len(indexes) > 0 {
		if err := passBarrier(ctx, p.node); err != nil {
			return fmt.Errorf("the search for equal payments failed: %w", err)
		}
	}
	payments, err := p.findRepeatedPayments(ctx, indexes)
	p.LacksDuplicateCheck = options.IsDryRun && client.HasCode(err, client.CodeMissingScope)
	if err != nil && !p.LacksDuplicateCheck {
		return fmt.Errorf("the search for equal payments failed: %w", err)
	}
	for _, payment := range payments {
		p.addEqualPayment(payment.Index, p.describeEqualPayment(payment))
	}
	if len(payments) > 0 {
		p.invalid.equalPaymentFlags = formatAllowingFlags(payments, options)
	}
	if len(payments) > 0 || len(indexes) == 0 || options.AllowsEqualPayments {
		return nil
	}
	return p.checkMixedOrigins()
}

func (p *Plan) describeEqualPayment(payment client.EqualPayment) string {
	if p.file.options.OmitsEarlierContent {
		return "it equals payment " + cmp.Or(payment.RetriedID, payment.ID)
	}
	return "it " + payment.String()
}

// formatAllowingFlags returns the flag that allows payments and no later ones, and then the flag without that bound.
func formatAllowingFlags(payments []client.EqualPayment, options *Options) string {
	latest := slices.MaxFunc(payments, func(left, right client.EqualPayment) int { return left.Time.Compare(right.Time) })
	bound := latest.Time.Add(time.Millisecond).UTC().Format(time.RFC3339Nano)
	if options.OmitsEarlierContent {
		bound = "TIME"
	}
	if options.AllowsEqualPayments {
		return "--allow-equal-payments-before " + bound + ", since the earlier run has allowed equal payments too"
	}
	return "--allow-equal-payments-before " + bound + " for this file, or --allow-equal-payments for a job that repeats its rows daily"
}

func (p *Plan) addEqualPayment(index int, detail string) {
	p.addDefect(index, iso20022.NewError("AM05", "%s", detail))
	p.invalid.HasEqualPayment, p.invalid.equalPaymentFlags = true, "--allow-equal-payments"
}

// findEqualPayments returns payments whose Index is that in p.Results.
func (p *Plan) findEqualPayments(ctx context.Context, indexes []int) ([]client.EqualPayment, error) {
	parts := slices.Collect(slices.Chunk(indexes, maxChunkLength))
	payments := make([][]client.EqualPayment, len(parts))
	err := runConcurrently(ctx, searchConcurrency, len(parts), func(ctx context.Context, partIndex int) (err error) {
		payments[partIndex], err = p.node.FindEqualPayments(ctx, p.listRequests(parts[partIndex]))
		for offset := range payments[partIndex] {
			payment := &payments[partIndex][offset]
			payment.Index = parts[partIndex][payment.Index]
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	former, err := p.findPaymentsToFormerCreditors(ctx, indexes)
	found := slices.Concat(slices.Concat(payments...), former)
	slices.SortStableFunc(found, func(left, right client.EqualPayment) int { return cmp.Compare(left.Index, right.Index) })
	return slices.CompactFunc(found, func(left, right client.EqualPayment) bool { return left.Index == right.Index }), err
}

// checkMixedOrigins refuses equal rows of which only one states an ID, since execution would reject the second.
func (p *Plan) checkMixedOrigins() error {
	if derivedCount := len(p.file.derivedIndexes); derivedCount == 0 || derivedCount == len(p.Results) {
		return nil
	}
	type rowKey struct {
		creditor, amount, currency string
		digest                     protocol.Hash
		hasID                      bool
	}
	indexesByKey := map[rowKey]int{}
	return p.file.options.runSteps(len(p.Results), func(first, end int) {
		for index := first; index < end; index++ {
			if !p.Results[index].isOpen() {
				continue
			}
			transfer := &p.file.Payments[index].Transfer
			digest := paymentcontent.Describe([]byte(transfer.CreditAccount), []byte(transfer.Memo)).Digest
			key := rowKey{transfer.Creditor, transfer.Amount, transfer.Currency, digest, transfer.ID != ""}
			indexesByKey[key] = index
			key.hasID = !key.hasID
			otherIndex, isFound := indexesByKey[key]
			if isFound && (p.Results[index].Status == StatusUnsent || p.Results[otherIndex].Status == StatusUnsent) {
				p.addEqualPayment(index, fmt.Sprintf("it equals %s, and only one of them has an ID", p.file.formatLabel(p.Results[otherIndex].Number)))
			}
		}
	})
}
