package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// linkedIDDomain and the derivation in deriveLinkedID never change: a new ID for an old return would pay it again.
const linkedIDDomain = "lindqvist linked message 1"

// submissionConcurrency is the number of returns, recalls or cancellations that can share one fsync of the node.
const submissionConcurrency = 64

// link makes a payment a return or a recall.
type link struct {
	originalDebtor, originalID, reason string
	originalPosition                   uint64
	// lacksReturnID is set for a return without a RtrId, which has another ID under each MsgId.
	lacksReturnID bool
	// hasEarlierReturn is set if the original of a return already has a final one.
	hasEarlierReturn bool
	// lacksOriginalID is set if the transaction does not name its original by its ID.
	lacksOriginalID bool
	// mayMeanPendingOriginal is set for such a recall without an OrgnlMsgId, if the member has another node. No search shows
	// the payments that are pending there.
	mayMeanPendingOriginal bool
	// isOriginalMissing is set if the search ended with a missingOriginalError. The other fields are then zero.
	isOriginalMissing bool
}

// getKind returns the kind of the file's operations.
func (f *File) getKind() protocol.OperationKind {
	switch {
	case f.Message == nil || f.Message.GetType() == iso20022.TypeTransfer:
		return protocol.KindTransfer
	case f.Message.GetType() == iso20022.TypeReturn:
		return protocol.KindReturn
	default:
		return protocol.KindRecall
	}
}

// parseLinkedMessage is parseTransactions for a pacs.004 or camt.056. Each transaction needs a search for its original.
func (p *parser) parseLinkedMessage(first, end int) {
	if p.invalid.isSettled() {
		p.appendPayment(Payment{Number: first + 1}) // It has no ID, so the message is not reported as rejected.
		p.invalid.hasUncheckedPayments = true
		return
	}
	payments, defects := make([]Payment, end-first), make([]error, end-first)
	var group sync.WaitGroup
	for offset := range payments {
		group.Go(func() {
			payments[offset].Number = first + offset + 1
			defects[offset] = p.convertLinked(first+offset, &payments[offset])
		})
	}
	group.Wait()
	for offset := range payments {
		p.addPayment(payments[offset], defects[offset])
	}
}

func (p *parser) convertLinked(index int, payment *Payment) error {
	summary, transfer := &p.Message.Transactions[index], &payment.Transfer
	source, err := p.Message.GetPayment(index)
	if err != nil {
		return err
	}
	var candidates []client.Operation
	var memoErr, reasonErr error
	transfer.Memo, memoErr = source.EncodeMemo()
	original, err := p.findOriginal(source, &candidates)
	returnID, idErr := p.selectReturnID(payment, summary.InstructionID, candidates, original)
	if idErr != nil {
		return idErr
	}
	if earlier, earlierErr := p.findEarlierOriginal(payment, returnID, candidates, original); earlier != nil || earlierErr != nil {
		original, err = earlier, earlierErr
	}
	if err != nil {
		payment.link.isOriginalMissing = errors.As(err, new(missingOriginalError))
		return err
	}
	transfer.ID = p.deriveLinkedID(original, returnID)
	transfer.ExpiresAt, payment.isCopy = p.options.ExpiresAt, isCopy(source)
	payment.link = link{originalDebtor: original.Debtor, originalID: original.ID, originalPosition: *cmp.Or(original.Position, new(uint64))}
	payment.link.lacksOriginalID = !isNamedByID(source.Transaction, original)
	payment.link.mayMeanPendingOriginal = p.getKind() == protocol.KindRecall && payment.link.lacksOriginalID &&
		findOriginalMessageID(source) == "" && p.countSecondaryNodes() > 0
	payment.link.lacksReturnID = p.getKind() == protocol.KindReturn && !iso20022.IsProvided(summary.InstructionID)
	payment.link.hasEarlierReturn = p.getKind() == protocol.KindReturn && original.ReturnedAmount != ""
	payment.link.reason, reasonErr = findReason(source)
	if err := cmp.Or(checkInstructions(source, p.network.Name), memoErr, reasonErr); err != nil {
		return permanentError{err}
	}
	err = p.checkTimes(source, payment)
	if p.getKind() == protocol.KindRecall {
		transfer.Creditor, transfer.CreditAccount, transfer.DebitAccount = original.Creditor, original.CreditAccount, original.DebitAccount
		transfer.Amount, transfer.Currency = original.Amount, original.Currency
		return cmp.Or(err, p.checkRoute(source, original.Creditor))
	}
	transfer.Creditor, transfer.CreditAccount, transfer.DebitAccount = original.Debtor, original.DebitAccount, original.CreditAccount
	if summary.Currency != original.Currency {
		return permanentError{iso20022.NewError("AM03", "RtrdIntrBkSttlmAmt is in %.10q, but the original is in %s", summary.Currency, original.Currency)}
	}
	return cmp.Or(p.setStatedMoney(transfer, summary), err, p.checkRoute(source, original.Debtor))
}

