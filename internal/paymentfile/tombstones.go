package paymentfile

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A lack of funds does not consume an ID, so a retry_of can still pay it. Every release retries a payment without a stated
// ID under its next derived ID, which the ledger does not link to the rejected one. So a tombstone first consumes the rejected
// ID: an attempt between two accounts of the member that do not exist. See journal/bug-retry-across-releases-pays-twice.md.

// tombstoneAccountPrefix and the next derived ID name both accounts of a tombstone.
const tombstoneAccountPrefix = "retried-as-"

// buildTombstone returns the request that consumes the ID of attempt, or nil unless attempt lacked funds or is a
// tombstone that has not consumed it. The request is the same in every run.
func (f *File) buildTombstone(attempt *client.Operation, nextID string) *client.TransferRequest {
	account := tombstoneAccountPrefix + nextID
	var retryOf *uint64
	switch {
	case f.lackedFunds(attempt):
		retryOf = attempt.Position
	case isTombstone(attempt) && attempt.Status != client.StatusRejected:
		retryOf = cmp.Or(attempt.MarkerPosition, attempt.RetryOf)
	default:
		return nil
	}
	// The ledger checks the accounts first, so the currency of a transfer that lacked funds exists.
	currency := f.findCurrency(attempt.Currency)
	tombstone := &client.TransferRequest{
		ID: attempt.ID, RetryOf: retryOf, DebitAccount: account, Creditor: f.network.Member, CreditAccount: account,
		Amount: protocol.FormatAmount(1, currency.Exponent), Currency: currency.Code,
	}
	if parseLabelCount(attempt) > 0 {
		tombstone.Label = attempt.Label
	}
	return tombstone
}

// findCurrency returns the currency with code, which must exist.
func (f *File) findCurrency(code string) client.Currency {
	return f.network.Currencies[slices.IndexFunc(f.network.Currencies, func(currency client.Currency) bool { return currency.Code == code })]
}

func isTombstone(attempt *client.Operation) bool {
	return attempt.RetryOf != nil && strings.HasPrefix(attempt.DebitAccount, tombstoneAccountPrefix) && attempt.DebitAccount == attempt.CreditAccount
}

// ParseTombstone returns the ID of the retry that operation names, if that is a tombstone. operation may be nil.
func ParseTombstone(operation *protocol.Operation) (retryID protocol.OperationID, isValid bool) {
	if operation == nil || operation.Kind != protocol.KindTransfer || operation.Creditor != operation.Member || !bytes.Equal(operation.DebitAccount, operation.CreditAccount) {
		return retryID, false
	}
	text, hasPrefix := bytes.CutPrefix(operation.DebitAccount, []byte(tombstoneAccountPrefix))
	retryID, err := uuid.ParseBytes(text)
	return retryID, hasPrefix && err == nil
}

// restoreRejection returns the rejection of payment that tombstone hides from look-ups. Its time is an upper bound.
func restoreRejection(payment *Payment, tombstone *client.Operation) *client.Operation {
	transfer := &payment.Transfer
	rejection := &client.Operation{
		Type: tombstone.Type, ID: tombstone.ID, Status: client.StatusRejected, Reason: "AM04", ReasonDetail: "the debit account has insufficient funds",
		Position: tombstone.RetryOf, Time: cmp.Or(tombstone.Time, tombstone.ExpiresAt), DebitAccount: transfer.DebitAccount, Creditor: transfer.Creditor,
		CreditAccount: transfer.CreditAccount, Amount: transfer.Amount, Currency: transfer.Currency, Memo: transfer.Memo,
	}
	rejection.Label = tombstone.Label
	return rejection
}

