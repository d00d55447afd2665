package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

// errWaitRefused means that a node refused the repeat of an acknowledged item, which keeps its last known state.
var errWaitRefused = errors.New("the outcome of an acknowledged operation is not known, because its repeat was refused")

// bulkSender sends one request with the items at indexes.
type bulkSender func(indexes []int, options Options) ([]Result, error)

// submitBulk sends items to the bulk route whose path and body have arrayName. It waits for creditors' decisions only
// after every item is sent.
func submitBulk[T any](ctx context.Context, c *Client, arrayName string, items []T, options Options) ([]Result, error) {
	results, indexes := make([]Result, len(items)), listIndexes(len(items))
	send := func(indexes []int, options Options) ([]Result, error) {
		bulk := make([]T, len(indexes))
		for bulkIndex, index := range indexes {
			bulk[bulkIndex] = items[index]
		}
		return postBulk(ctx, c, arrayName, bulk, options)
	}
	isOversized := func(index int) bool {
		body, err := encodeBody(&items[index])
		return err == nil && len(body) > maxCoalescedBodyBytes
	}
	sendOptions := options
	sendOptions.SkipDecisions = true
	sendErr := c.submitInParts(ctx, results, indexes, sendOptions, send, isOversized)
	if errors.Is(sendErr, errEncoding) {
		sendErr = c.submitInParts(ctx, results, refuseUnencodableItems(items, results, sendOptions), sendOptions, send, isOversized)
	}
	if sendErr != nil && !errors.Is(sendErr, errWaitRefused) {
		return results, sendErr
	}
	indexes = indexes[:0]
	for index, result := range results {
		if result.Operation != nil && result.Status == StatusReserved && options.isWaiting(StatusReserved) {
			indexes = append(indexes, index)
		}
	}
	return results, cmp.Or(c.submitInParts(ctx, results, indexes, options, send, isOversized), sendErr)
}

// refuseUnencodableItems gives each item without a JSON or protobuf form an error as its result, and returns the indexes of the
// others that are unresolved.
func refuseUnencodableItems[T any](items []T, results []Result, options Options) (indexes []int) {
	for index := range items {
		_, jsonErr := encodeBody(&items[index])
		_, protobufErr := protobuf.AppendMessage(nil, &items[index])
		if err := cmp.Or(jsonErr, protobufErr); err != nil {
			results[index].Error = &Problem{Status: http.StatusUnprocessableEntity, Code: CodeInvalidField, Detail: err.Error()}
		} else if result := results[index]; result.Error == nil && (result.Operation == nil || options.isWaiting(result.Status)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// submitInParts is repeatUntilResolved for consecutive parts of indexes. It halves a part that is refused as too large.
// That refusal is the result of a single item for which isOversized holds, and otherwise the fault of a proxy.
func (c *Client) submitInParts(ctx context.Context, results []Result, indexes []int, options Options, send bulkSender, isOversized func(index int) bool) (waitErr error) {
	isInDoubt := false // A part that was then split may have been stored.
	for maxItemCount := MaxBulkTransferCount; len(indexes) > 0; {
		part := indexes[:min(len(indexes), maxItemCount)]
		err := c.repeatUntilResolved(ctx, results, part, options, func(indexes []int) ([]Result, error) {
			responses, err := send(indexes, options)
			return qualifyResponses(responses, err, isInDoubt)
		})
		problem, _ := errors.AsType[*Problem](err)
		switch isTooLarge := HasCode(err, CodeRequestTooLarge); {
		case errors.Is(err, errWaitRefused):
			waitErr = cmp.Or(waitErr, err)
		case isTooLarge && len(part) > 1:
			maxItemCount, isInDoubt = (len(part)+1)/2, problem.IsInDoubt
			continue
		case isTooLarge && results[part[0]].Operation == nil && isOversized(part[0]):
			results[part[0]].Error, maxItemCount = problem, MaxBulkTransferCount
		case err != nil:
			return err
		}
		indexes = indexes[len(part):]
	}
	return waitErr
}

// repeatUntilResolved fills results at the ascending indexes, by calling send with those that are unresolved. A round
// in which every item is refused counts as a failed attempt.
func (c *Client) repeatUntilResolved(ctx context.Context, results []Result, indexes []int, options Options, send func(indexes []int) ([]Result, error)) error {
	var waitErr error
	for failureCount := 0; ; {
		sentAt := time.Now()
		responses, err := send(indexes)
		if err != nil && mayHaveStored(err) {
			for _, index := range indexes {
				results[index].Error = markInDoubt(results[index].Error)
			}
		}
		if problem, isProblem := errors.AsType[*Problem](err); isProblem && slices.ContainsFunc(indexes, func(index int) bool { return results[index].mayBeStored() }) {
			return markInDoubt(problem)
		} else if err != nil {
			return err
		}
		var refusal, repeatRefusal *Problem
		var unresolved []int
		refusedCount := 0
		for responseIndex, index := range indexes {
			response := responses[responseIndex]
			if results[index].mayBeStored() {
				response.Error = markInDoubt(response.Error)
			}
			switch {
			case response.isBehind(results[index].Operation):
			// Only a conflict says something about an acknowledged item: other content has its ID.
			case response.Error == nil || results[index].Operation == nil || response.Error.Code == CodeIDConflict:
				results[index] = response
			case response.Error.IsRetryable:
				repeatRefusal = response.Error
			case waitErr == nil:
				waitErr = fmt.Errorf("%w: %w", errWaitRefused, response.Error)
			}
			switch {
			case response.Error != nil && response.Error.IsRetryable:
				refusal, refusedCount = response.Error, refusedCount+1
				unresolved = append(unresolved, index)
			case response.Error == nil && options.isWaiting(response.Status):
				unresolved = append(unresolved, index)
			}
		}
		if refusedCount < len(indexes) {
			failureCount = 0
		}
		if indexes = unresolved; refusal != nil {
			failureCount++
		}
		if len(indexes) == 0 || (failureCount >= c.maxAttemptCount && refusedCount == len(indexes)) {
			if waitErr == nil && repeatRefusal != nil {
				waitErr = fmt.Errorf("%w: %w", errWaitRefused, repeatRefusal)
			}
			return waitErr
		}
		if refusal != nil {
			err = sleepBeforeRetry(ctx, failureCount, refusal)
		} else {
			err = sleepBeforeRepeat(ctx, sentAt)
		}
		if err != nil {
			return err
		}
	}
}
