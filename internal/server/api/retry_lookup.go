package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var retryOfParameter = queryParameter{"retry_of", huma.TypeInteger, "The retry_of of an attempt that was sent to any node. No earlier unpaid attempt is then reported."}

// waitForRetry is waitForState for the attempt that follows the entry at position. Until that is on the ledger, only
// the node that accepted it knows it, so the others respond with 404 as they do for a first attempt.
func (s *server) waitForRetry(ctx context.Context, key protocol.OperationKey, position uint64, timeout time.Duration) (outbox.State, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		isCurrent, head := s.isCurrent(), s.Store.GetHead()
		state, err := s.waitForState(ctx, key, timeout)
		if err != nil || state.Operation.IsAfterEntry(position) || s.mayBePaid(state) {
			return state, err
		}
		if s.canWait() && ctx.Err() == nil {
			waitErr := s.Store.WaitForCommit(ctx, head.Height)
			if waitErr == nil {
				continue
			}
		}
		problem := newProblem(http.StatusNotFound, client.CodeNotFound, "this node knows no attempt of operation %s with retry_of %d up to ledger size %d; that does not mean that it failed",
			key.ID, position, head.Checkpoint.LedgerSize)
		return outbox.State{}, s.describeAbsence(key, problem, s.Store.CheckIDCoverage(key.Member), s.describeCheckpoint(head, isCurrent))
	}
}

// mayBePaid reports whether state is final, or a reservation that has not been released.
func (s *server) mayBePaid(state outbox.State) bool {
	if state.Status != outbox.StatusReserved {
		return state.Status == outbox.StatusFinal
	}
	reservation, _ := s.Store.FindDecision(state.Operation, state.Position) // The description of state reports an error.
	return reservation.Decision == nil || reservation.Decision.Operation.Kind == protocol.KindAcceptance
}
