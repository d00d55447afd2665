package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Cancellation is the result of CancelPayments.
type Cancellation struct {
	// Results has the outcome of each unfinished ID: rejected with DS02, unless its payment came first. If there
	// was none, it has the paid and reserved payments, so that a cancellation which came too late never looks successful.
	Results []client.Result
	// EarlierPaidCount is the number of paid and reserved payments that Results omits.
	EarlierPaidCount int
}

// CancelPayments stops the unfinished payments of options.Reference, and those that the file in data identifies without it.
// data may be nil.
func CancelPayments(ctx context.Context, node Node, data []byte, options Options) (cancellation Cancellation, _ error) {
	network, err := node.GetNetwork(ctx)
	if err != nil {
		return cancellation, err
	}
	if data == nil && normalizeReference(options.Reference) == "" {
		return cancellation, errors.New("--reference is missing")
	} else if network.ProtocolVersion < protocol.Version4 {
		return cancellation, fmt.Errorf("a cancellation %w", ErrNeedsVersion4)
	}
	// A barrier becomes final no earlier than the rows in transit, so they are cancelled before it. The list after it is
	// complete, and reports any error that lasts.
	early, _ := listUnfinishedIDs(ctx, attemptReader{node: optimisticNode{node}, network: &network}, data, options)
	var storedExpiries []time.Time
	if cancellation.Results, storedExpiries, err = cancelIDs(ctx, node, early.ids); err != nil {
		return cancellation, err
	} else if err := passBarrier(ctx, node); err != nil {
		return cancellation, err
	}
	late, err := listUnfinishedIDs(ctx, attemptReader{node, &network}, data, options)
	if err != nil {
		return cancellation, err
	}
	isHandled, isUnsentRetry := map[string]bool{}, map[string]bool{}
	for index, result := range cancellation.Results {
		isHandled[result.ID] = true
		// Even a current checkpoint can hide an earlier cancellation of the ID, and a retry since. That entry has another expiry.
		isOwn := !storedExpiries[index].IsZero() && result.ExpiresAt.Equal(storedExpiries[index])
		if isCancelled(result.Operation) && network.Reference.IsCurrent && isOwn {
			isUnsentRetry[result.RetryID] = true
		}
	}
	results, _, err := cancelIDs(ctx, node, slices.DeleteFunc(late.ids, func(id string) bool { return isHandled[id] || isUnsentRetry[id] }))
	cancellation.Results = append(cancellation.Results, results...)
	wasPaid := map[string]bool{}
	for _, payment := range early.payments {
		wasPaid[payment.ID] = len(cancellation.Results) > 0
	}
	for _, payment := range late.payments {
		if wasPaid[payment.ID] {
			cancellation.EarlierPaidCount++
		} else if !isHandled[payment.ID] {
			payment.Memo, payment.Payment = "", nil
			cancellation.Results = append(cancellation.Results, client.Result{Operation: payment})
		}
	}
	return cancellation, err
}

// optimisticNode takes the 404 of a checkpoint that is not current for an unused ID, which is safe to cancel.
type optimisticNode struct{ Node }

func (n optimisticNode) GetTransfer(ctx context.Context, debtor, id string, options client.Options) (client.Operation, error) {
	operation, err := n.Node.GetTransfer(ctx, debtor, id, options)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && client.IsAbsent(err) {
		absence := *problem
		absence.Checkpoint, err = nil, &absence
	}
	return operation, err
}

// unfinishedIDs has the IDs without an entry that a run can have sent, and the payments that are paid or reserved.
type unfinishedIDs struct {
	ids      []string
	payments []*client.Operation
}

