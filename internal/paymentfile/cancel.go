package paymentfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CancelPayments stops the unfinished payments of options.Reference, and those that the file in data identifies without it.
// data may be nil. The results have the outcome of each such ID: rejected with DS02, unless its payment came first.
func CancelPayments(ctx context.Context, node Node, data []byte, options Options) ([]client.Result, error) {
	network, err := node.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	file := &File{network: &network, options: options}
	if data == nil && !file.hasReference() {
		return nil, errors.New("--reference is missing")
	} else if network.ProtocolVersion < protocol.Version4 {
		return nil, fmt.Errorf("a cancellation %w", ErrNeedsVersion4)
	}
	if err := passBarrier(ctx, node); err != nil {
		return nil, err
	}
	reader := attemptReader{node, &network}
	if data != nil {
		if file, err = readPayments(ctx, reader, data, options); err != nil {
			return nil, err
		}
	}
	ids, err := listCancellableIDs(ctx, reader, file)
	if err != nil {
		return nil, err
	}
	return cancelIDs(ctx, node, ids)
}

// listCancellableIDs returns the IDs of file and of its reference that have no entry, and that a run can have sent.
func listCancellableIDs(ctx context.Context, reader attemptReader, file *File) (ids []string, _ error) {
	rows, err := reader.readAttempts(ctx, file.listStatedIDs())
	if err != nil {
		return nil, err
	}
	for index := range rows {
		if id := rows[index].getNextID(); id != "" { // No manifest shows whether another node holds a retry of a stated ID.
			ids = append(ids, id)
		}
	}
	if file.hasReference() && file.getKind() == protocol.KindTransfer {
		reference, err := loadReference(ctx, reader, file.options.Reference, 0)
		if err != nil {
			return nil, err
		} else if reference.last == nil && !hasAttempt(reference.rows) && len(file.derivedIndexes) == len(file.Payments) {
			return nil, fmt.Errorf("nothing was sent under the reference %.100q", file.options.Reference)
		}
		ids, rows = slices.Concat(ids, reference.listOpenIDs(), reference.listReleasedRetryIDs()), slices.Concat(rows, reference.rows)
	}
	for index := range rows {
		if last := rows[index].last; last != nil && isInTransit(last.Status) {
			ids = append(ids, last.ID)
		}
	}
	return ids, nil
}

// cancelIDs returns once each of ids has a final entry. It stores every cancellation before it waits for one.
func cancelIDs(ctx context.Context, node Node, ids []string) ([]client.Result, error) {
	results := make([]client.Result, len(ids))
	for _, shouldWait := range []bool{false, true} {
		options := client.Options{Wait: shouldWait, SkipDecisions: true, OmitMemos: true}
		err := runConcurrently(ctx, submissionConcurrency, len(ids), func(ctx context.Context, index int) error {
			outcome, err := node.CancelOperation(ctx, client.CancellationRequest{ID: ids[index]}, options)
			results[index].Operation = &outcome
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("not all of %d IDs are known to be cancelled: %w", len(ids), err)
		}
	}
	return results, nil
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
