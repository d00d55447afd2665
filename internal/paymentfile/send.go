package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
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
	// maxPlanCount bounds the plans of one run whose manifest loses against those of concurrent runs.
	maxPlanCount = 8
	// maxRecheckCount bounds the concurrent files whose equal row one run can follow.
	maxRecheckCount = 64
)

// chunk is the payments of one request.
type chunk struct {
	indexes   []int
	sizeBytes int
	// after is the ID of the last payment of an earlier chunk that was in transit, or zero.
	after uuid.UUID
	// finished is closed once the wait for the entries of the payments has ended with waitErr.
	finished chan struct{}
	waitErr  error
}

// splitIntoChunks divides the payments that have no terminal status.
func (p *Plan) splitIntoChunks() (chunks []*chunk, _ error) {
	// A proxy can get the JSON form, which is the larger one.
	sizes, errs := make([]int, len(p.Results)), make([]error, len(p.Results))
	p.file.options.runInParallel(len(p.Results), func(index int) {
		if p.Results[index].isOpen() {
			encoded, err := json.Marshal(&p.requests[index])
			sizes[index], errs[index] = len(encoded), err
		}
	})
	var current *chunk
	for index := range p.Results {
		if !p.Results[index].isOpen() {
			continue
		}
		if current == nil || len(current.indexes) == maxChunkLength || current.sizeBytes+sizes[index] > maxChunkSizeBytes {
			current = &chunk{finished: make(chan struct{})}
			chunks = append(chunks, current)
		}
		current.indexes, current.sizeBytes = append(current.indexes, index), current.sizeBytes+sizes[index]
	}
	return chunks, cmp.Or(errs...)
}

// ReplanError is the error of NewPlan for a plan that Send built again after a concurrent run. No payment was sent.
type ReplanError struct{ error }

func (e ReplanError) Unwrap() error { return e.error }

// Send submits, in file order, the payments that have no terminal status, and with shouldWait waits for one. It always
// waits for cancellations, the manifest, a retry, and a request that the next one cannot follow. It calls addProgress, possibly
// concurrently, with each count of payments that it finishes. Results is valid after any error but a ReplanError.
func (p *Plan) Send(ctx context.Context, shouldWait bool, addProgress func(count int)) (err error) {
	defer func() { err = cmp.Or(err, p.confirmRefusals(ctx)) }()
	if err = p.bindRows(ctx, shouldWait); err == nil {
		p.chunks, err = p.splitIntoChunks()
	}
	if err != nil {
		p.resetFailures()
		return err
	}
	// Another node reports the earlier failure until the retry has a final entry, so only that entry acknowledges it.
	retries := p.listOpenRetries()
	p.sentAt = time.Now()
	err = p.sendChunks(ctx, shouldWait || len(retries) > 0, addProgress)
	for checkCount := 0; checkCount < maxRecheckCount && (p.resetHeldRows(err) || (client.HasCode(err, client.CodeEqualPayment) && p.recheckRefusedRows(ctx))); checkCount++ {
		if p.chunks, err = p.splitIntoChunks(); err == nil {
			err = p.sendChunks(ctx, shouldWait || len(retries) > 0, func(int) {})
		}
	}
	for _, result := range retries {
		if isInTransit(result.Status) {
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnknown})
		}
	}
	if err = cmp.Or(err, p.confirmFailures(ctx, shouldWait && err == nil)); err != nil || !shouldWait {
		return err
	}
	// The decisions come last, so that a slow creditor delays no other. A reserved retry of another run is in no chunk yet.
	if p.chunks, err = p.splitIntoChunks(); err != nil {
		return err
	}
	return p.repeatReserved(ctx, client.Options{Wait: true})
}

// bindRows finalizes the manifest. It replaces p by a new plan whenever a concurrent run or a cancellation comes first.
func (p *Plan) bindRows(ctx context.Context, shouldWait bool) error {
	for planCount := 1; ; planCount++ {
		awaited, err := "a cancellation of its rows", p.waitForCancellations(ctx)
		if err == nil && shouldWait {
			awaited, err = "its barrier", p.detectEarlierRun(ctx)
		}
		if err == nil {
			awaited, err = "its manifest", p.submitManifest(ctx)
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, errConcurrentRun) || planCount == maxPlanCount {
			return fmt.Errorf("this run sent no payment, because %s is not final: %w", awaited, err)
		}
		rebuilt, err := NewPlan(ctx, p.node, p.data, p.file.options)
		if err != nil {
			return ReplanError{err}
		}
		*p = *rebuilt
	}
}

// listOpenRetries returns the results of the requests that are, or repeat, a retry.
func (p *Plan) listOpenRetries() (results []*Result) {
	for index := range p.Results {
		if p.Results[index].isOpen() && p.requests[index].ID != p.history.payments[index].firstID {
			results = append(results, &p.Results[index])
		}
	}
	return results
}

