package api

import (
	"bytes"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var jsonLinesContentType = []string{"application/x-ndjson"}

// serveConcurrently treats each item as a request of its own: the items have no order, and each
// result is sent as soon as that request would have its response.
func (s *submissionService) serveConcurrently(writer http.ResponseWriter, request *http.Request, bulk *bulkRequest) error {
	writer.Header().Set("X-Accel-Buffering", "no")
	stream := newNegotiatedStream(writer, request, jsonLinesContentType)
	defer stream.finishResponse()
	if stream.Cap() > len(bulk.itemErrors)*itemMemoryBytes { // The request holds the buffer while it waits, and is charged only for its items.
		releaseBuffer(stream.Buffer)
		stream.Buffer = new(bytes.Buffer)
	}
	var transfer client.Operation
	writeResult := func(itemIndex int, result outbox.Result) {
		if result.Err == nil {
			transfer, result.Err = s.describeSubmittedState(result.State, bulk.getSealedMemo(itemIndex), bulk.options.omitMemos)
		}
		if result.Err != nil {
			stream.appendIndexedResult(client.IndexedResult{Index: itemIndex, Error: s.recordProblem(bulk.readiness.replaceStaleError(result.Err))})
		} else {
			stream.appendIndexedResult(client.IndexedResult{Index: itemIndex, Transfer: &transfer})
		}
		stream.writeChunkIfFull()
	}
	itemIndexes := make([]int, 0, len(bulk.operations))
	for itemIndex, err := range bulk.itemErrors {
		if err == nil {
			itemIndexes = append(itemIndexes, itemIndex)
		} else {
			writeResult(itemIndex, outbox.Result{Err: err})
		}
	}
	flushResults := func() {
		if stream.Len() > 0 || stream.hasUnflushedOutput {
			stream.flushOutput()
		}
	}
	flushResults()
	undecided := map[int]outbox.Result{}
	writeUnlessUndecided := func(index int, result outbox.Result) {
		if s.isAwaitingDecision(request.Context(), result.State, bulk.options) {
			undecided[index] = result
		} else {
			delete(undecided, index)
			writeResult(itemIndexes[index], result)
		}
	}
	operations := bulk.takeOperations()
	submitOptions := s.beginSubmission(request, operations, bulk.options, bulk.readiness)
	s.Submissions.SubmitConcurrently(request.Context(), operations, submitOptions, writeUnlessUndecided, flushResults)
	s.repeatAfterCommits(request.Context(), bulk.options, func() bool {
		for index, result := range undecided {
			writeUnlessUndecided(index, result)
		}
		flushResults()
		return len(undecided) > 0
	})
	for index, result := range undecided { // The store has stopped.
		writeResult(itemIndexes[index], result)
	}
	return nil
}
