package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// originalWaitTimeout covers the lag of this node behind one at which the caller saw the original.
const originalWaitTimeout = time.Second

// auditPathWaitTimeout exceeds the duration of one NodeView.FetchAuditPath whose peers are silent.
const auditPathWaitTimeout = 8 * time.Second

func (s *submissionService) listAcceptanceRoutes() []route {
	newRoute := func(id, path, summary string, handle handlerFunc, request any) route {
		return newSubmissionRoute(id, path, summary, handle, request, client.Operation{})
	}
	return []route{
		newRoute("setAccountPolicy", "/v1/account-policies", "Set how an account receives", s.setAccountPolicy, client.AccountPolicyRequest{}),
		newRoute("acceptTransfer", "/v1/acceptances", "Settle a reserved transfer", s.acceptTransfer, client.AcceptanceRequest{}),
		newRoute("refuseTransfer", "/v1/refusals", "Release a reserved transfer, or decline a recall", s.refuseTransfer, client.RefusalRequest{}),
		newRoute("returnTransfer", "/v1/returns", "Pay back all or part of a final transfer", s.returnTransfer, client.ReturnRequest{}),
		newRoute("recallTransfer", "/v1/recalls", "Ask for the return of a final transfer", s.recallTransfer, client.RecallRequest{}),
		{id: "listReservations", method: http.MethodGet, path: "/v1/reservations", scope: client.ScopeRead, summary: "List the transfers that await this member's decision",
			handle: s.listReservations, class: classHistory, response: client.ReservationPage{}, parameters: []queryParameter{
				{"cursor", huma.TypeString, "The next_cursor of the previous page."}, limitParameter, omitMemosParameter,
			}},
		{id: "getOriginalProof", method: http.MethodGet, path: "/v1/transfers/{debtor}/{id}/proof", scope: client.ScopeRead,
			summary: "Get what a client needs to sign an acceptance, refusal, return or recall", handle: s.getOriginalProof, response: client.OriginalProof{}},
	}
}

func (s *submissionService) setAccountPolicy(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.AccountPolicyRequest) (protocol.Operation, error) {
		return operationbuilder.BuildPolicy(s.Network.Timing, s.Self, operationbuilder.PolicyFields(*body))
	})
}

func (s *submissionService) acceptTransfer(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.AcceptanceRequest) (protocol.Operation, error) {
		return s.buildLinked(s.newWaitingFinder(request.Context(), protocol.KindAcceptance), protocol.KindAcceptance, operationbuilder.AcceptanceFields(*body).ConvertFields())
	})
}

func (s *submissionService) refuseTransfer(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.RefusalRequest) (protocol.Operation, error) {
		return s.buildLinked(s.newWaitingFinder(request.Context(), protocol.KindRefusal), protocol.KindRefusal, operationbuilder.RefusalFields(*body).ConvertFields())
	})
}

func (s *submissionService) returnTransfer(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.ReturnRequest) (protocol.Operation, error) {
		return s.buildLinked(s.newWaitingFinder(request.Context(), protocol.KindReturn), protocol.KindReturn, operationbuilder.LinkedFields(*body))
	})
}

func (s *submissionService) recallTransfer(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, func(body *client.RecallRequest) (protocol.Operation, error) {
		return s.buildLinked(s.newWaitingFinder(request.Context(), protocol.KindRecall), protocol.KindRecall, operationbuilder.RecallFields(*body).ConvertFields(s.getMemberName(s.Self)))
	})
}

// stateFinder looks up the original of a linked operation.
type stateFinder func(protocol.OperationKey) (outbox.State, error)

// newWaitingFinder returns a finder that waits while a later checkpoint can give an operation of kind its basis.
func (s *submissionService) newWaitingFinder(ctx context.Context, kind protocol.OperationKind) stateFinder {
	return func(key protocol.OperationKey) (outbox.State, error) {
		options := responseOptions{waitDeadline: time.Now().Add(originalWaitTimeout)}
		state, err := s.waitForState(ctx, key, originalWaitTimeout)
		if err == nil && s.canWait() && admitsLaterAttempt(state) {
			s.repeatAfterCommits(ctx, options, func() bool {
				state, err = s.findState(key)
				return err == nil && admitsLaterAttempt(state)
			})
		}
		if err == nil && !kind.IsDecision() {
			s.waitForDecision(ctx, state, options)
		}
		return state, err
	}
}

