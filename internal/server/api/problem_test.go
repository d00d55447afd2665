package api

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestErrorsMapToProblems(t *testing.T) {
	s := newServer(Config{Logger: slog.New(slog.DiscardHandler)}, nil)
	for err, expected := range map[error]string{
		outbox.ErrConflict:         "409 id_conflict false",
		outbox.ErrUnreadableMemo:   "503 unavailable true",
		outbox.ErrOverloaded:       "429 overloaded true",
		outbox.ErrInvalidExpiry:    "422 invalid_field false",
		outbox.ErrUnauthorized:     "403 key_not_authorized false",
		outbox.ErrNoPaymentKey:     "403 key_not_authorized false",
		outbox.ErrUnknownReference: "422 invalid_field false",
		outbox.ErrReferenceAhead:   "503 syncing true",
		outbox.ErrInvalidOperation: "422 malformed_request false",
		outbox.ErrBatchRefused:     "422 batch_refused false",
		outbox.ErrInterrupted:      "503 unavailable true",
		statestore.ErrClosed:       "503 unavailable true",
		errors.New("disk failure"): "500 internal_error true",
		errors.Join(outbox.ErrInvalidOperation, protocol.ErrInvalidSignature): "422 invalid_signature false",
	} {
		problem := s.convertToProblem(fmt.Errorf("context: %w", err))
		if actual := fmt.Sprint(problem.Status, " ", problem.Code, " ", problem.IsRetryable); actual != expected || problem.IsRetryable != (problem.RetryAfterSeconds > 0) {
			t.Errorf("%v: expected %s, actual %s with Retry-After %d", err, expected, actual, problem.RetryAfterSeconds)
		}
	}
}
