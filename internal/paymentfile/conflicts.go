package paymentfile

import (
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
)

// resolveConflicts replaces each conflict by the state of the stored attempt, if that is the same payment. The node
// also compares the headers of the message, so its conflict does not prove that the payment is unpaid.
// A conflict that it could not check becomes an empty response.
func (p *Plan) resolveConflicts(ctx context.Context, indexes []int, responses []client.Result, options client.Options) error {
	var offsets []int
	conflicts := map[int]client.Result{}
	for offset, response := range responses {
		if response.Error != nil && response.Error.Code == client.CodeIDConflict {
			offsets, conflicts[offset], responses[offset] = append(offsets, offset), response, client.Result{}
		}
	}
	options.OmitMemos = false
	return runConcurrently(ctx, lookupConcurrency, len(offsets), func(ctx context.Context, number int) error {
		offset := offsets[number]
		index := indexes[offset]
		request, payment := &p.requests[index], &p.file.Payments[index]
		attempt, err := p.node.GetTransfer(ctx, p.file.network.Member, request.ID, options)
		if err == nil {
			err = restoreMemo(ctx, p.node, payment, &attempt)
		}
		if err != nil {
			return err
		}
		if p.file.findChangedField(&payment.Transfer, &attempt) != "" {
			responses[offset] = conflicts[offset]
			return nil
		}
		responses[offset].Operation, p.Results[index].IsRepeat = &attempt, true
		if options.Wait && isInTransit(attempt.Status) {
			return fmt.Errorf("the timeout passed while %s was %s", p.file.formatLabel(payment.Number), attempt.Status)
		}
		return nil
	})
}