// revertHiddenPayments gives the payments at indexes whose rejections a tombstone hides the accounts and amounts of those
// entries, unless the node has pruned them.
func (f *File) revertHiddenPayments(ctx context.Context, node Node, history []attempts, indexes []int) error {
	return lookUpRange(ctx, 0, len(indexes), func(ctx context.Context, offset int) error {
		earlier, transfer := history[indexes[offset]], &f.Payments[indexes[offset]].Transfer
		if !earlier.isRestored {
			return nil
		}
		entry, err := f.readHiddenRejection(ctx, node, earlier.last.ID, *earlier.last.Position)
		if entry != nil {
			transfer.DebitAccount, transfer.Creditor, transfer.CreditAccount = entry.DebitAccount, entry.Creditor, entry.CreditAccount
			transfer.Amount, transfer.Currency = entry.Amount, entry.Currency
		}
		return err
	})
}

// readHiddenRejection returns the entry at position if it rejects id for a lack of funds, and the node holds it. Otherwise it returns nil.
func (f *File) readHiddenRejection(ctx context.Context, node Node, id string, position uint64) (*client.Operation, error) {
	page, err := node.ReadLedger(ctx, client.LedgerQuery{From: position, Limit: 1})
	if err != nil && !client.IsAbsent(err) {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	for _, entry := range page.Entries {
		if entry.ID == id && f.lackedFunds(&entry.Operation) {
			return &entry.Operation, nil
		}
	}
	return nil, nil
}

// sendTombstones returns once no earlier ID of a payment to send can pay.
func (p *Plan) sendTombstones(ctx context.Context) error {
	var indexes []int
	var tombstones []client.TransferRequest
	for index := range p.Results {
		if p.Results[index].Status == StatusUnsent {
			tombstones = append(tombstones, p.history[index].tombstones...)
			indexes = append(indexes, slices.Repeat([]int{index}, len(p.history[index].tombstones))...)
		}
	}
	// A tombstone encodes to less than maxChunkSizeBytes / maxChunkLength.
	for first := 0; first < len(tombstones); first += maxChunkLength {
		page := tombstones[first:min(first+maxChunkLength, len(tombstones))]
		responses, err := p.node.SubmitTransfers(ctx, page, client.Options{Wait: true, OmitMemos: true})
		if err == nil {
			err = lookUpRange(ctx, 0, len(page), func(ctx context.Context, offset int) error {
				if err := p.checkTombstone(ctx, &page[offset], responses[offset]); err != nil {
					return fmt.Errorf("%s: %w", p.file.formatLabel(p.Results[indexes[first+offset]].Number), err)
				}
				return nil
			})
		}
		if err != nil {
			return fmt.Errorf("no payment was sent, because a retry first consumes the ID that lacked funds: %w", err)
		}
	}
	return nil
}

// checkTombstone fails unless response shows that the ID of tombstone is unpaid and consumed.
func (p *Plan) checkTombstone(ctx context.Context, tombstone *client.TransferRequest, response client.Result) error {
	problem := response.Error
	switch {
	case problem == nil && response.Status == client.StatusRejected && !p.file.lackedFunds(response.Operation):
		return nil
	case problem == nil:
		return newRepeatProblem("the attempt that consumes %s is %s", tombstone.ID, response.Status)
	case problem.Field == "retry_of":
		// A look-up does not show that protocol version 1 rejected a transfer, which consumed its ID also for a lack of funds.
		last, err := p.file.findOperation(ctx, p.node, tombstone.ID)
		if err != nil || (p.file.lackedFunds(last) && *last.Position == *tombstone.RetryOf) {
			return err
		}
	case problem.Code != client.CodeIDConflict:
		return problem
	}
	return newRepeatProblem("another attempt has followed the rejection of %s", tombstone.ID)
}

// newRepeatProblem describes a state that the next run resolves.
func newRepeatProblem(format string, arguments ...any) *client.Problem {
	return &client.Problem{
		Type: "urn:lindqvist:problem:" + string(client.CodeUnavailable), Title: http.StatusText(http.StatusServiceUnavailable), Status: http.StatusServiceUnavailable,
		Code: client.CodeUnavailable, IsRetryable: true, Detail: fmt.Sprintf(format+"; send the file again", arguments...),
	}
}
