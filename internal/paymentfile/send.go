package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxChunkLength is the number of transfers in one request, and so the step of the progress.
	maxChunkLength = 2000
	// maxChunkSizeBytes keeps a request below the 1 MiB that nginx and other proxies accept by default.
	maxChunkSizeBytes = 900_000
	// maxWaitingChunkCount bounds what one file adds to the node's backlog.
	maxWaitingChunkCount = client.MaxBulkTransferCount / maxChunkLength
)

// chunk is the payments of one request.
type chunk struct {
	indexes   []int
	sizeBytes int
	// stageEnd is the last payment of the previous stage, or nil in the first stage.
	stageEnd *Result
	// waitsForPrerequisite is set if the first payment depends on the outcome of one in an earlier chunk.
	waitsForPrerequisite bool
}

// splitIntoChunks divides the payments that have no terminal status.
func (p *Plan) splitIntoChunks(prerequisites map[int][]int) (chunks []*chunk, _ error) {
	var current *chunk
	var stageEnd *Result
	awaitedEndIndex := 0
	for index := range p.Results {
		// A stage end that an earlier run sent is then on the ledger, if only in its expiry marker.
		if !p.Results[index].isOpen() {
			continue
		}
		encoded, err := json.Marshal(&p.requests[index])
		if err != nil {
			return nil, err
		}
		mustWait := slices.ContainsFunc(prerequisites[index], func(earlierIndex int) bool { return earlierIndex >= awaitedEndIndex })
		if mustWait {
			current, awaitedEndIndex = nil, index
		}
		if current == nil || len(current.indexes) == maxChunkLength || current.sizeBytes+len(encoded) > maxChunkSizeBytes {
			current = &chunk{stageEnd: stageEnd, waitsForPrerequisite: mustWait}
			chunks = append(chunks, current)
		}
		current.indexes, current.sizeBytes = append(current.indexes, index), current.sizeBytes+len(encoded)
		if p.file.Payments[index].isStageEnd {
			current, stageEnd = nil, &p.Results[index]
		}
	}
	return chunks, nil
}

// Send submits, in file order, the payments that have no terminal status, and with shouldWait waits
// for one. It always waits for a request on whose outcome the next depends. It calls addProgress,
// possibly concurrently, with each count of payments that it finishes. Results is valid after an error too.
func (p *Plan) Send(ctx context.Context, shouldWait bool, addProgress func(count int)) error {
	p.resetUnacknowledgedRetries()
	if err := p.completeLabels(ctx); err != nil {
		return err
	}
	if err := p.sendTombstones(ctx); err != nil {
		return err
	}
	prerequisites := p.findPrerequisites()
	chunks, err := p.splitIntoChunks(prerequisites)
	closedCount := len(p.Results)
	for _, current := range chunks {
		closedCount -= len(current.indexes)
	}
	addProgress(closedCount)
	var waiters errgroup.Group
	waiters.SetLimit(maxWaitingChunkCount)
	var unawaited []*chunk
	startWaiting := func() {
		for _, sent := range unawaited {
			waiters.Go(func() error {
				err := p.submitChunk(ctx, sent.indexes, client.Options{Wait: true, SkipDecisions: true})
				if err == nil {
					addProgress(len(sent.indexes))
				}
				return err
			})
		}
		unawaited = nil
	}
	p.uncoveredAccounts = p.findUncoveredAccounts(chunks)
	var checkedStageEnd *Result
	var overdrawn map[string]*accountUse
	for _, current := range chunks {
		// The node keeps the order only within one request. It changes no outcome while the balances cover every payment in transit, and none is reserved.
		wasOverdrawn := len(overdrawn) > 0
		overdrawn = p.subtractDebits(current.indexes, p.debitAccounts)
		if wasOverdrawn || len(overdrawn) > 0 || p.mayReserve || p.unapprovedResult != nil || current.stageEnd != checkedStageEnd || current.waitsForPrerequisite {
			startWaiting()
			err = cmp.Or(waiters.Wait(), p.checkStageEnd(current.stageEnd), p.checkApprovals(), p.reloadBalances(ctx, overdrawn))
			checkedStageEnd, overdrawn = current.stageEnd, p.subtractDebits(current.indexes, overdrawn)
		}
		if err == nil {
			paymentCount := len(current.indexes)
			err = p.checkPrerequisites(current, prerequisites)
			addProgress(paymentCount - len(current.indexes))
		}
		if err == nil {
			err = p.submitRevision(ctx, current.indexes)
		}
		if err == nil {
			p.isOrderDependent = len(overdrawn) > 0 || p.mayReserve
			err = p.submitChunk(ctx, current.indexes, client.Options{})
		}
		if err != nil {
			break
		}
		unawaited = append(unawaited, current)
		if shouldWait {
			startWaiting()
		}
	}
	for _, sent := range unawaited {
		addProgress(len(sent.indexes))
	}
	err = cmp.Or(err, waiters.Wait(), p.confirmRetries(ctx, chunks))
	if err != nil || !shouldWait {
		return err
	}
	return p.waitForDecisions(ctx, chunks)
}

// resetUnacknowledgedRetries makes the state of each pending retry depend on the response to its repeat. A look-up also
// shows a retry that the node has not acknowledged, because another node of the member may report the earlier outcome.
func (p *Plan) resetUnacknowledgedRetries() {
	for index := range p.Results {
		result := &p.Results[index]
		if (result.Status == client.StatusPending || result.Status == client.StatusTentative) && p.isRetry(index) {
			result.Status, result.Position = StatusUnknown, nil
		}
	}
}

