package paymentfile

import (
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
)

// resolveConflicts replaces each conflict by the state of the stored attempt, if that is the same payment. The node
// also compares the label and the headers of the message, so its conflict does not prove that the payment is unpaid.
// A conflict that it could not check becomes an empty response.
func (p *Plan) resolveConflicts(ctx context.Context, indexes []int, responses []client.Result, options client.Options) error {
	var offsets []int
	conflicts := map[int]client.Result{}
	for offset, response := range responses {
		if response.Error != nil && response.Error.Code == client.CodeIDConflict {
			offsets, conflicts[offset], responses[offset] = append(offsets, offset), response, client.Result{}
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	options.OmitMemos = false
	return lookUpRange(ctx, 0, len(offsets), func(ctx context.Context, number int) error {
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
		if request.Label != "" && request.Label != attempt.Label {
			return fmt.Errorf("a concurrent run has sent %s with another label, so its file may differ from this one", p.file.formatLabel(payment.Number))
		}
		if options.Wait && (attempt.Status == client.StatusPending || attempt.Status == client.StatusTentative) {
			return fmt.Errorf("the timeout passed while %s was %s", p.file.formatLabel(payment.Number), attempt.Status)
		}
		return nil
	})
}

// resolveRefusedRetries replaces each refusal of a retry_of by the rejection that it names, if that is still the ID's last attempt.
// A look-up does not show that protocol version 1 rejected a transfer, which consumed its ID also for a lack of funds.
func (p *Plan) resolveRefusedRetries(ctx context.Context, indexes []int, responses []client.Result) error {
	var offsets []int
	for offset, response := range responses {
		if response.Error != nil && response.Error.Field == "retry_of" && p.requests[indexes[offset]].RetryOf != nil {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	return lookUpRange(ctx, 0, len(offsets), func(ctx context.Context, number int) error {
		offset := offsets[number]
		request := &p.requests[indexes[offset]]
		last, err := p.file.findOperation(ctx, p.node, request.ID)
		if p.file.lackedFunds(last) && *last.Position == *request.RetryOf {
			last.ReasonDetail += "; the rejection consumed the ID, so the payment needs a new one"
			responses[offset], p.Results[indexes[offset]].IsRepeat = client.Result{Operation: last}, true
		}
		return err
	})
}
