package paymentfile

import (
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// loadEarlierRetries sets attempts.isRetriedByMessage for each payment that this run could retry again.
func (f *File) loadEarlierRetries(ctx context.Context, node Node, history []attempts) error {
	var indexes []int
	for index, earlier := range history {
		if f.options.RetriesRejected && f.options.RetriesOncePerMessage && isUnpaid(earlier.last) {
			indexes = append(indexes, index)
		}
	}
	return lookUpRange(ctx, 0, len(indexes), func(ctx context.Context, offset int) (err error) {
		payment, earlier := &f.Payments[indexes[offset]], &history[indexes[offset]]
		for rejectionCount, id := 0, ""; id != earlier.last.ID && !earlier.isRetriedByMessage && err == nil; rejectionCount++ {
			if id = earlier.last.ID; payment.ordinal > 0 {
				id = f.deriveID(payment.ordinal, rejectionCount)
			}
			earlier.isRetriedByMessage, err = f.hasEqualRetry(ctx, node, id, rejectionCount > 0, &payment.Transfer)
		}
		return err
	})
}

// hasEqualRetry reports whether an attempt of id equals transfer, with the MsgId in its memo, and follows another attempt. With isSuccessor, each one does.
func (f *File) hasEqualRetry(ctx context.Context, node Node, id string, isSuccessor bool, transfer *client.TransferRequest) (bool, error) {
	attempt, err := f.findOperation(ctx, node, id)
	for attempt != nil {
		if hasSameMessageID(transfer.Memo, attempt.Memo) && f.findChangedField(transfer, attempt) == "" && (isSuccessor || attempt.RetryOf != nil) {
			return true, nil
		} else if attempt.RetryOf == nil {
			break
		}
		position := *attempt.RetryOf
		page, err := node.ReadLedger(ctx, client.LedgerQuery{From: position, Limit: 1})
		if err != nil && !client.IsAbsent(err) {
			return false, fmt.Errorf("the search for earlier payments failed: %w", err)
		}
		attempt = nil
		// A client can sign any retry_of.
		if len(page.Entries) > 0 && page.Entries[0].ID == id && (page.Entries[0].RetryOf == nil || *page.Entries[0].RetryOf < position) {
			attempt = &page.Entries[0].Operation
		}
	}
	return false, err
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
