package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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

// checkIDHistory returns the reason to refuse the new attempts of another member's batch, if one of their IDs may
// have been paid in history that this node lacks. Beyond the duplicate window, the ledger would pay it again.
// pruned is the result of CheckIDCoverage.
func (s *server) checkIDHistory(batch *protocol.Batch, notSentBefore time.Time, pruned error) error {
	hasPayment := slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind.HasAmount() })
	if pruned == nil || batch.Member == s.Self || !hasPayment {
		return nil
	}
	problem := s.convertToProblem(pruned)
	if !notSentBefore.Before(problem.AvailableFrom.Time) {
		return nil
	}
	problem.Field, problem.Detail = "not_sent_before", "this node knows the member's IDs only from "+problem.AvailableFrom.Time.Format(time.RFC3339Nano)+
		" on, so it cannot tell whether one was paid; set not_sent_before to when the batch's IDs were first used, or use a node that keeps all history"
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
