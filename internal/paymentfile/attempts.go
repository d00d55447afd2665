package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const lookupConcurrency = 16

// ErrNotCurrent means that the node does not know an ID, but may lack the checkpoints that have it.
var ErrNotCurrent = errors.New("the node's checkpoint is not current, so it cannot tell what earlier runs sent; try again once it is ready")

// ErrMissingHistory means that the node does not know an ID, but has a gap in its member's history.
var ErrMissingHistory = errors.New("the node lacks a part of its member's history")

// attempts is what earlier runs sent for one payment. Each attempt has its own ID.
type attempts struct {
	// firstID is the stated or derived ID of the first attempt.
	firstID string
	all     []*client.Operation
	// last is the attempt that pays or may still pay, or else the latest one. It is nil if nothing was sent.
	last *client.Operation
	// duplicateID is a second attempt that pays, which release 0.2.0 permitted.
	duplicateID string
	// releasedRetryID is the unused ID under which releases 0.2.0 and 0.3.0 would retry the payment, or "".
	releasedRetryID string
}

// getNextID returns the ID of a new attempt, or "" if the payment can have none now.
func (a *attempts) getNextID() string {
	if a.last == nil {
		return a.firstID
	}
	return a.last.RetryID
}

// listIDs returns the IDs of the attempts, and those that a run can send or adopt next.
func (a *attempts) listIDs() (ids []string) {
	for _, attempt := range a.all {
		ids = append(ids, attempt.ID)
	}
	latestID := a.getNextID()
	if latestID != "" {
		ids = append(ids, latestID)
	} else if a.last != nil && a.last.Status != client.StatusFinal {
		latestID = a.last.ID
	}
	if id, err := uuid.Parse(latestID); err == nil { // A skipped or final payment has no further attempt.
		ids = append(ids, protocol.DeriveRetryID(id).String())
	}
	return ids
}

func (a *attempts) addAttempts(operations []*client.Operation) {
	for _, operation := range operations {
		if a.all = append(a.all, operation); a.last == nil || isUnpaid(a.last) {
			a.last = operation
		} else if !isUnpaid(operation) && hasContent(operation) {
			a.duplicateID = operation.ID
		}
	}
}

func hasAttempt(history []attempts) bool {
	return slices.ContainsFunc(history, func(earlier attempts) bool { return earlier.last != nil })
}

func isUnpaid(attempt *client.Operation) bool {
	return attempt != nil && isUnpaidStatus(attempt.Status)
}

func isUnpaidStatus(status client.Status) bool {
	return status == client.StatusRejected || status == client.StatusExpired
}

// isInTransit reports whether a node has stored an operation with status, but no final entry exists.
func isInTransit(status client.Status) bool {
	return status == client.StatusPending || status == client.StatusTentative
}

// isCancelled is false for a creditor's refusal, which can state any reason.
func isCancelled(attempt *client.Operation) bool {
	return attempt.Status == client.StatusRejected && attempt.Reason == "DS02" && attempt.DecisionPosition == nil
}

// hasContent reports whether attempt states the fields of its payment.
func hasContent(attempt *client.Operation) bool {
	return attempt.Type != protocol.KindCancellation.String() && attempt.Type != protocol.KindExpiryMarker.String() &&
		attempt.Status != StatusUndetermined && !isTombstone(attempt)
}

// getEndPosition returns the position of the entry that left attempt unpaid, or 0 for an expiry without an entry.
func getEndPosition(attempt *client.Operation) uint64 {
	return *cmp.Or(attempt.DecisionPosition, attempt.Position, attempt.MarkerPosition, new(uint64))
}

// runConcurrently calls process with each index below count, in up to concurrency goroutines, until one call fails.
func runConcurrently(ctx context.Context, concurrency, count int, process func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(concurrency, count) {
		group.Go(func() (err error) {
			for index := int(startedCount.Add(1) - 1); index < count && err == nil; index = int(startedCount.Add(1) - 1) {
				if err = groupContext.Err(); err == nil {
					err = process(groupContext, index)
				}
			}
			return err
		})
	}
	return group.Wait()
}

// attemptReader looks up the operations of the member whose node returned network.
type attemptReader struct {
	node    Node
	network *client.Network
}

