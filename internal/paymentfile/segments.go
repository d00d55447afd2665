package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// A node does not know the payments that are in transit from another node of its member, or from a disk that it lost.
// A changed file could pay one of them again under another ordinal. So the payments without an ID that a run adds to
// a reference are a segment, whose first payment reaches the ledger before the others leave. Its label has their
// count and digest. A retry can change payments, so the first one in a segment does the same for the others.
// Protocol version 1 has no labels. See journal/payment-file-ids.md.

const labelFormat = "file %d %s"

// computeLabel returns the label of the payments at indexes, without its memo suffix.
func (f *File) computeLabel(indexes []int) string {
	hasher := sha256.New()
	for _, index := range indexes {
		hasher.Write([]byte(f.formatPublicFields(index)))
	}
	return fmt.Sprintf(labelFormat, len(indexes), fmt.Sprintf("%.12x", hasher.Sum(nil)))
}

// computeMemoSuffix returns what a label needs to tell apart the payments at indexes that differ only in their memos,
// or "" if there are none. The node keys the digest, so that no other member can confirm a guessed memo.
func (f *File) computeMemoSuffix(ctx context.Context, node Node, indexes []int) (string, error) {
	counts := map[string]int{}
	for _, index := range indexes {
		counts[f.formatPublicFields(index)]++
	}
	if len(counts) == len(indexes) {
		return "", nil
	}
	hasher := sha256.New()
	for _, index := range indexes {
		if counts[f.formatPublicFields(index)] == 1 {
			continue
		}
		content, err := f.encodePrivateFields(index)
		if err != nil {
			return "", err
		}
		hasher.Write(codec.AppendBytes(nil, content))
	}
	digest, err := node.ComputeKeyedDigest(ctx, hex.EncodeToString(hasher.Sum(nil)))
	return fmt.Sprintf(" %.24s", digest), err
}

func (f *File) formatPublicFields(index int) string {
	transfer := &f.Payments[index].Transfer
	return transfer.DebitAccount + "\n" + transfer.Creditor + "\n" + transfer.CreditAccount + "\n" + transfer.Amount + "\n" + transfer.Currency + "\n"
}

// encodePrivateFields omits the headers of a message, which change when it is sent again.
func (f *File) encodePrivateFields(index int) ([]byte, error) {
	if f.Message == nil {
		return []byte(f.Payments[index].Transfer.Memo), nil
	}
	payment, err := f.Message.GetPayment(index)
	if err != nil {
		return nil, err
	}
	return json.Marshal(payment.Transaction)
}

// checkLabel fails unless label is that of the payments at indexes.
func (f *File) checkLabel(ctx context.Context, node Node, label string, indexes []int) error {
	suffix, err := f.computeMemoSuffix(ctx, node, indexes)
	if err == nil && label != f.computeLabel(indexes)+suffix {
		err = fmt.Errorf("--reference %q belongs to an unfinished file with other payments, which may still be in transit. %s", f.statedReference, changedFileAdvice)
	}
	return err
}

// completeLabels labels the first new attempt of each segment. It is no part of planning, so that the dry run
// of a new file needs only the scope read.
func (p *Plan) completeLabels(ctx context.Context) error {
	for index, indexes := range p.segmentsByLabelIndex {
		suffix, err := p.file.computeMemoSuffix(ctx, p.node, indexes)
		if err != nil {
			return err
		}
		p.requests[index].Label = p.file.computeLabel(indexes) + suffix
	}
	return nil
}

// planStages selects the requests that carry a label, and makes the first retry of each segment a stage end. Without
// labels, the last retry also precedes any appended payment, which could be the same one in another row.
func (p *Plan) planStages() {
	p.segmentsByLabelIndex = map[int][]int{}
	listRetries := func(indexes []int) []int {
		return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return p.history[index].last == nil || p.Results[index].Status != StatusUnsent })
	}
	unlabeled := p.file.listDerivedIndexes()
	for _, indexes := range p.file.segments {
		if retries := listRetries(indexes); len(retries) > 0 {
			// An approval covers the label, so the rest of an unfinished retry stays without one while that retry's label covers it.
			needsLabel := func(index int) bool {
				return p.history[index].last.Label != "" || p.requests[index].ExpiresAt.After(p.file.retryEndTimes[indexes[0]])
			}
			if slices.ContainsFunc(retries, needsLabel) {
				p.file.Payments[retries[0]].isStageEnd, p.segmentsByLabelIndex[retries[0]] = true, indexes
			}
		}
		unlabeled = unlabeled[len(indexes):]
	}
	if retries := listRetries(unlabeled); len(retries) > 0 {
		p.file.Payments[retries[0]].isStageEnd, p.file.Payments[retries[len(retries)-1]].isStageEnd = true, true
	}
	if indexes := p.file.newSegment; len(indexes) > 0 {
		p.segmentsByLabelIndex[indexes[0]] = indexes
	}
	p.refuseAfterUnsentStageEnd()
}