// confirmRetries gets the deferred acknowledgment of the stored retries. While another node of the member is unreachable,
// that takes seconds from each retry's entry, which would add up if each request waited for its own.
func (p *Plan) confirmRetries(ctx context.Context, chunks []*chunk) error {
	if p.file.getKind() != protocol.KindTransfer {
		return nil
	}
	p.isConfirming = true
	var pages [][]int
	for _, current := range chunks {
		retries := slices.DeleteFunc(slices.Clone(current.indexes), func(index int) bool {
			return !p.isRetry(index) || !slices.Contains([]client.Status{client.StatusPending, client.StatusTentative, client.StatusReserved, client.StatusFinal}, p.Results[index].Status)
		})
		if len(retries) > 0 {
			pages = append(pages, retries)
		}
	}
	p.resetUnacknowledgedRetries()
	for _, retries := range pages {
		if err := p.submitChunk(ctx, retries, client.Options{}); err != nil {
			return err
		}
	}
	return nil
}

// isRetry reports whether the request at index is, or repeats, an attempt that follows another.
func (p *Plan) isRetry(index int) bool {
	return p.requests[index].RetryOf != nil || p.replacesRejected(index)
}

// waitForDecisions runs once every payment is sent, so that a slow creditor delays no other.
func (p *Plan) waitForDecisions(ctx context.Context, chunks []*chunk) error {
	for _, current := range chunks {
		reserved := slices.DeleteFunc(current.indexes, func(index int) bool { return p.Results[index].Status != client.StatusReserved })
		if len(reserved) == 0 {
			continue
		}
		if err := p.submitChunk(ctx, reserved, client.Options{Wait: true}); err != nil {
			return err
		}
	}
	return nil
}

// checkStageEnd keeps the invariant of Payment.isStageEnd.
func (p *Plan) checkStageEnd(stageEnd *Result) error {
	if stageEnd == nil || stageEnd.Status == client.StatusFinal || stageEnd.Status == client.StatusReserved || stageEnd.Status == client.StatusRejected {
		return nil
	}
	advice := ""
	if stageEnd.Status == StatusRefused {
		advice = ". If it can never be sent, pay the unsent ones in a file with its own --reference, and do not run this file again"
	}
	return fmt.Errorf("the payments after %s are sent only once it is final or rejected, but it is %s%s", p.file.formatLabel(stageEnd.Number), stageEnd.Status, advice)
}

// checkApprovals keeps later requests from taking the funds of a payment that needs an approval, or from lacking those that it provides.
func (p *Plan) checkApprovals() error {
	if p.unapprovedResult == nil {
		return nil
	}
	return fmt.Errorf("the later payments compete for funds with %s, so they are sent only once it is approved or declined", p.file.formatLabel(p.unapprovedResult.Number))
}

func (p *Plan) usesUncoveredAccount(result *Result) bool {
	return p.uncoveredAccounts[result.DebitAccount] || (result.Creditor == p.file.network.Member && p.uncoveredAccounts[result.CreditAccount])
}

// submitChunk fails if a payment must be sent again, since later ones must not overtake it, and on a
// conflict, which means that a concurrent run is sending other content under these IDs.
func (p *Plan) submitChunk(ctx context.Context, indexes []int, options client.Options) error {
	if err := ctx.Err(); err != nil || len(indexes) == 0 {
		return err
	}
	// A node that learns of an expiry only after the plan must not take the request for a retry.
	options.OmitMemos = true
	responses, err := p.submitRequests(ctx, indexes, options)
	err = cmp.Or(err, p.resolveConflicts(ctx, indexes, responses, options), p.resolveRefusedRetries(ctx, indexes, responses))
	for responseIndex, response := range responses {
		result := &p.Results[indexes[responseIndex]]
		result.setResponse(response)
		if !options.Wait && response.Error != nil && response.Error.Code == client.CodeApprovalRequired && p.usesUncoveredAccount(result) {
			p.unapprovedResult = cmp.Or(p.unapprovedResult, result)
		}
		if err == nil && response.Error != nil && (response.Error.IsRetryable || response.Error.Code == client.CodeIDConflict) {
			err = response.Error
		}
	}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusRequestEntityTooLarge {
		return fmt.Errorf("first let the proxy in front of the node accept requests of 1 MiB: %w", err)
	}
	return err
}

// replacesRejected reports whether the request at index is, or repeats, a retry under the next derived ID.
func (p *Plan) replacesRejected(index int) bool {
	ordinal := p.file.Payments[index].ordinal
	return ordinal > 0 && p.history[index].last != nil && p.requests[index].ID != p.file.deriveID(ordinal, 0)
}

func (p *Plan) submitRequests(ctx context.Context, indexes []int, options client.Options) ([]client.Result, error) {
	if p.file.getKind() != protocol.KindTransfer {
		return p.submitLinked(ctx, indexes, options)
	}
	requests := make([]client.TransferRequest, len(indexes))
	for requestIndex, index := range indexes {
		requests[requestIndex] = p.requests[index]
	}
	if !options.Wait && p.isOrderDependent {
		return p.node.SubmitOrderedTransfers(ctx, requests, options)
	}
	return p.node.SubmitTransfers(ctx, requests, options)
}