// selectReturnID returns the RtrId or CxlId statedID, or the message's ID if that is empty. Releases up to 0.4.0 take NOTPROVIDED
// for an ID, and would pay the return again under it. So it stays the ID unless another message holds it for match, which may be nil.
func (p *parser) selectReturnID(payment *Payment, statedID string, candidates []client.Operation, match *client.Operation) (string, error) {
	statedID, messageID := strings.TrimSpace(statedID), strings.TrimSpace(p.Message.ID)
	if statedID == "" || iso20022.IsProvided(statedID) {
		return cmp.Or(statedID, messageID), nil
	}
	count := len(candidates)
	ids := make([]string, 2*count)
	for index := range candidates {
		ids[index], ids[count+index] = p.deriveLinkedID(&candidates[index], statedID), p.deriveLinkedID(&candidates[index], messageID)
	}
	history, err := p.findAttempts(payment, ids)
	if err != nil {
		return "", err
	}
	isOwn := func(attempt *client.Operation) bool { return hasSameMessageID(payment.Transfer.Memo, attempt.Memo) }
	hasMemo := func(attempt *client.Operation) bool { return attempt.Memo != "" }
	usesMessageID := hasAttempt(history[count:])
	for _, earlier := range history[:count] {
		if slices.ContainsFunc(earlier.all, isOwn) {
			return statedID, nil
		} else if match != nil && earlier.firstID == p.deriveLinkedID(match, statedID) && slices.ContainsFunc(earlier.all, hasMemo) && !isUnpaid(earlier.last) {
			usesMessageID = true
		}
	}
	if usesMessageID {
		return messageID, nil
	}
	return statedID, nil
}

// deriveLinkedID does not depend on the amount, so a changed return meets its earlier attempt.
func (f *File) deriveLinkedID(original *client.Operation, returnID string) string {
	return hashID(0, linkedIDDomain, getIDScope(f.network), f.network.Member, f.Message.GetType(), original.Debtor, original.ID, returnID)
}

// findReason returns the first reason code of the transaction, or else of its original message. The memo has them all.
func findReason(source *iso20022.Payment) (string, error) {
	root := joinSections(source)
	for _, path := range []string{"TxInf/RtrRsnInf/Rsn", "TxInf/CxlRsnInf/Rsn", "GrpHdr/OrgnlGrpInf/RtrRsnInf/Rsn", "Assgnmt/OrgnlGrpInfAndCxl/CxlRsnInf/Rsn"} {
		reason := root.FindChild(path)
		if reason == nil {
			continue
		}
		code := cmp.Or(reason.GetValue("Cd"), "NARR") // A proprietary reason stays in the memo.
		if err := protocol.ValidateReason(code); err != nil {
			return "", iso20022.NewError("CH16", "%s/Cd: %v", path, err)
		}
		return code, nil
	}
	return "", iso20022.NewError("CH21", "there is no RtrRsnInf/Rsn or CxlRsnInf/Rsn")
}

// submitLinked is Node.SubmitTransfers for the returns or recalls with the given indexes. It keeps no order.
func (p *Plan) submitLinked(ctx context.Context, indexes []int, options client.Options) ([]client.Result, error) {
	results := make([]client.Result, len(indexes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(submissionConcurrency)
	resultIndexes := make([]int, len(indexes))
	for resultIndex := range resultIndexes {
		resultIndexes[resultIndex] = resultIndex
	}
	// Each proof reads the block of its original, so originals in one block are sent together.
	slices.SortStableFunc(resultIndexes, func(left, right int) int {
		return cmp.Compare(p.file.Payments[indexes[left]].link.originalPosition, p.file.Payments[indexes[right]].link.originalPosition)
	})
	for _, resultIndex := range resultIndexes {
		index := indexes[resultIndex]
		group.Go(func() error {
			operation, err := p.submitOneLinked(ctx, &p.requests[index], p.file.Payments[index].link, options)
			problem, isProblem := errors.AsType[*client.Problem](err)
			switch {
			case isProblem && !problem.IsRetryable:
				results[resultIndex].Error, err = problem, nil
			case operation.Status != "":
				results[resultIndex].Operation = &operation
			}
			return err
		})
	}
	return results, group.Wait()
}

func (p *Plan) submitOneLinked(ctx context.Context, request *client.TransferRequest, link link, options client.Options) (client.Operation, error) {
	if p.file.getKind() == protocol.KindRecall {
		return p.node.RecallTransfer(ctx, client.RecallRequest{
			ID: request.ID, OriginalID: link.originalID, Reason: link.reason, Memo: request.Memo, ExpiresAt: request.ExpiresAt,
		}, options)
	}
	return p.node.ReturnTransfer(ctx, p.buildReturn(request, link), options)
}

func (p *Plan) buildReturn(request *client.TransferRequest, link link) client.ReturnRequest {
	return client.ReturnRequest{
		ID: request.ID, OriginalDebtor: link.originalDebtor, OriginalID: link.originalID, Amount: request.Amount, Reason: link.reason, Memo: request.Memo, ExpiresAt: request.ExpiresAt,
		AllowsEqualPayments: p.file.options.AllowsEqualPayments,
	}
}

// hasUnidentifiedLink reports whether the original of a return or recall was not found, so that an earlier attempt would not be either.
func (f *File) hasUnidentifiedLink() bool {
	return f.getKind() != protocol.KindTransfer && slices.ContainsFunc(f.Payments, func(payment Payment) bool { return payment.Transfer.ID == "" })
}

func (f *File) hasMissingOriginal() bool {
	return slices.ContainsFunc(f.Payments, func(payment Payment) bool { return payment.link.isOriginalMissing })
}