// admitsLaterAttempt reports whether the ID of state is unpaid, and a later checkpoint may show it paid.
func admitsLaterAttempt(state outbox.State) bool {
	return !state.IsPermanent && (!state.HasPosition() || !state.Status.IsTerminal() || convertToEntry(state).IsRetriable())
}

// buildLinked returns an acceptance, refusal, return or recall of this node's member, with its memo encrypted.
func (s *submissionService) buildLinked(findOriginal stateFinder, kind protocol.OperationKind, fields operationbuilder.LinkedFields) (operation protocol.Operation, err error) {
	fields.OriginalDebtor, err = s.resolveName("original_debtor", s.restoreFormerMember(fields.ID, fields.OriginalDebtor))
	if err != nil {
		return operation, err
	}
	key, err := operationbuilder.ParseOriginalKey(s.Network.GetCurrentEpoch(), kind, fields)
	if err != nil {
		return operation, err
	}
	id, _ := operationbuilder.ParseID(fields.ID) // ParseOriginalKey has checked it.
	if err := s.checkPredecessorID(protocol.OperationKey{Member: s.Self, ID: id}); err != nil {
		return operation, err
	}
	if kind.IsDecision() {
		findOriginal = s.preferOpenReservation(findOriginal)
	}
	operation, err = s.buildFromBasis(findOriginal, kind, key, fields)
	if statestore.IsPruned(err) || client.HasCode(err, client.CodeHistoryPruned) {
		operation, err = s.buildWithoutBasis(kind, key, fields, err)
	} else if err == nil && operation.NeedsVersion4() && !s.Network.GetCurrentEpoch().IsVersion4() {
		err = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the proof of %s is too large before protocol version 4", key.ID)
	} else if err == nil && kind == protocol.KindReturn {
		err = s.checkReturn(&operation, fields.AllowsEqualPayments)
	}
	return s.sealMemo(operation, err)
}

// preferOpenReservation returns a finder of the transfer that awaits a decision, even if its ID was used before the duplicate window.
func (s *submissionService) preferOpenReservation(findOriginal stateFinder) stateFinder {
	return func(key protocol.OperationKey) (outbox.State, error) {
		reservation, isOpen := s.Store.GetHead().Records.FindReservation(key)
		if !isOpen {
			return findOriginal(key)
		}
		entry, err := s.Store.ReadOwnEntry(reservation.Position)
		if err != nil {
			return outbox.State{}, err
		}
		return outbox.NewFinalState(entry), nil
	}
}

// buildWithoutBasis returns the repeat of a known operation whose original, with key, is missing because of pruned.
// Any other request gets a 410 that says nothing about its own ID.
func (s *submissionService) buildWithoutBasis(kind protocol.OperationKind, key protocol.OperationKey, fields operationbuilder.LinkedFields, pruned error) (protocol.Operation, error) {
	id, _ := operationbuilder.ParseID(fields.ID) // ParseOriginalKey has checked it.
	if stored, err := s.findState(protocol.OperationKey{Member: s.Self, ID: id}); err == nil && stored.Operation.Kind == kind {
		link, err := stored.Operation.DecodeLink()
		if err == nil && link.GetKey() == key {
			return operationbuilder.BuildLinkedRepeat(s.Network.GetCurrentEpoch(), kind, s.Self, fields, link.Original)
		}
	}
	problem := newProblem(http.StatusGone, client.CodeHistoryPruned, "original_id: this node lacks operation %s or the later history that its proof needs, and no peer has sent that proof, so it has not sent this request", key.ID)
	cause := s.convertToProblem(pruned)
	problem.Field, problem.AvailableFrom, problem.IsRetryable = "original_id", cause.AvailableFrom, cause.IsRetryable
	return protocol.Operation{}, s.markAwaitingBackfill(problem)
}

