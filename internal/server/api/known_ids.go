package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// maxConcurrentIDListCount bounds the look-ups of ID lists that one token runs at once. Each can read and encode megabytes of memos.
const maxConcurrentIDListCount = 16

func (s *queryService) filterKnownIDs(writer http.ResponseWriter, request *http.Request) error {
	document := acquireBuffer()
	defer releaseBuffer(document)
	memory := s.newReservation(request)
	defer memory.setSize(0)
	contentType, err := s.encodeKnownIDs(document, &memory, request)
	if err == nil {
		writeBody(writer, http.StatusOK, contentType, document.Bytes())
	}
	return err
}

// encodeKnownIDs holds one of the token's idListPermits, so it must not wait for the client. It charges document to memory
// before it releases the permit, so that one of the two limits always covers that.
func (s *queryService) encodeKnownIDs(document *bytes.Buffer, memory *memoryReservation, request *http.Request) (contentType []string, _ error) {
	stored, _ := s.idListPermits.LoadOrStore(getToken(request), semaphore.NewWeighted(maxConcurrentIDListCount))
	permits := stored.(*semaphore.Weighted)
	if permits.Acquire(request.Context(), 1) != nil {
		return nil, outbox.ErrInterrupted
	}
	defer permits.Release(1)
	query := newQueryParser(request)
	includesOperations, includesOtherNodes := query.parseBool("include_operations"), query.parseBool("include_other_nodes")
	if query.err != nil {
		return nil, query.err
	}
	ids := strings.Split(query.Get("ids"), ",")
	known, states, err := s.findKnownIDs(ids)
	if err == nil && includesOtherNodes {
		known.IDs = s.addIDsOfOtherNodes(request.Context(), ids, known.IDs)
	}
	if err == nil && !includesOperations {
		err = s.checkReleasedLookups(request, true, states...)
	}
	if err != nil {
		return nil, err
	}
	if includesOperations {
		known.Operations = s.describeKnownStates(request.Context(), states, mayReadMemos(request))
	}
	if contentType, err = encodeNegotiated(document, request, &known); err != nil {
		return nil, err
	}
	return contentType, memory.growRequestToSize(min(int64(document.Cap()), maxMessageMemoryBytes))
}

// findKnownIDs also returns the states of those IDs that have one.
func (s *queryService) findKnownIDs(ids []string) (known client.IDList, states []outbox.State, _ error) {
	if len(ids) > client.MaxIDListLength {
		return known, nil, newFieldProblem(http.StatusUnprocessableEntity, "ids", "length %d exceeds the maximum %d", len(ids), client.MaxIDListLength)
	}
	known.IDs = []string{}
	for _, text := range ids {
		id, err := operationbuilder.ParseID(text)
		if err != nil {
			return known, nil, err
		}
		state, err := s.findState(protocol.OperationKey{Member: s.Self, ID: id})
		if err == nil && state.Operation.ID == id {
			states = append(states, state)
		}
		if problem, isProblem := errors.AsType[*client.Problem](err); !isProblem || problem.Code != client.CodeNotFound || !problem.Checkpoint.IsCurrent {
			known.IDs = append(known.IDs, text)
		}
	}
	return known, states, nil
}

// addIDsOfOtherNodes returns those of ids, which are valid, that are in knownIDs or that another node of the member may have stored.
func (s *queryService) addIDsOfOtherNodes(ctx context.Context, ids, knownIDs []string) []string {
	parsedIDs := make([]protocol.OperationID, len(ids))
	for index, text := range ids {
		parsedIDs[index], _ = operationbuilder.ParseID(text)
	}
	storedIDs, merged := s.Submissions.FilterIDsOfOtherNodes(ctx, parsedIDs), []string{}
	for index, text := range ids {
		if slices.Contains(knownIDs, text) || slices.Contains(storedIDs, parsedIDs[index]) {
			merged = append(merged, text)
		}
	}
	return merged
}

// describeKnownStates omits a state whose description fails, so that its own look-up reports the error.
func (s *queryService) describeKnownStates(ctx context.Context, states []outbox.State, mayReadMemos bool) []client.Operation {
	operations := make([]client.Operation, 0, len(states))
	for _, state := range states {
		operation, err := s.describeCurrentState(state, true)
		if err == nil && mayReadMemos {
			operation.Memo, operation.IsMemoUnreadable, err = s.openEntryMemo(state.Operation, state.Outcome)
		} else if err == nil {
			operation.MemoDigest, operation.IsMemoUnreadable = s.computeMemoDigest(ctx, state.Operation)
		}
		if err == nil {
			operations = append(operations, operation)
		}
	}
	return operations
}

// LookUpKnownIDs is that of client.Client.
func (n *localNode) LookUpKnownIDs(ctx context.Context, ids []string) (client.IDList, error) {
	known, states, err := n.findKnownIDs(ids)
	known.Operations = n.describeKnownStates(ctx, states, true)
	return known, err
}

// FilterIDsOfAllNodes is that of client.Client.
func (n *localNode) FilterIDsOfAllNodes(ctx context.Context, ids []string) ([]string, error) {
	known, _, err := n.findKnownIDs(ids)
	if err != nil {
		return nil, err
	}
	return n.addIDsOfOtherNodes(ctx, ids, known.IDs), nil
}
