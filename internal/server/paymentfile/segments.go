package paymentfile

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node does not know the payments that are in transit from another node of its member, or from a disk that it lost.
// A changed file could pay one of them again under another ordinal. So the payments without an ID that a run adds to
// a reference are a segment, whose first payment reaches the ledger before the others leave. Its label has their
// count and digest. Protocol version 1 has no labels. See journal/payment-file-ids.md.

const labelFormat = "file %d %s"

// computeLabel returns the label of the payments at indexes. It is public, so it covers no memo.
func (f *File) computeLabel(indexes []int) string {
	hasher := sha256.New()
	for _, index := range indexes {
		transfer := &f.Payments[index].Transfer
		hasher.Write([]byte(transfer.DebitAccount + "\n" + transfer.Creditor + "\n" + transfer.CreditAccount + "\n" + transfer.Amount + "\n" + transfer.Currency + "\n"))
	}
	return fmt.Sprintf(labelFormat, len(indexes), fmt.Sprintf("%.12x", hasher.Sum(nil)))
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
func (f *File) planSegments(history []attempts) (isLabeled bool, _ error) {
	isUnknown := func(index int) bool { return history[index].last == nil }
	isKnown := func(index int) bool { return !isUnknown(index) }
	for indexes := f.listDerivedIndexes(); len(indexes) > 0; {
		first, last := &f.Payments[indexes[0]], history[indexes[0]].last
		hasStarted := last != nil && (last.Status != client.StatusExpired || last.ID != f.deriveID(first.ordinal, 0))
		if !hasStarted && f.network.ProtocolVersion >= protocol.Version2 && !slices.ContainsFunc(indexes[1:], isKnown) {
			first.Transfer.Label, first.isStageEnd = f.computeLabel(indexes), true
			return true, nil
		}
		count := parseLabelCount(last)
		switch {
		case count <= 0:
			return false, nil
		case count > len(indexes):
			return false, f.newLongerFileError()
		case last.Label != f.computeLabel(indexes[:count]) && slices.ContainsFunc(indexes[:count], isUnknown):
			return false, fmt.Errorf("--reference %q belongs to an unfinished file with other payments, which may still be in transit. %s", f.statedReference, changedFileAdvice)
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
