package api

import (
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// describePruned returns the 410 of a request for history that the node does not hold.
func (s *server) describePruned(pruned *statestore.PrunedError) *client.Problem {
	available := &client.HistoryStart{Position: pruned.FirstPosition, Time: s.Network.GetSlotTime(pruned.FirstSlot)}
	problem := newProblem(http.StatusGone, client.CodeHistoryPruned, "this node does not hold the requested history; its history continues at position %d and time %s; ask a node that keeps all history",
		available.Position, available.Time.Format(time.RFC3339Nano))
	if problem.AvailableFrom, problem.Position = available, pruned.EntryPosition; pruned.EntryPosition != nil {
		problem.Detail = "the ID has a final position, so do not pay again; " + problem.Detail
	}
	return problem
}

// markAwaitingBackfill makes the 410 problem, which concerns the member's own history, retryable while that has a gap.
func (s *server) markAwaitingBackfill(problem *client.Problem) *client.Problem {
	if s.Store.CountGaps() > 0 {
		problem.Detail += "; repeat it when history.member_gaps in the node's status is empty"
		problem.IsRetryable, problem.RetryAfterSeconds = true, httpserver.RetryAfterSeconds
	}
	return problem
}

// describeHistory returns the ranges of the ledger that the node serves.
func (s *server) describeHistory() client.History {
	coverage := s.Store.GetCoverage()
	history := client.History{FirstPosition: coverage.FirstPosition}
	history.FirstIndexedPosition, _ = coverage.GetFirstKnownID()
	for _, gap := range coverage.Gaps {
		history.MemberGaps = append(history.MemberGaps, client.HistoryGap{
			From: client.HistoryStart{Position: gap.FirstPosition, Time: s.Network.GetSlotTime(gap.FirstSlot)},
			To:   client.HistoryStart{Position: gap.EndPosition, Time: s.Network.GetSlotTime(gap.EndSlot)},
		})
	}
	return history
}
