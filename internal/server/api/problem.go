package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

func newProblem(status int, code, format string, arguments ...any) *client.Problem {
	return httpserver.NewProblem(status, code, format, arguments...)
}

// newRefusal returns a retryable problem.
func newRefusal(status int, code, format string, arguments ...any) *client.Problem {
	return httpserver.NewRefusal(status, code, format, arguments...)
}

func newFieldProblem(status int, field, format string, arguments ...any) *client.Problem {
	problem := newProblem(status, client.CodeInvalidField, "%s: %s", field, fmt.Sprintf(format, arguments...))
	problem.Field = field
	return problem
}

func newSignatureProblem(field string, err error) *client.Problem {
	problem := newProblem(http.StatusUnprocessableEntity, client.CodeInvalidSignature, "%s: %v", field, err)
	problem.Field = field
	return withReason("DS0B", problem)
}

func withReason(reason string, problem *client.Problem) *client.Problem {
	problem.Reason = reason
	return problem
}

// convertToProblem logs an unexpected error and hides its text, which can name files.
func (s *queryService) convertToProblem(err error) *client.Problem {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem
	}
	if invalid, isInvalid := errors.AsType[*operationbuilder.FieldError](err); isInvalid {
		return withReason(invalid.Reason, newFieldProblem(http.StatusUnprocessableEntity, invalid.Field, "%s", invalid.Detail))
	}
	if pruned, isPruned := errors.AsType[*statestore.PrunedError](err); isPruned {
		problem := s.describePruned(pruned)
		if _, isUnverifiable := errors.AsType[*outbox.UnverifiableIDError](err); isUnverifiable {
			problem.Field, problem.Detail = "id", err.Error()
		}
		return problem
	}
	if problem := describeTokenError(err); problem != nil {
		return problem
	}
	switch {
	case errors.Is(err, memo.ErrDetached):
		return newProblem(http.StatusGone, client.CodeHistoryPruned, "%v; ask another node of this member, or set omit_memos", err)
	case errors.Is(err, outbox.ErrNeedsAttestation):
		problem := newProblem(http.StatusGone, client.CodeHistoryPruned, "%v", err)
		problem.Field = "id"
		return problem
	case errors.Is(err, errRejectedAction):
		return withReason("FF01", newProblem(http.StatusUnprocessableEntity, client.CodeBatchRefused, "%v", err))
	case errors.Is(err, outbox.ErrBatchRefused):
		return newProblem(http.StatusUnprocessableEntity, client.CodeBatchRefused, "%v", err)
	case errors.Is(err, outbox.ErrReferenceAhead), errors.Is(err, archive.ErrNotPolled), errors.Is(err, archive.ErrKeepersUnavailable):
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "%v", err)
	case errors.Is(err, outbox.ErrUnknownReference):
		return newFieldProblem(http.StatusUnprocessableEntity, "batch", "%v", err)
	case errors.Is(err, protocol.ErrInvalidSignature):
		return newSignatureProblem("counter_leg.signature", err)
	case errors.Is(err, outbox.ErrInvalidOperation):
		return withReason("FF01", newProblem(http.StatusUnprocessableEntity, client.CodeMalformedRequest, "%v", err))
	case errors.Is(err, outbox.ErrUnknownPrecedingID):
		problem := newProblem(http.StatusConflict, client.CodeUnknownPrecedingID, "%v", err)
		problem.Field = "after"
		return problem
	case errors.Is(err, outbox.ErrConflict):
		problem := newProblem(http.StatusConflict, client.CodeIDConflict, "id: %v", err)
		problem.Field = "id"
		return withReason("AM05", problem)
	case errors.Is(err, outbox.ErrOutdatedSignature):
		return newProblem(http.StatusConflict, client.CodeOutdatedSignature, "%v", err)
	case errors.Is(err, outbox.ErrIDCollision), errors.Is(err, outbox.ErrIDAhead):
		return withReason("CH16", newFieldProblem(http.StatusUnprocessableEntity, "id", "%v", err))
	case errors.Is(err, outbox.ErrSettleByPassed):
		return withReason("DT01", newFieldProblem(http.StatusUnprocessableEntity, settleByField, "%v", err))
	case errors.Is(err, outbox.ErrInvalidExpiry):
		return withReason("DT01", newFieldProblem(http.StatusUnprocessableEntity, "expires_at", "%v", err))
	case errors.Is(err, outbox.ErrInvalidPredecessor):
		return withReason("CH16", newFieldProblem(http.StatusUnprocessableEntity, "retry_of", "%v", err))
	case errors.Is(err, outbox.ErrUnauthorized):
		return withReason("DS0H", newProblem(http.StatusForbidden, client.CodeKeyNotAuthorized, "%v", err))
	case errors.Is(err, outbox.ErrOutcomeUnknown):
		return newRefusal(http.StatusServiceUnavailable, client.CodeOutcomeUnknown, "%v%s", err, s.describeStalledBackfill())
	case errors.Is(err, outbox.ErrHistoryGap):
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v%s", err, s.describeStalledBackfill())
	case errors.Is(err, outbox.ErrUndetermined), errors.Is(err, statestore.ErrReindexing):
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v", err)
	case errors.Is(err, outbox.EqualRowError{}):
		problem := newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%v", err)
		problem.Field = paymentfile.HeldRowField
		return problem
	case errors.Is(err, outbox.ErrOverloaded):
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%v", err)
	case errors.Is(err, outbox.ErrInterrupted), errors.Is(err, statestore.ErrClosed), errors.Is(err, writemonitor.ErrBlocked):
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the request was interrupted; repeat it to learn its outcome")
	}
	s.Logger.Error("API request failed", "error", err)
	if s.ReportError != nil {
		s.ReportError(err)
	}
	return newRefusal(http.StatusInternalServerError, client.CodeInternalError, "the node failed to serve the request; its log has the cause")
}

// recordProblem converts and counts an error that is about to be sent.
func (s *queryService) recordProblem(err error) *client.Problem {
	problem := s.convertToProblem(err)
	s.problemCounter.WithLabelValues(problem.Code).Inc()
	return problem
}

func setRetryAfter(writer http.ResponseWriter, problem *client.Problem) {
	if problem.RetryAfterSeconds > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(problem.RetryAfterSeconds))
	}
}

func writeProblem(writer http.ResponseWriter, problem *client.Problem) {
	setRetryAfter(writer, problem)
	if writeDocument(writer, problem.Status, problemContentType, problem) != nil {
		writer.WriteHeader(problem.Status)
	}
}
