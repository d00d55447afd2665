package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// bulkFormat describes a request that lists operations of one kind, as items of type T.
type bulkFormat[T any] struct {
	arrayName string
	kind      protocol.OperationKind
	buildItem func(*transferBuilder, *T) (protocol.Operation, error)
}

// bulkRequest is a decoded list of operations.
type bulkRequest struct {
	options     responseOptions
	readiness   readiness
	operations  []protocol.Operation
	itemErrors  []error      // One per item; nil for those in operations.
	sealedMemos []sealedMemo // Of the first items.
}

// newHandler returns a handler that reads the whole body before it calls submit, so that a truncated or
// malformed request consumes no ID.
func (f bulkFormat[T]) newHandler(s *submissionService, submit func(http.ResponseWriter, *http.Request, *bulkRequest) error) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		options, err := parseResponseOptions(request)
		if err != nil {
			return err
		}
		bulk := &bulkRequest{options: options, readiness: s.getReadiness()}
		if err := f.readItems(s, writer, request, bulk); err != nil {
			return err
		}
		bulk.readiness = bulk.readiness.mergeWith(s.getReadiness()) // Reading the body can take a minute.
		return submit(writer, request, bulk)
	}
}

func (f bulkFormat[T]) readItems(s *submissionService, writer http.ResponseWriter, request *http.Request, bulk *bulkRequest) error {
	body := &scheduledBody{ReadCloser: request.Body, ctx: request.Context(), service: s, hasDecisions: f.kind.IsDecision()}
	defer body.permit.Release()
	request.Body = body
	builder := &transferBuilder{service: s, mayServeReleasedCommand: mayBeReleasedFileRequest(request), refusesWholeRequest: hasReleasedCommandHeaders(request)}
	err := decodeBulk(writer, request, f.arrayName, func(item *T, err error) {
		var operation protocol.Operation
		if err == nil {
			operation, err = f.buildItem(builder, item)
		}
		if !bulk.options.omitMemos && len(bulk.sealedMemos) < maxSealedMemoCount {
			bulk.sealedMemos = append(bulk.sealedMemos, newSealedMemo(item, &operation))
		}
		bulk.addItem(operation, err)
	})
	return cmp.Or(err, builder.requestErr)
}

// serveBulk responds with all results at once, in the order of the items.
func (s *submissionService) serveBulk(writer http.ResponseWriter, request *http.Request, bulk *bulkRequest) error {
	bulk.sealedMemos = nil // Only serveConcurrently uses them.
	return s.writeResults(writer, request, s.submitBulk(request, bulk), bulk.options, bulk.readiness)
}

// addItem adds the result of a builder.
func (b *bulkRequest) addItem(operation protocol.Operation, err error) {
	if err == nil {
		b.operations = append(b.operations, operation)
	}
	b.itemErrors = append(b.itemErrors, err)
}

func (b *bulkRequest) getSealedMemo(itemIndex int) sealedMemo {
	if itemIndex < len(b.sealedMemos) {
		return b.sealedMemos[itemIndex]
	}
	return sealedMemo{}
}

// takeOperations removes the operations from b. The outbox copies them, so a waiting request must not keep them reachable.
func (b *bulkRequest) takeOperations() []protocol.Operation {
	operations := b.operations
	b.operations = nil
	return operations
}

// submitBulk returns one result per item.
func (s *submissionService) submitBulk(request *http.Request, bulk *bulkRequest) []outbox.Result {
	operations := bulk.takeOperations()
	options := s.beginSubmission(request, operations, bulk.options, bulk.readiness)
	options.After = bulk.options.after
	options.IsRetryable = func(err error) bool { return s.convertToProblem(bulk.readiness.replaceStaleError(err)).IsRetryable }
	if len(operations) > 0 && !operations[0].Kind.IsDecision() { // A decision that waits could lose its reservation.
		options.Postponement = bulk.findPostponement(options.IsRetryable)
	}
	results := s.Submissions.Submit(request.Context(), operations, options)
	if len(results) < len(bulk.itemErrors) {
		return mergeItemErrors(results, bulk.itemErrors)
	}
	return results
}