// buildFromBasis is buildLinked for the original with key, with the plaintext memo.
func (s *submissionService) buildFromBasis(findOriginal stateFinder, kind protocol.OperationKind, key protocol.OperationKey, fields operationbuilder.LinkedFields) (operation protocol.Operation, _ error) {
	entry, err := s.findBasis(findOriginal, key)
	if err != nil {
		return operation, err
	}
	basis := &protocol.EntryProof{Operation: *entry.Operation, Position: entry.Position}
	needsProof := !kind.IsDecision() || entry.Operation.Kind == protocol.KindRecall
	if needsProof && entry.Outcome == protocol.OutcomeReserved {
		return operation, newOriginalProblem(key, "is reserved or was released, so there is no payment to return", s.mayBePaid(outbox.NewFinalState(entry)))
	} else if needsProof {
		basis, err = s.proveInHead(entry)
	}
	if err == nil {
		operation, err = operationbuilder.BuildLinked(s.Network.GetCurrentEpoch(), kind, s.Self, fields, basis)
	}
	if err == nil && kind == protocol.KindAcceptance && entry.Outcome == protocol.OutcomeReserved {
		// The acceptance would let the debtor prove that this member agreed to a memo which it never read.
		if memo, isUnreadable, openErr := s.openMemo(entry.Operation); openErr != nil {
			err = openErr
		} else if isUnreadable {
			err = newFieldProblem(http.StatusUnprocessableEntity, "original_id", "this node cannot decrypt the memo of %s; refuse the transfer", key.ID)
		} else {
			err = s.applyMessageDeadline(&operation, entry, memo)
		}
	}
	return operation, err
}

// proveInHead is Store.ProveInHead, except that it asks peers for the Merkle nodes that the node lacks for an own entry.
func (s *submissionService) proveInHead(entry ledger.Entry) (*protocol.EntryProof, error) {
	proof, err := s.Store.ProveInHead(entry)
	if !statestore.IsPruned(err) || !memberhistory.IsParty(s.Self, entry.Operation) {
		return proof, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), auditPathWaitTimeout)
	defer cancel()
	if err := s.Node.FetchAuditPath(ctx, entry); errors.Is(err, context.DeadlineExceeded) {
		return nil, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the node is still fetching the proofs of other transfers from its peers; repeat the request")
	} else if err != nil {
		return nil, err
	}
	return s.Store.ProveInHead(entry)
}

// findBasis returns the entry on which an operation that names key builds: the acceptance of an accepted
// transfer, and otherwise the entry of key. Its outcome is applied or reserved.
func (s *submissionService) findBasis(findOriginal stateFinder, key protocol.OperationKey) (ledger.Entry, error) {
	state, err := findOriginal(key)
	entry := convertToEntry(state)
	switch {
	case err != nil:
		return entry, err
	case !state.Status.IsTerminal():
		return entry, newOriginalProblem(key, "is "+state.Status.String()+" on this node", true)
	case state.Outcome == protocol.OutcomeApplied:
		return entry, nil
	case state.Outcome != protocol.OutcomeReserved:
		return entry, newOriginalProblem(key, "is "+state.Status.String()+", so it moved no money", admitsLaterAttempt(state))
	}
	reservation, err := s.Store.FindDecision(state.Operation, state.Position)
	if reservation.Decision != nil && reservation.Decision.Operation.Kind == protocol.KindAcceptance {
		entry = *reservation.Decision
	}
	return entry, err
}

// newOriginalProblem takes isRetryable if the original can still be paid, perhaps at a checkpoint that this node lacks.
func newOriginalProblem(key protocol.OperationKey, predicate string, isRetryable bool) *client.Problem {
	problem := newProblem(http.StatusConflict, client.CodeNotFinal, "original_id: operation %s %s", key.ID, predicate)
	problem.Field, problem.IsRetryable = "original_id", isRetryable
	return withReason("NOOR", problem)
}

func (s *submissionService) getOriginalProof(writer http.ResponseWriter, request *http.Request) error {
	key, err := s.parseOperationKey(request)
	if err != nil {
		return err
	}
	entry, err := s.findBasis(s.newWaitingFinder(request.Context(), protocol.KindAcceptance), key)
	if err != nil {
		return err
	}
	proof, err := s.proveInHead(entry)
	if err != nil {
		return err
	}
	response := client.OriginalProof{Encoded: proof.AppendTo(nil)}
	if err := s.addEvictedTotal(&response, entry); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &response)
}
