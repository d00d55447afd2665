package outboxservice

import (
	"context"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// SubmitConcurrently equals one concurrent Submit for each operation. It passes each result to report once that
// Submit would return, and calls flush before each wait.
func (s *Service) SubmitConcurrently(ctx context.Context, operations []protocol.Operation, options outbox.SubmitOptions, report func(index int, result outbox.Result), flush func()) {
	waitCtx, cancel := context.WithTimeout(ctx, options.WaitTimeout)
	defer cancel()
	results, synced := s.admitOperations(ctx, operations, options, false)
	unreported := make([]int, len(results))
	for index := range unreported {
		unreported[index] = index
	}
	reportEndedResults := func() {
		remaining := unreported[:0]
		for _, index := range unreported {
			if results[index].IsUnresolved() || (options.WaitTimeout > 0 && results[index].IsTentativeElsewhere()) {
				remaining = append(remaining, index)
			} else {
				report(index, results[index])
			}
		}
		unreported = remaining
		if len(unreported) > 0 {
			flush()
		}
	}
	reportEndedResults()
	if err := s.waitForSync(ctx, synced); err != nil {
		outbox.InterruptResults(results, err)
	}
	for isWaiting := options.WaitTimeout > 0; isWaiting; {
		s.mutex.Lock()
		commitSignal := s.commitSignal
		for _, index := range unreported {
			s.machine.CopyResolution(&results[index])
		}
		s.mutex.Unlock()
		s.refreshTentative(results)
		reportEndedResults()
		if len(unreported) == 0 {
			return
		}
		isWaiting = s.waitForSignal(waitCtx, commitSignal, nil) == nil && waitCtx.Err() == nil
	}
	if options.WaitTimeout > 0 {
		for chunk := range slices.Chunk(results, outbox.MaxStepOperationCount) {
			s.runStep(func() { s.machine.RefreshResults(chunk) })
		}
	}
	for _, index := range unreported {
		report(index, results[index])
	}
}
