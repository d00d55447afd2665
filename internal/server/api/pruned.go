package api

import (
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// describePruned returns the 410 of a request for history that the node does not hold.
func (s *queryService) describePruned(pruned *statestore.PrunedError) *client.Problem {
	available := &client.HistoryStart{Position: pruned.FirstPosition, Time: s.Network.GetSlotTime(pruned.FirstSlot)}
	problem := newProblem(http.StatusGone, client.CodeHistoryPruned, "this node does not hold the requested history; its history continues at position %d and time %s; ask a node that keeps all history",
		available.Position, available.Time.Format(time.RFC3339Nano))
	if problem.AvailableFrom, problem.Position = available, pruned.EntryPosition; pruned.EntryPosition != nil {
		problem.Detail = "the ID has a final position, so do not pay again; " + problem.Detail
	}
	return problem
}

// markAwaitingBackfill makes the 410 problem, which concerns the member's own history, retryable while that has a gap.
func (s *queryService) markAwaitingBackfill(problem *client.Problem) *client.Problem {
	if s.Store.CountGaps() > 0 {
		problem.Detail += "; repeat it when history.member_gaps in the node's status is empty" + s.describeStalledBackfill()
		problem.IsRetryable, problem.RetryAfterSeconds = true, httpserver.RetryAfterSeconds
	}
	return problem
}

// describeStalledBackfill returns the end of a refusal that waits for a gap of the member's history, or "" while the backfill progresses.
func (s *queryService) describeStalledBackfill() string {
	if !s.Node.GetBackfillStatus().IsStalled {
		return ""
	}
	return "; the backfill is stalled, because no reachable node supplies the missing entries, so waiting may not help: " +
		"the operator must bring such a node online, or run lindqvist restore --fill-gaps; see the runbook if neither exists"
}

// describeHistory returns the ranges of the ledger that the node serves.
func (s *queryService) describeHistory() client.History {
	coverage := s.Store.GetCoverage()
	status := s.Node.GetBackfillStatus()
	history := client.History{FirstPosition: coverage.FirstPosition, MissingMemberEntries: status.MissingOwnCount, IsBackfillStalled: status.IsStalled}
	history.FirstIndexedPosition, _ = coverage.GetFirstKnownID()
	for _, gap := range coverage.Gaps {
		history.MemberGaps = append(history.MemberGaps, client.HistoryGap{
			From: client.HistoryStart{Position: gap.FirstPosition, Time: s.Network.GetSlotTime(gap.FirstSlot)},
			To:   client.HistoryStart{Position: gap.EndPosition, Time: s.Network.GetSlotTime(gap.EndSlot)},
		})
	}
	return history
}
