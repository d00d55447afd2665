package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func (s *queryService) parseOperationKey(request *http.Request) (protocol.OperationKey, error) {
	return s.findOperationKey(request.PathValue("debtor"), request.PathValue("id"))
}

// findOperationKey also takes a BIC or clearing ID as debtor, and a ClrSysRef as id.
func (s *queryService) findOperationKey(debtor, id string) (key protocol.OperationKey, err error) {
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
func (s *queryService) findState(key protocol.OperationKey) (outbox.State, error) {
	if key.Member == s.Self {
		if err := s.checkPredecessorID(key); err != nil {
			return outbox.State{}, err
		}
	}
	isCurrent, syncErr := s.checkSynced()
	head := s.Store.GetHead()
	// A final entry is read from its block, which must not happen under the outbox's mutex.
	resolution, resolveErr := s.Store.ResolveID(key)
	if resolveErr == nil && resolution.IsConsumed() {
		return outbox.DecideState(&resolution), nil
	}
	state, isFound, err := s.Submissions.GetState(key)
	pruned, isPruned := errors.AsType[*statestore.PrunedError](err)
	switch {
	case isPruned && pruned.EntryPosition == nil:
	case isPruned, errors.Is(err, outbox.ErrUndetermined):
		return state, err
	case err != nil: // The outbox has stopped, and the node reports why.
		return state, fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
	case isFound:
		return state, nil
	}
	if syncErr != nil {
		return state, syncErr
	}
	problem := newProblem(http.StatusNotFound, client.CodeNotFound, "this node knows no operation %s of %s up to ledger size %d; that does not mean that it failed",
		key.ID, s.getMemberName(key.Member), head.Checkpoint.LedgerSize)
	if key.Member != s.Self && s.PredecessorIDs != nil {
		problem.Detail += ", and it can be on a preceding ledger"
	}
	return state, s.describeAbsence(key, problem, err, s.describeCheckpoint(head, isCurrent))
}

// describeAbsence returns the 404 problem with checkpoint, or a 410 unless pruned, the reason why key is unknown, is nil.
func (s *queryService) describeAbsence(key protocol.OperationKey, problem *client.Problem, pruned error, checkpoint client.Checkpoint) *client.Problem {
	if pruned != nil {
		problem = s.convertToProblem(pruned)
		problem.Detail = fmt.Sprintf("operation %s of %s has not arrived or is pruned; %s", key.ID, s.getMemberName(key.Member), problem.Detail)
	}
	problem.IsRetryable, problem.Checkpoint = true, &checkpoint
	return problem
}

// lookUpOperation returns the state of the operation in the request's path, after the requested wait.
func (s *queryService) lookUpOperation(request *http.Request) (state outbox.State, options responseOptions, err error) {
	if options, err = parseResponseOptions(request); err != nil {
		return state, options, err
	}
	key, err := s.parseOperationKey(request)
	if err == nil {
		state, err = s.waitForState(request.Context(), key, options.waitTimeout)
	}
	return state, options, err
}

// waitForState is findState, after the attempt of key has ended or timeout has passed.
func (s *queryService) waitForState(ctx context.Context, key protocol.OperationKey, timeout time.Duration) (outbox.State, error) {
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

func (s *queryService) getTransfer(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	isMessage := query.parseFormat(iso20022.TypeTransfer) != ""
	if query.err != nil {
		return query.err
	}
	state, options, err := s.lookUpOperation(request)
	if err == nil {
		err = s.checkReleasedLookups(request, false, state)
	}
	if err != nil {
		return err
	}
	s.waitForDecision(request.Context(), state, options)
	if isMessage {
		if _, err := s.Store.CheckSlot(state.Position, state.Slot); err != nil && state.HasPosition() { // Only JSON can mark a disputed time.
			return err
		}
		return s.writeTransferMessage(writer, request, state, options)
	}
	operation, err := s.describeCurrentState(state, options.omitMemos)
	if err != nil {
		return err
	}
	if !getToken(request).HasScope(client.ScopeReadMemos) {
		operation.MemoDigest, operation.IsMemoUnreadable = s.computeMemoDigest(request.Context(), state.Operation)
	}
	operation.Timeline = s.Submissions.FindTimeline(state.Operation.GetKey())
	return writeJSON(writer, http.StatusOK, &operation)
}

// lookUpEntry is lookUpOperation, unless the request selects one of the ID's entries by its position.
func (s *queryService) lookUpEntry(request *http.Request) (outbox.State, responseOptions, error) {
	query := newQueryParser(request)
	position := query.parseUint("position", 0, protocol.MaxPosition)
	key, keyErr := s.parseOperationKey(request)
	options, err := parseResponseOptions(request)
	if err = cmp.Or(query.err, err, keyErr); err != nil {
		return outbox.State{}, options, err
	}
	// A final entry needs no look-up. It may be an expiry marker, or be followed by entries that the node lacks.
	if query.Get("position") == "" || position >= s.Store.GetHead().Checkpoint.LedgerSize {
		state, options, err := s.lookUpOperation(request)
		if err != nil || query.Get("position") == "" || (state.HasPosition() && state.Position == position) {
			return state, options, err
		}
		if position >= s.Store.GetHead().Checkpoint.LedgerSize && admitsLaterAttempt(state) {
			problem := newProblem(http.StatusConflict, client.CodeNotFinal, "position: %d is beyond this node's ledger, in which operation %s is %s", position, key.ID, state.Status)
			problem.Field, problem.IsRetryable = "position", true
			return state, options, problem
		}
	}
	entry, err := s.Store.ReadOwnEntry(position)
	if pruned, isPruned := errors.AsType[*statestore.PrunedError](err); isPruned {
		pruned.EntryPosition = nil // The entry may have another ID.
	}
	if errors.Is(err, statestore.ErrOutOfRange) || (err == nil && entry.Operation.GetKey() != key) {
		err = newFieldProblem(http.StatusUnprocessableEntity, "position", "%d is not a final position of operation %s", position, key.ID)
	}
	if err != nil {
		return outbox.State{}, options, err
	}
	return outbox.NewFinalState(entry), options, nil
}

// proveRequestedEntry returns the evidence for a receipt, without the epochs' transitions.
func (s *queryService) proveRequestedEntry(request *http.Request) (evidence receiptbuilder.Evidence, _ responseOptions, _ error) {
	state, options, err := s.lookUpEntry(request)
	if statestore.IsPruned(err) {
		evidence, err = s.proveArchivedLastEntry(request, err)
		return evidence, options, err
	} else if err != nil {
		return evidence, options, err
	}
	s.waitForDecision(request.Context(), state, options)
	if !state.Status.IsTerminal() || !state.HasPosition() {
		problem := newProblem(http.StatusConflict, client.CodeNotFinal, "operation %s is %s; only a reserved, final or rejected one has a receipt", state.Operation.ID, state.Status)
		problem.IsRetryable = !state.Status.IsTerminal()
		return evidence, options, problem
	}
	evidence, err = s.proveState(request.Context(), state)
	return evidence, options, err
}

func (s *queryService) getReceipt(writer http.ResponseWriter, request *http.Request) error {
	evidence, options, err := s.proveRequestedEntry(request)
	if err != nil {
		return err
	}
	for _, transition := range s.Store.GetTransitions() {
		evidence.Transitions = append(evidence.Transitions, transition.Certificate)
	}
	if operation, isLost := s.restoreEnvelope(evidence.Entry.Operation); !options.omitMemos && !isLost {
		evidence.Entry.Operation, evidence.Keyring = operation, s.Keyring
	}
	document, err := receiptbuilder.Build(s.Network, evidence)
	if err == nil {
		writeBody(writer, http.StatusOK, jsonContentType, document)
	}
	return err
}
