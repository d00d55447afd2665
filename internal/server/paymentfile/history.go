package paymentfile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
)

const lookupConcurrency = 16

// attempts is what earlier runs sent for one payment.
type attempts struct {
	// last is nil if nothing was sent.
	last *client.Operation
	// id is the stated ID, or the first derived one that no rejection has consumed.
	id string
}

func hasAttempt(history []attempts) bool {
	return slices.ContainsFunc(history, func(earlier attempts) bool { return earlier.last != nil })
}

// loadHistory returns the attempts of each payment. It fails if the reference has been used for
// payments that are not at the ordinals of this file.
func (f *File) loadHistory(ctx context.Context, node Node) ([]attempts, error) {
	history := make([]attempts, len(f.Payments))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	hasDerivedIDs := f.ordinalCount > 0 && f.options.Reference != ""
	for index := range f.Payments {
		switch payment, earlier := &f.Payments[index], &history[index]; {
		case payment.Transfer.ID != "":
			earlier.id = payment.Transfer.ID
			group.Go(func() (err error) {
				earlier.last, err = f.findOperation(ctx, node, earlier.id)
				return err
			})
		case payment.ordinal > 0 && hasDerivedIDs:
			group.Go(func() error { return f.loadAttempts(ctx, node, payment.ordinal, earlier) })
			// Release 0.1.0 sent in file order, so the first stage shows whether it started the file.
			if payment.ordinal <= stageEnds[0] {
				group.Go(func() error { return f.checkContentID(ctx, node, index) })
			}
		}
	}
	for ordinal := f.ordinalCount + 1; hasDerivedIDs && ordinal <= getSearchEnd(f.ordinalCount); ordinal++ {
		group.Go(func() error { return f.checkUnusedOrdinal(ctx, node, ordinal) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return history, nil
}

func (f *File) loadAttempts(ctx context.Context, node Node, ordinal int, earlier *attempts) error {
	for rejectionCount := 0; ; rejectionCount++ {
		earlier.id = f.deriveID(ordinal, rejectionCount)
		operation, err := f.findOperation(ctx, node, earlier.id)
		if operation == nil {
			return err
		}
		earlier.last = operation
		if operation.Status != client.StatusRejected {
			return nil
		}
	}
}

func (f *File) checkUnusedOrdinal(ctx context.Context, node Node, ordinal int) error {
	operation, err := f.findOperation(ctx, node, f.deriveID(ordinal, 0))
	if operation == nil {
		return err
	}
	return fmt.Errorf("--reference %q belongs to a file with more than this file's %d payments without an ID. %s", f.statedReference, f.ordinalCount, changedFileAdvice)
}

// checkContentID fails if release 0.1.0 sent the payment under this reference, or within the duplicate
// window under none. An older one without a reference cannot be told from last month's equal payment.
func (f *File) checkContentID(ctx context.Context, node Node, index int) error {
	windowStart := f.network.Reference.Time.Add(-time.Duration(f.network.DuplicateWindowMs) * time.Millisecond)
	for _, reference := range []string{f.statedReference, ""} {
		operation, err := f.findOperation(ctx, node, f.deriveContentID(index, reference))
		if err != nil {
			return err
		}
		if operation != nil && (reference != "" || operation.ExpiresAt.After(windowStart)) {
			return fmt.Errorf("release 0.1.0 sent a payment equal to %s under the reference %q, as transfer %s; finish the file with that release, or if it holds new payments, state their IDs",
				f.formatLabel(f.Payments[index].Number), reference, operation.ID)
		}
	}
	return nil
}

// findOperation returns nil for an unused ID, and with an error.
func (f *File) findOperation(ctx context.Context, node Node, id string) (*client.Operation, error) {
	operation, err := node.GetTransfer(ctx, f.network.Member, id, client.Options{})
	if err == nil {
		return &operation, nil
	}
	if !client.IsAbsent(err) {
		return nil, fmt.Errorf("the search for earlier payments failed: %w", err)
	}
	// Beyond the duplicate window, only this lookup keeps a payment from being made twice.
	if problem, _ := errors.AsType[*client.Problem](err); problem.AvailableFrom != nil && f.options.NotSentBefore.Before(problem.AvailableFrom.Time) {
		return nil, fmt.Errorf("the node knows the member's IDs only from %[1]s on. If none of these payments was sent before then, add --not-sent-before %[1]s",
			problem.AvailableFrom.Time.Format(time.RFC3339Nano))
	}
	return nil, nil
}
