package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (s *server) parseOperationKey(request *http.Request) (protocol.OperationKey, error) {
	return s.findOperationKey(request.PathValue("debtor"), request.PathValue("id"))
}

// findOperationKey also takes a BIC or clearing ID as debtor, and a ClrSysRef as id.
func (s *server) findOperationKey(debtor, id string) (key protocol.OperationKey, err error) {
	if parsed, isID := parseIDReference(id); isID {
		key.ID = parsed
	} else {
		key.ID, err = operationbuilder.ParseID(id)
	}
	if err == nil {
		key.Member, err = s.findMember("debtor", debtor)
	}
	return key, err
}

// findState reads the node's state and head before it searches, so that a 404 is true of the
// checkpoint that it names.
func (s *server) findState(key protocol.OperationKey) (outbox.State, error) {
	isCurrent, syncErr := s.checkSynced()
	head := s.Store.GetHead()
	// A final entry is read from its block, which must not happen under the outbox's mutex. Only
	// the outbox knows whether an attempt follows a retriable one.
	if entry, isFound, err := s.Store.FindEntry(key); err == nil && isFound && !entry.IsRetriable() {
		return outbox.NewFinalState(entry), nil
	}
	state, isFound, err := s.Submissions.GetState(key)
	if statestore.IsPruned(err) || errors.Is(err, outbox.ErrUndetermined) {
		return state, err
	} else if err != nil { // The outbox has stopped, and the node reports why.
		return state, fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
	}
	if isFound {
		return state, nil
	}
	if syncErr != nil {
		return state, syncErr
	}
	problem := newProblem(http.StatusNotFound, client.CodeNotFound, "this node knows no operation %s of %s up to ledger size %d; that does not mean that it failed",
		key.ID, s.getMemberName(key.Member), head.Checkpoint.LedgerSize)
	return state, s.describeAbsence(key, problem, s.describeCheckpoint(head, isCurrent))
}

// describeAbsence returns the 404 problem with checkpoint, or a 410 if the node may lack an entry or an expiry marker of key.
func (s *server) describeAbsence(key protocol.OperationKey, problem *client.Problem, checkpoint client.Checkpoint) *client.Problem {
	pruned := s.Store.CheckIDCoverage(key.Member)
	_, _, markerErr := s.Store.FindEntry(key.ToggleExpiryMarker())
	if marker, isPruned := errors.AsType[*statestore.PrunedError](markerErr); isPruned {
		// An EntryPosition would state that the ID is consumed.
		pruned = &statestore.PrunedError{FirstPosition: marker.FirstPosition, FirstSlot: marker.FirstSlot}
	}
	if pruned != nil {
		problem = s.convertToProblem(pruned)
		problem.Detail = fmt.Sprintf("operation %s of %s has not arrived or is pruned; %s", key.ID, s.getMemberName(key.Member), problem.Detail)
	}
	problem.IsRetryable, problem.Checkpoint = true, &checkpoint
	return problem
}

// lookUpOperation returns the state of the operation in the request's path, after the requested wait.
func (s *server) lookUpOperation(request *http.Request) (state outbox.State, options responseOptions, err error) {
	if options, err = parseResponseOptions(request); err != nil {
		return state, options, err
	}
	query := newQueryParser(request)
	retryOf := query.parseUint("retry_of", 0, protocol.MaxPosition)
	key, err := s.parseOperationKey(request)
	switch err = cmp.Or(query.err, err); {
	case err != nil:
	case query.Get("retry_of") != "":
		state, err = s.waitForRetry(request.Context(), key, retryOf, options.waitTimeout)
	default:
		state, err = s.waitForState(request.Context(), key, options.waitTimeout)
	}
	return state, options, err
}

// waitForState is findState, after the attempt of key has ended or timeout has passed.
func (s *server) waitForState(ctx context.Context, key protocol.OperationKey, timeout time.Duration) (outbox.State, error) {
	if state, err := s.findState(key); timeout == 0 || !s.canWait() || (err == nil && state.Status.IsTerminal()) {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if state, isFound, err := s.Submissions.WaitForKey(ctx, key); err == nil && isFound {
		return state, nil
	}
	return s.findState(key)
}

func (s *server) getTransfer(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	isMessage := query.parseFormat(iso20022.TypeTransfer) != ""
	if query.err != nil {
		return query.err
	}
	state, options, err := s.lookUpOperation(request)
	if err != nil {
		return err
	}
	s.waitForDecision(request.Context(), state, options)
	if isMessage {
		return s.writeTransferMessage(writer, request, state, options)
	}
	operation, err := s.describeCurrentState(state, options.omitMemos)
	if err != nil {
		return err
	}
	operation.Timeline = s.Submissions.FindTimeline(state.Operation.GetKey())
	return writeJSON(writer, http.StatusOK, &operation)
}

// lookUpEntry is lookUpOperation, unless the request selects one of the ID's entries by its position.
func (s *server) lookUpEntry(request *http.Request) (outbox.State, responseOptions, error) {
	query := newQueryParser(request)
	position := query.parseUint("position", 0, protocol.MaxPosition)
	state, options, err := s.lookUpOperation(request)
	isLatest := state.Status.HasPosition() && state.Position == position
	if err = cmp.Or(query.err, err); err != nil || query.Get("position") == "" || isLatest {
		return state, options, err
	}
	entries, err := s.Store.ReadEntries(position, 1)
	if statestore.IsPruned(err) {
		entries = make([]ledger.Entry, 1)
		entries[0], err = s.Store.ReadOwnEntry(position)
	}
	if err != nil {
		return state, options, err
	}
	if len(entries) == 0 || entries[0].Operation.GetKey() != state.Operation.GetKey() {
		return state, options, newFieldProblem(http.StatusUnprocessableEntity, "position", "%d is not a final position of operation %s", position, state.Operation.ID)
	}
	return outbox.NewFinalState(entries[0]), options, nil
}

func (s *server) getReceipt(writer http.ResponseWriter, request *http.Request) error {
	state, options, err := s.lookUpEntry(request)
	if err != nil {
		return err
	}
	s.waitForDecision(request.Context(), state, options)
	if !state.Status.IsTerminal() || !state.Status.HasPosition() {
		problem := newProblem(http.StatusConflict, client.CodeNotFinal, "operation %s is %s; only a reserved, final or rejected one has a receipt", state.Operation.ID, state.Status)
		problem.IsRetryable = !state.Status.IsTerminal()
		return problem
	}
	evidence, err := s.proveState(state)
	if err != nil {
		return err
	}
	for _, transition := range s.Store.GetTransitions() {
		evidence.Transitions = append(evidence.Transitions, transition.Certificate)
	}
	if !options.omitMemos {
		evidence.Keyring = s.Keyring
	}
	document, err := receiptbuilder.Build(s.Network, evidence)
	if err == nil {
		writeBody(writer, http.StatusOK, jsonContentType, document)
	}
	return err
}
