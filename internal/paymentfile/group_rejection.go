package paymentfile

import (
	"context"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
)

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