// listUnfinishedIDs covers the file in data, which may be nil, and options.Reference. The result is empty after an error.
func listUnfinishedIDs(ctx context.Context, reader attemptReader, data []byte, options Options) (_ unfinishedIDs, err error) {
	file := &File{network: reader.network, options: options}
	if data != nil {
		if file, err = readPayments(ctx, reader, data, options); err != nil {
			return unfinishedIDs{}, err
		}
	}
	rows, err := reader.readAttempts(ctx, file.listStatedIDs())
	if err != nil {
		return unfinishedIDs{}, err
	}
	var list unfinishedIDs
	if list.ids, err = listNextIDs(ctx, reader, rows); err != nil {
		return unfinishedIDs{}, err
	}
	if file.hasReference() && file.getKind() == protocol.KindTransfer {
		reference, err := loadReference(ctx, reader, file.options.Reference, 0)
		if err != nil {
			return unfinishedIDs{}, err
		} else if reference.last == nil && !hasAttempt(reference.rows) && len(file.derivedIndexes) == len(file.Payments) {
			return unfinishedIDs{}, fmt.Errorf("nothing was sent under the reference %.100q without an ID; rows that state their ID are found only by their file", file.options.Reference)
		}
		list.ids, rows = slices.Concat(list.ids, reference.listOpenIDs(), reference.listReleasedRetryIDs()), slices.Concat(rows, reference.rows)
	}
	for index := range rows {
		if last := rows[index].last; last != nil && isInTransit(last.Status) {
			list.ids = append(list.ids, last.ID)
		} else if last != nil && !isUnpaid(last) {
			list.payments = append(list.payments, last)
		}
	}
	return list, nil
}

// listNextIDs returns the unused ID of each of rows, since no manifest shows whether another node holds a stated ID or its retry.
// Each cancellation uses one of a row's retries. So once half of those are used and the last is a cancellation, it returns the
// ID only if a node of the member may have it.
func listNextIDs(ctx context.Context, reader attemptReader, rows []attempts) (ids []string, _ error) {
	var lateIDs []string
	for index := range rows {
		switch id := rows[index].getNextID(); {
		case id == "" || isDatedAhead(reader.network, id):
		case len(rows[index].all) > protocol.MaxRetryCount/2 && isCancelled(rows[index].last):
			lateIDs = append(lateIDs, id)
		default:
			ids = append(ids, id)
		}
	}
	for page := range slices.Chunk(lateIDs, client.MaxIDListLength) {
		storedIDs, err := reader.node.FilterIDsOfAllNodes(ctx, page)
		if err != nil {
			return nil, err
		}
		ids = append(ids, storedIDs...)
	}
	return ids, nil
}

// cancelIDs returns once each of ids has a final entry. It stores every cancellation before it waits for one.
// storedExpiries has the expiry of each cancellation that was in transit then, and otherwise the zero time.
func cancelIDs(ctx context.Context, node Node, ids []string) (results []client.Result, storedExpiries []time.Time, _ error) {
	results, storedExpiries = make([]client.Result, len(ids)), make([]time.Time, len(ids))
	for _, shouldWait := range []bool{false, true} {
		options := client.Options{Wait: shouldWait, SkipDecisions: true, OmitMemos: true}
		err := runConcurrently(ctx, submissionConcurrency, len(ids), func(ctx context.Context, index int) error {
			outcome, err := node.CancelOperation(ctx, client.CancellationRequest{ID: ids[index]}, options)
			if results[index].Operation = &outcome; !shouldWait && isInTransit(outcome.Status) {
				storedExpiries[index] = outcome.ExpiresAt
			}
			return err
		})
		if err != nil {
			return nil, nil, fmt.Errorf("not all of %d IDs are known to be cancelled: %w", len(ids), err)
		}
	}
	return results, storedExpiries, nil
}

// waitForCancellations returns errConcurrentRun once the cancellations that p has seen in transit have entries, or nil if
// there are none. Until then, such an ID can still pay a row that the cancellation hides, or the row that p would send.
func (p *Plan) waitForCancellations(ctx context.Context) error {
	rows := p.history.payments
	if reference := p.history.reference; reference != nil {
		rows = slices.Concat(rows, reference.rows[len(p.file.derivedIndexes):])
	}
	var ids []string
	for index := range rows {
		for _, attempt := range rows[index].all {
			if isInTransit(attempt.Status) && !hasContent(attempt) {
				ids = append(ids, attempt.ID)
			}
		}
	}
	if len(ids) == 0 {
		return nil
	}
	err := runConcurrently(ctx, lookupConcurrency, len(ids), func(ctx context.Context, index int) error {
		outcome, err := p.node.GetTransfer(ctx, p.file.network.Member, ids[index], client.Options{Wait: true, SkipDecisions: true, OmitMemos: true})
		if isInTransit(outcome.Status) {
			return fmt.Errorf("the cancellation of %s is still %s", outcome.ID, outcome.Status)
		} else if client.IsAbsent(err) { // The node has lost the cancellation, so the next plan finds an unused ID.
			return nil
		}
		return err
	})
	return cmp.Or(err, errConcurrentRun)
}