// refuseAfterUnsentStageEnd refuses the payments without an ID that follow a stage end which cannot reach the ledger.
func (p *Plan) refuseAfterUnsentStageEnd() {
	var cause error
	for _, index := range p.file.listDerivedIndexes() {
		if payment, result := &p.file.Payments[index], &p.Results[index]; cause != nil && result.Status == StatusUnsent {
			p.refusePayment(index, cause)
		} else if cause == nil && payment.isStageEnd && !result.isOpen() && p.history[index].last == nil {
			cause = iso20022.NewError("NARR", "it can only follow %s, which cannot be sent; correct that, or send this payment under its own reference", p.file.formatLabel(payment.Number))
		}
	}
}

// listDerivedIndexes returns the indexes of the payments without an ID, by ordinal.
func (f *File) listDerivedIndexes() (indexes []int) {
	for index := range f.Payments {
		if f.Payments[index].ordinal > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// planSegments compares the file with the segments of earlier runs, and sets the stage ends. It reports
// whether labels cover every payment without an ID.
func (f *File) planSegments(ctx context.Context, node Node, history []attempts) (isLabeled bool, _ error) {
	f.retryEndTimes = map[int]time.Time{}
	isKnown := func(index int) bool { return history[index].last != nil }
	for indexes := f.listDerivedIndexes(); len(indexes) > 0; {
		first := &f.Payments[indexes[0]]
		if f.network.ProtocolVersion >= protocol.Version2 && !slices.ContainsFunc(indexes, isKnown) {
			first.isStageEnd, f.newSegment = true, indexes
			return true, nil
		}
		count := parseLabelCount(history[indexes[0]].last)
		if count <= 0 {
			return false, nil
		} else if count > len(indexes) {
			return false, f.newLongerFileError()
		}
		if err := f.checkSegment(ctx, node, history, indexes[:count]); err != nil {
			return false, err
		}
		first.isStageEnd, f.segments, indexes = true, append(f.segments, indexes[:count]), indexes[count:]
	}
	return true, nil
}

// checkSegment fails if the payments at indexes differ from those that may be in transit: the ones without a known
// attempt, and the unpaid ones that the run with the latest label retried.
func (f *File) checkSegment(ctx context.Context, node Node, history []attempts, indexes []int) error {
	labeled := history[indexes[0]].last
	for _, index := range indexes {
		if last := history[index].last; parseLabelCount(last) == len(indexes) && getFinalPosition(last) > getFinalPosition(labeled) {
			labeled = last
		}
	}
	// A retry has the expiry of its plan. None follows an expired stage end.
	endTime := cmp.Or(labeled.Time, labeled.ExpiresAt).Add(time.Duration(f.network.MaxLifetimeMs) * time.Millisecond)
	mayBeRetried := func(index int) bool {
		last := history[index].last
		return isUnpaid(last) && *cmp.Or(last.DecisionPosition, new(getFinalPosition(last))) < getFinalPosition(labeled)
	}
	if labeled.Status != client.StatusExpired && !f.network.Reference.Time.After(endTime) && slices.ContainsFunc(indexes, mayBeRetried) {
		f.retryEndTimes[indexes[0]] = endTime
		return f.checkLabel(ctx, node, labeled.Label, indexes)
	}
	if !slices.ContainsFunc(indexes, func(index int) bool { return history[index].last == nil }) || f.checkLabel(ctx, node, labeled.Label, indexes) == nil {
		return nil
	}
	reverted := f.revertUnpaidPayments(history, indexes)
	if err := reverted.revertHiddenPayments(ctx, node, history, indexes); err != nil {
		return err
	}
	return reverted.checkLabel(ctx, node, labeled.Label, indexes)
}

// getFinalPosition returns the position of attempt or of its expiry marker, or the maximum if it has none yet.
func getFinalPosition(attempt *client.Operation) uint64 {
	if position := cmp.Or(attempt.MarkerPosition, attempt.Position); position != nil && attempt.Status != client.StatusTentative {
		return *position
	}
	return math.MaxUint64
}

// revertUnpaidPayments returns a copy of f in which the unpaid payments at indexes are as they were sent, since those may be corrected.
func (f *File) revertUnpaidPayments(history []attempts, indexes []int) *File {
	reverted := *f
	reverted.Payments = slices.Clone(f.Payments)
	for _, index := range indexes {
		if last := history[index].last; isUnpaid(last) {
			reverted.Payments[index].Transfer = client.TransferRequest{
				DebitAccount: last.DebitAccount, Creditor: last.Creditor, CreditAccount: last.CreditAccount, Amount: last.Amount, Currency: last.Currency, Memo: last.Memo,
			}
		}
	}
	return &reverted
}

// parseLabelCount returns the length of the segment that attempt starts, or 0. attempt may be nil.
func parseLabelCount(attempt *client.Operation) (count int) {
	if attempt != nil {
		_, _ = fmt.Sscanf(attempt.Label, labelFormat, &count, new(string)) // Any other label leaves count at 0.
	}
	return count
}
