package paymentfile

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A node does not know the payments that are in transit from another node of its member, or from a disk that it lost.
// A changed file could pay one of them again under another ordinal. So the payments without an ID that a run adds to
// a reference are a segment, whose first payment reaches the ledger before the others leave. Its label has their
// count and digest. Protocol version 1 has no labels. See journal/payment-file-ids.md.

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

// completeLabel adds the memo suffix to the label of the new segment. It is no part of planning, so that the dry run
// of a new file needs only the scope read.
func (p *Plan) completeLabel(ctx context.Context) error {
	indexes := p.file.newSegment
	if len(indexes) == 0 || p.Results[indexes[0]].IsRepeat {
		return nil
	}
	suffix, err := p.file.computeMemoSuffix(ctx, p.node, indexes)
	p.requests[indexes[0]].Label = p.file.Payments[indexes[0]].Transfer.Label + suffix
	return err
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

// planSegments compares the file with the segments of earlier runs, and sets the labels and stage ends. It reports
// whether labels cover every payment without an ID.
func (f *File) planSegments(ctx context.Context, node Node, history []attempts) (isLabeled bool, _ error) {
	isUnknown := func(index int) bool { return history[index].last == nil }
	isKnown := func(index int) bool { return !isUnknown(index) }
	for indexes := f.listDerivedIndexes(); len(indexes) > 0; {
		first, last := &f.Payments[indexes[0]], history[indexes[0]].last
		hasStarted := last != nil && (last.Status != client.StatusExpired || last.ID != f.deriveID(first.ordinal, 0))
		if !hasStarted && f.network.ProtocolVersion >= protocol.Version2 && !slices.ContainsFunc(indexes[1:], isKnown) {
			first.Transfer.Label, first.isStageEnd, f.newSegment = f.computeLabel(indexes), true, indexes
			return true, nil
		}
		count := parseLabelCount(last)
		switch {
		case count <= 0:
			return false, nil
		case count > len(indexes):
			return false, f.newLongerFileError()
		case slices.ContainsFunc(indexes[:count], isUnknown):
			if err := f.checkLabel(ctx, node, last.Label, indexes[:count]); err != nil {
				return false, err
			}
		}
		first.Transfer.Label, first.isStageEnd, indexes = last.Label, true, indexes[count:]
	}
	return true, nil
}

// parseLabelCount returns the length of the segment that attempt starts, or 0. attempt may be nil.
func parseLabelCount(attempt *client.Operation) (count int) {
	if attempt != nil {
		_, _ = fmt.Sscanf(attempt.Label, labelFormat, &count, new(string)) // Any other label leaves count at 0.
	}
	return count
}