// findPostponement returns the first item error that isRetryable, or is a separablePaymentError. The repeat of the request could otherwise find that
// item's funds spent by a later one. A separablePaymentError postpones the earlier items too, since it can show that they repeat a file.
func (b *bulkRequest) findPostponement(isRetryable func(error) bool) (postponement outbox.Postponement) {
	for _, err := range b.itemErrors {
		if err == nil {
			postponement.Index++
		} else if errors.As(err, new(separablePaymentError)) {
			return outbox.Postponement{Err: newEqualPaymentProblem("another row of the transfer's file was refused: %v", err)}
		} else if isRetryable(err) {
			postponement.Err = err
			break
		}
	}
	return postponement
}

func mergeItemErrors(submitted []outbox.Result, itemErrors []error) []outbox.Result {
	results := make([]outbox.Result, len(itemErrors))
	for index, err := range itemErrors {
		if results[index].Err = err; err == nil {
			results[index], submitted = submitted[0], submitted[1:]
		}
	}
	return results
}

func (s *submissionService) submitBatch(writer http.ResponseWriter, request *http.Request) error {
	options, err := parseResponseOptions(request)
	if err != nil {
		return err
	}
	var body client.SignedBatch
	if err := decodeBody(writer, request, maxItemBodyBytes, &body); err != nil {
		return err
	}
	batch, err := protocol.DecodeBatch(body.Encoded)
	if err != nil {
		return withReason("FF01", newFieldProblem(http.StatusBadRequest, "batch", "%v", err))
	}
	if err := getMeteredBody(request).growRequestToSize(int64(len(batch.Operations)) * itemMemoryBytes); err != nil {
		return err
	}
	if batch.NeedsVersion4 && !s.Network.GetCurrentEpoch().IsVersion4() {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the batch needs protocol version 4, which is not active yet")
	}
	if err := s.verifyClientBatch(batch, options); err != nil {
		return newSignatureProblem("batch", err)
	}
	readiness := s.getReadiness()
	readiness.isMemberRemoved = readiness.isMemberRemoved && batch.Member == s.Self
	// Every member has the encrypted operation, so repeating it under another key proves no right to its memo.
	options.omitMemos = options.omitMemos || !submission.HasAuthorityAt(s.Store.GetHead().Configuration, batch, s.GetTime().UnixMilli())
	refusal := cmp.Or(readiness.refusal, s.checkPredecessorBatch(batch), operationbuilder.CheckIDs(batch.Operations...), checkUnusedExtensions(batch), s.checkBatchDeadlines(batch),
		s.checkStatedTotals(batch), s.tryGovernanceAction(batch))
	results := s.Submissions.SubmitBatch(request.Context(), batch, s.beginBatchSubmission(request, batch, options, refusal))
	return s.writeResults(writer, request, results, options, readiness)
}

func checkUnusedExtensions(batch *protocol.Batch) error {
	if _, hasSequence := batch.GetSequence(); hasSequence { // The node could not sign such a batch again once the ledger has dropped it.
		return &operationbuilder.FieldError{Field: "batch", Reason: "FF01", Detail: "only a node may give a batch a sequence"}
	}
	if err := batch.CheckUnusedExtensions(); err != nil {
		return &operationbuilder.FieldError{Field: "batch", Reason: "FF01", Detail: err.Error()}
	}
	return nil
}

// writeResults responds with one problem if every item was refused retryably, so that generic HTTP
// clients back off.
func (s *submissionService) writeResults(writer http.ResponseWriter, request *http.Request, results []outbox.Result, options responseOptions, readiness readiness) error {
	var refusal *client.Problem
	refusedCount := 0
	for index := range results {
		if results[index].Err == nil {
			s.waitForDecision(request.Context(), results[index].State, options)
			continue
		}
		problem := s.convertToProblem(readiness.replaceStaleError(results[index].Err))
		if results[index].Err = problem; problem.IsRetryable {
			refusal, refusedCount = problem, refusedCount+1
		}
	}
	if refusal != nil {
		if refusedCount == len(results) {
			return refusal
		}
		setRetryAfter(writer, refusal)
	}
	stream := newNegotiatedStream(writer, request, jsonContentType)
	defer stream.finishResponse()
	var operation client.Operation
	stream.appendResults(len(results), func(index int) client.Result {
		err := results[index].Err
		if err == nil {
			operation, err = s.describeSubmittedState(results[index].State, sealedMemo{}, options.omitMemos)
		}
		if err != nil {
			return client.Result{Error: s.recordProblem(err)}
		}
		return client.Result{Operation: &operation}
	})
	return nil
}
