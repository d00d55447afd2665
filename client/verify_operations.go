package client

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxConcurrentReceiptCount bounds the receipts that the verification of one batch requests at once.
const maxConcurrentReceiptCount = 16

func (o *Operation) hasReceipt() bool {
	return o.Status == StatusReserved || o.Status == StatusFinal || o.Status == StatusRejected || (o.Status == StatusExpired && o.Position != nil)
}

// verifyLookup replaces operation by what a receipt proves. Any status without a receipt becomes pending, and so
// does an entry that may not be its ID's outcome.
func (c *Client) verifyLookup(ctx context.Context, endpoint Endpoint, operation *Operation, debtor, id string, options Options) error {
	hasReceipt := operation.hasReceipt()
	*operation = Operation{ID: id, Debtor: debtor, Status: StatusPending, OmitsUnprovenFields: true}
	if !hasReceipt {
		return nil
	}
	proven, err := c.fetchProvenEntry(ctx, endpoint, debtor, id, Options{OmitMemos: options.OmitMemos})
	if err == nil && proven.checkSelection(Options{}) == nil {
		if *operation = proven.describeOperation(); !options.OmitMemos {
			c.addOriginalMemo(ctx, endpoint, operation, proven)
		}
	}
	return err
}

// verifyBatchResults is verifyLookup for each result, and also requires the content that was signed. outcomes holds, by index,
// the terminal states that the call has proven, so that the nodes' turns add up for a batch whose receipts take longer than one.
func (c *Client) verifyBatchResults(ctx context.Context, endpoint Endpoint, results []Result, outcomes []*Operation, batch *protocol.Batch, omitMemos bool) error {
	if err := checkResults(results, len(batch.Operations)); err != nil {
		return err
	}
	if err := c.adoptBatchGenesis(ctx, endpoint, batch); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReceiptCount)
	var hasNewOutcome atomic.Bool
	for index := range results {
		if outcomes[index] != nil {
			results[index] = Result{Operation: outcomes[index]}
			continue
		}
		group.Go(func() error {
			err := c.verifyBatchResult(ctx, endpoint, results[index], batch.Operations[index], omitMemos)
			if operation := results[index].Operation; err == nil && ctx.Err() == nil && operation != nil && operation.Status.IsTerminal() {
				outcomes[index] = operation
				hasNewOutcome.Store(true)
			}
			return err
		})
	}
	err := group.Wait()
	if err != nil && hasNewOutcome.Load() {
		return fmt.Errorf("%w: %w", errPartlyVerified, err)
	}
	return err
}

func (c *Client) verifyBatchResult(ctx context.Context, endpoint Endpoint, result Result, signed protocol.Operation, omitMemos bool) error {
	switch {
	case result.Error != nil && !result.Error.IsRetryable:
		return result.Error
	case result.Error != nil:
		result.Error.removeUnprovenFields()
		return nil //nolint:nilerr // A retryable refusal stays the item's result.
	case !result.hasReceipt():
		*result.Operation = Operation{Type: signed.Kind.String(), ID: signed.ID.String(), Status: StatusPending, OmitsUnprovenFields: true}
		return nil
	}
	proven, err := c.fetchProvenEntry(ctx, endpoint, result.Debtor, signed.ID.String(), Options{OmitMemos: omitMemos})
	if err != nil {
		return err
	}
	if signed.IsAfterEntry(proven.entry.Position) {
		return fmt.Errorf("the entry of %s/%s at position %d precedes the signed attempt", proven.Debtor, proven.ID, proven.entry.Position)
	}
	if !hasSignedContent(proven.entry.Operation, signed) {
		return fmt.Errorf("the entry of %s/%s at position %d differs from the signed operation", proven.Debtor, proven.ID, proven.Position)
	}
	if *result.Operation = proven.describeOperation(); !omitMemos {
		c.addOriginalMemo(ctx, endpoint, result.Operation, proven)
	}
	return nil
}

// hasSignedContent reports whether executed is an attempt of signed, or the cancellation of its member's ID.
func hasSignedContent(executed *protocol.Operation, signed protocol.Operation) bool {
	if executed.GetKey() != signed.GetKey() {
		return false
	}
	signed.ExpiresAtMs = executed.ExpiresAtMs // Attempts of one ID differ in their expiry and predecessor.
	signed.SetPredecessor(executed.GetPredecessor())
	return executed.Kind == protocol.KindCancellation || bytes.Equal(signed.AppendCore(nil), executed.AppendCore(nil))
}

// addOriginalMemo gives operation the memo of its transfer if proven is an applied decision. The memo is unreadable
// unless the transfer's receipt discloses it or proves that there is none.
func (c *Client) addOriginalMemo(ctx context.Context, endpoint Endpoint, operation *Operation, proven provenEntry) {
	if !proven.entry.Operation.Kind.IsDecision() || proven.entry.Outcome != protocol.OutcomeApplied {
		return
	}
	link, _ := proven.entry.Operation.DecodeLink() // Execution decoded it.
	options := Options{Position: &link.Position}
	original, err := c.fetchProvenEntry(ctx, endpoint, operation.OriginalDebtor, operation.OriginalID, options)
	if err != nil || original.checkSelection(options) != nil {
		operation.IsMemoUnreadable = true
		return
	}
	transfer := original.describeOperation()
	operation.Memo, operation.Payment, operation.IsMemoUnreadable = transfer.Memo, transfer.Payment, transfer.IsMemoUnreadable
}