// lookUpIDs returns a map whose keys are those of ids that may be used. It ignores empty IDs.
// An ID whose value is nil needs findOperation.
func (r attemptReader) lookUpIDs(ctx context.Context, ids []string) (map[string]*client.Operation, error) {
	pages := slices.Collect(slices.Chunk(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id == "" }), client.MaxIDListLength))
	lists := make([]client.IDList, len(pages))
	err := runConcurrently(ctx, lookupConcurrency, len(pages), func(ctx context.Context, pageIndex int) (err error) {
		lists[pageIndex], err = r.node.LookUpKnownIDs(ctx, pages[pageIndex])
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	operationsByID := map[string]*client.Operation{}
	for _, list := range lists {
		for _, id := range list.IDs {
			operationsByID[id] = nil
		}
		for index := range list.Operations {
			operationsByID[list.Operations[index].ID] = &list.Operations[index]
		}
	}
	return operationsByID, nil
}

// visitKnownIDs concurrently calls visit with the index and the operation of each of ids that is used.
func (r attemptReader) visitKnownIDs(ctx context.Context, ids []string, visit func(ctx context.Context, index int, operation *client.Operation) error) error {
	operationsByID, err := r.lookUpIDs(ctx, ids)
	if err != nil {
		return err
	}
	return runConcurrently(ctx, lookupConcurrency, len(ids), func(ctx context.Context, index int) (err error) {
		operation, mayBeUsed := operationsByID[ids[index]]
		if mayBeUsed && operation == nil {
			operation, err = r.findOperation(ctx, ids[index])
		}
		if operation == nil {
			return err
		}
		return visit(ctx, index, operation)
	})
}

// readAttempts returns the attempts of the payments that have the stated firstIDs.
func (r attemptReader) readAttempts(ctx context.Context, firstIDs []string) ([]attempts, error) {
	history := make([]attempts, len(firstIDs))
	for index, id := range firstIDs {
		history[index].firstID = id
	}
	return history, r.visitKnownIDs(ctx, firstIDs, func(ctx context.Context, index int, first *client.Operation) error {
		retries, err := r.followRetries(ctx, first.RetryID)
		history[index].addAttempts(append([]*client.Operation{first}, retries...))
		return err
	})
}

// followRetries returns the operation with id, if there is one, and its retries.
func (r attemptReader) followRetries(ctx context.Context, id string) (chain []*client.Operation, _ error) {
	for id != "" {
		operation, err := r.findOperation(ctx, id)
		if operation == nil {
			return chain, err
		}
		chain, id = append(chain, operation), operation.RetryID
	}
	return chain, nil
}

// findOperation returns nil for an unused ID, and with an error.
func (r attemptReader) findOperation(ctx context.Context, id string) (*client.Operation, error) {
	operation, err := r.node.GetTransfer(ctx, r.network.Member, id, client.Options{})
	if err == nil {
		return &operation, nil
	}
	problem, _ := errors.AsType[*client.Problem](err)
	if client.HasCode(err, client.CodeHistoryPruned) && problem.Position != nil && hasMemberState(r.network, protocol.MemberRemoved) {
		return &client.Operation{ID: id, Status: StatusUndetermined, ReasonDetail: problem.Detail}, nil
	} else if !client.IsAbsent(err) {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	// No later checkpoint has an entry of a removed member.
	if problem.Checkpoint != nil && !problem.Checkpoint.IsCurrent && !hasMemberState(r.network, protocol.MemberRemoved) {
		return nil, ErrNotCurrent
	}
	// Beyond the duplicate window, only this look-up keeps a payment from being made twice.
	if problem.AvailableFrom != nil {
		return nil, fmt.Errorf("%w before %s, so it cannot tell what earlier runs sent; use a node that has all of it",
			ErrMissingHistory, problem.AvailableFrom.Time.Format(time.RFC3339))
	}
	return nil, nil
}

// hasMemberState reports whether the member whose node returned network has one of states.
func hasMemberState(network *client.Network, states ...protocol.MemberState) bool {
	return slices.ContainsFunc(network.Members, func(member client.Member) bool {
		return member.Name == network.Member && slices.Contains(states, protocol.MemberState(member.State))
	})
}
