package paymentfile

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
)

// originalLookups are the requests by which a return or recall finds its original.
type originalLookups struct {
	// searchTransfers is Node.SearchTransfers.
	searchTransfers func(client.SearchQuery) (client.SearchPage, error)
	// findAttempts is attemptReader.readAttempts, with the memo of payment where the token may see only its digest.
	findAttempts func(payment *Payment, firstIDs []string) ([]attempts, error)
}

// readPayments is parseFile with the look-ups of reader. With an *InvalidFileError, it also returns what it could read.
func readPayments(ctx context.Context, reader attemptReader, data []byte, options Options) (*File, error) {
	// A failed search says nothing about the file, and ends the other searches.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.mayUseSeveralCores = options.RunStep == nil
	guarded := options
	guarded.RunStep = guardSteps(ctx, cancel, options)
	file, invalid := parseFile(data, reader.network, guarded, &originalLookups{
		searchTransfers: func(query client.SearchQuery) (client.SearchPage, error) {
			page, err := reader.node.SearchTransfers(ctx, query)
			if err != nil {
				cancel(fmt.Errorf("nothing was sent, because the search for an original failed: %w", err))
			}
			return page, err
		},
		findAttempts: func(payment *Payment, firstIDs []string) ([]attempts, error) {
			history, err := reader.readAttempts(ctx, firstIDs)
			for index := 0; index < len(history) && err == nil; index++ {
				err = restoreMemo(ctx, reader.node, payment, history[index].last)
			}
			if err != nil {
				cancel(fmt.Errorf("nothing was sent: %w", err))
			}
			return history, err
		},
	})
	if file.options = options; ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if invalid != nil {
		return file, invalid
	}
	return file, nil
}

// guardSteps returns an Options.RunStep that fails once ctx has ended, and that cancels ctx if options cannot start a step.
func guardSteps(ctx context.Context, cancel context.CancelCauseFunc, options Options) func(func() error) error {
	return func(step func() error) (stepErr error) {
		err := options.runStep(func() error {
			if ctx.Err() == nil {
				stepErr = step()
			}
			return nil
		})
		if err != nil {
			cancel(err)
		}
		return cmp.Or(context.Cause(ctx), stepErr)
	}
}