// sendChunks submits p.chunks, and with shouldWait waits until each payment has a final entry.
func (p *Plan) sendChunks(ctx context.Context, shouldWait bool, addProgress func(count int)) (err error) {
	closedCount := len(p.Results)
	for _, current := range p.chunks {
		closedCount -= len(current.indexes)
	}
	addProgress(closedCount)
	var waiters errgroup.Group
	waiters.SetLimit(maxWaitingChunkCount)
	sentCount, awaitedCount := 0, 0
	startWaiting := func() {
		for ; awaitedCount < sentCount; awaitedCount++ {
			sent, earlier := p.chunks[awaitedCount], p.chunks[:awaitedCount]
			waiters.Go(func() error {
				defer close(sent.finished)
				options := client.Options{Wait: true, SkipDecisions: true}
				if sent.waitErr = p.submitInOrder(ctx, sent, options, func() error { return waitForChunks(earlier) }); sent.waitErr == nil {
					addProgress(len(sent.indexes))
				}
				return sent.waitErr
			})
		}
	}
	p.uncoveredAccounts = p.findUncoveredAccounts()
	var after uuid.UUID
	for _, current := range p.chunks {
		current.after = after
		if err = cmp.Or(p.authorityErr, p.checkApprovals()); err == nil {
			err = p.submitInOrder(ctx, current, client.Options{}, func() error {
				startWaiting()
				return waitForChunks(p.chunks[:sentCount])
			})
		}
		if err != nil {
			break
		}
		for _, index := range current.indexes {
			if isInTransit(p.Results[index].Status) {
				after = uuid.MustParse(p.requests[index].ID)
			}
		}
		if sentCount++; shouldWait {
			startWaiting()
		}
	}
	for _, sent := range p.chunks[awaitedCount:sentCount] {
		addProgress(len(sent.indexes))
	}
	return cmp.Or(err, waiters.Wait())
}

// submitInOrder submits current so that it executes after the earlier chunks. It calls waitForEarlier if the ledger
// cannot ensure that: before protocol version 4, and at a node that lacks those chunks.
func (p *Plan) submitInOrder(ctx context.Context, current *chunk, options client.Options, waitForEarlier func() error) error {
	if current.after == uuid.Nil {
		return p.submitChunk(ctx, current.indexes, options)
	}
	if p.file.getKind() == protocol.KindTransfer && p.file.network.ProtocolVersion >= protocol.Version4 {
		following := options
		following.After = current.after
		if err := p.submitChunk(ctx, current.indexes, following); !client.HasCode(err, client.CodeUnknownPrecedingID) {
			return err
		}
	}
	if err := waitForEarlier(); err != nil {
		return err
	}
	return p.submitChunk(ctx, current.indexes, options)
}

func waitForChunks(chunks []*chunk) error {
	for _, sent := range chunks {
		if <-sent.finished; sent.waitErr != nil {
			return sent.waitErr
		}
	}
	return nil
}

// repeatReserved updates the results of the reserved payments.
func (p *Plan) repeatReserved(ctx context.Context, options client.Options) error {
	for _, current := range p.chunks {
		reserved := slices.DeleteFunc(slices.Clone(current.indexes), func(index int) bool { return p.Results[index].Status != client.StatusReserved })
		if len(reserved) == 0 {
			continue
		}
		if err := p.submitChunk(ctx, reserved, options); err != nil {
			return err
		}
	}
	return nil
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
// conflict, which means that a concurrent run is sending these IDs or these payments in another form.
func (p *Plan) submitChunk(ctx context.Context, indexes []int, options client.Options) error {
	if options.Wait { // Such a request keeps no order if it is split, so it must start no payment that was held back.
		indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
			result := &p.Results[index]
			return result.Status == StatusRefused || result.isRefusedWith(client.CodeApprovalRequired) || result.isRefusedWith(client.CodeKeyNotAuthorized)
		})
	}
	if err := ctx.Err(); err != nil || len(indexes) == 0 {
		return err
	}
	options.OmitMemos = true
	responses, err := p.submitRequests(ctx, indexes, options)
	if held := findHeldRowProblem(err); held != nil { // The node refuses the whole request if it holds every row.
		for index := range responses {
			if responses[index] == (client.Result{}) {
				responses[index].Error = held
			}
		}
	}
	err = cmp.Or(err, p.resolveConflicts(ctx, indexes, responses, options))
	for responseIndex, response := range responses {
		result := &p.Results[indexes[responseIndex]]
		result.detectRepeat(response.Operation, p.sentAt)
		result.setResponse(response)
		if response.Error != nil && response.Error.Code == client.CodeUnknownPrecedingID { // The member's other node may hold the payment.
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnknown})
		}
		if !options.Wait && response.Error != nil && response.Error.Code == client.CodeApprovalRequired && p.usesUncoveredAccount(result) {
			p.unapprovedResult = cmp.Or(p.unapprovedResult, result)
		}
		if !options.Wait && p.authorityErr == nil && response.Error != nil && response.Error.Code == client.CodeKeyNotAuthorized {
			p.authorityErr = response.Error
		}
		if err == nil && response.Error != nil && (response.Error.IsRetryable || response.Error.Status == http.StatusConflict) {
			err = response.Error
		}
	}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusRequestEntityTooLarge {
		return fmt.Errorf("first let the proxy in front of the node accept requests of 1 MiB: %w", err)
	}
	return err
}

func (p *Plan) submitRequests(ctx context.Context, indexes []int, options client.Options) ([]client.Result, error) {
	if p.file.getKind() != protocol.KindTransfer {
		return p.submitLinked(ctx, indexes, options)
	}
	requests := p.listRequests(indexes)
	if !options.Wait {
		return p.node.SubmitOrderedTransfers(ctx, requests, options)
	}
	return p.node.SubmitTransfers(ctx, requests, options)
}

func (p *Plan) listRequests(indexes []int) []client.TransferRequest {
	requests := make([]client.TransferRequest, len(indexes))
	for requestIndex, index := range indexes {
		requests[requestIndex] = p.requests[index]
	}
	return requests
}
