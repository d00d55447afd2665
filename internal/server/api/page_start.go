package api

import (
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

// newBeyondCheckpointProblem returns the retryable 409 for a field that needs a later checkpoint.
func newBeyondCheckpointProblem(field string, checkpoint client.Checkpoint, format string, arguments ...any) error {
	problem := newProblem(http.StatusConflict, client.CodeNotFinal, field+": "+format, arguments...)
	problem.Field, problem.Checkpoint, problem.IsRetryable = field, &checkpoint, true
	return problem
}

// describeOpenBalance refuses an opening balance at from that later entries can still change.
func describeOpenBalance(field string, from time.Time, checkpoint client.Checkpoint) error {
	return newBeyondCheckpointProblem(field, checkpoint, "the balance at %s is not known, since the ledger is final only up to %s; repeat the request later",
		from.UTC().Format(time.RFC3339Nano), checkpoint.Time.Format(time.RFC3339Nano))
}

// checkPageCursor refuses a position that only a node with a later checkpoint can have issued, because
// the page would omit entries. Nil and 0 are always valid.
func checkPageCursor(position *uint64, checkpoint client.Checkpoint) error {
	if position == nil || *position == 0 || *position < checkpoint.LedgerSize {
		return nil
	}
	return newBeyondCheckpointProblem("cursor", checkpoint, "position %d is beyond this node's ledger of size %d; repeat the request later, or at the node of the previous page",
		*position, checkpoint.LedgerSize)
}
