package history

import (
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"
)

// UnknownNumber is the Number of an entry that is no transfer of the workload. Whoever decodes such
// an entry records the violation; the replay only hashes it.
const UnknownNumber = math.MaxUint32

const (
	pageEntryCount = 1000
	// maxPendingPageCount bounds the pages that are being read or await the replay.
	maxPendingPageCount = 32
)

// PageReader returns exactly count entries of the final order, starting at position from. Check calls
// it concurrently.
type PageReader func(ctx context.Context, from uint64, count int) ([]Entry, error)

// Result is the verdict on a run, with the amount of evidence behind it.
type Result struct {
	EntryCount      uint64     `json:"entry_count"`
	ResponseCount   int        `json:"answer_count"`
	EventCount      int        `json:"event_count"`
	CheckpointCount int        `json:"checkpoint_count"`
	BalanceCount    int        `json:"balance_count"`
	SampleCount     int        `json:"sampled_entry_count"`
	Violations      Violations `json:"violations"`
}

// Check replays the first ledgerSize entries and compares the record with them. ledgerSize must be
// read after the record is complete: any statement about a later position is a violation. An error
// means that the ledger could not be read, and there is no verdict.
func Check(ctx context.Context, record *Record, ledgerSize uint64, readPage PageReader) (Result, error) {
	r := newReplay(record)
	if err := streamEntries(ctx, ledgerSize, readPage, r.applyEntry); err != nil {
		return Result{}, err
	}
	result := Result{EntryCount: ledgerSize, CheckpointCount: len(record.checkpoints), BalanceCount: len(record.balances), SampleCount: len(record.entries)}
	r.checkUnreachedSamples()
	r.checkPositions()
	expiredNumbers := r.checkExpiryEvents()
	for index := range uint32(len(record.Responses)) {
		if record.Responses[index].Status > StatusUnknown {
			result.ResponseCount++
			r.checkResponse(index, expiredNumbers)
		}
	}
	for _, events := range record.Events {
		result.EventCount += len(events)
	}
	result.Violations = record.violations
	return result, nil
}

// streamEntries reads pages in parallel and visits their entries in order.
func streamEntries(ctx context.Context, ledgerSize uint64, readPage PageReader, visit func(*Entry)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingPageCount)
	previousDone := make(chan struct{})
	close(previousDone)
	for from := uint64(0); from < ledgerSize && ctx.Err() == nil; from += pageEntryCount {
		turn, done := previousDone, make(chan struct{})
		previousDone = done
		group.Go(func() error {
			entries, err := readPage(ctx, from, int(min(pageEntryCount, ledgerSize-from)))
			if err != nil {
				return fmt.Errorf("read the ledger from position %d: %w", from, err)
			}
			select {
			case <-turn:
			case <-ctx.Done():
				return ctx.Err()
			}
			for index := range entries {
				visit(&entries[index])
			}
			close(done)
			return nil
		})
	}
	interruption := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return err
	}
	return interruption
}

func (r *replay) checkUnreachedSamples() {
	reportUnreached := func(node int, size uint64) {
		r.AddViolation(RuleDivergence, "node %d reported a ledger of %d entries, but the final order has %d", node, size, r.tree.size)
	}
	for _, sample := range r.nextCheckpoints {
		reportUnreached(sample.Node, sample.LedgerSize)
	}
	for _, sample := range r.nextBalances {
		reportUnreached(sample.Node, sample.LedgerSize)
	}
	for _, sample := range r.nextEntries {
		reportUnreached(sample.Node, sample.Position+1)
	}
	for member, events := range r.nextEvents {
		if events = skipExpiries(events); len(events) > 0 {
			r.AddViolation(RuleWrongEvent, "member %d has event %+v, which matches no entry", member, events[0])
		}
	}
}

func (r *replay) checkPositions() {
	for _, sample := range r.positions {
		if entry := r.consumptions[sample.Number]; entry.Status == StatusNotSent || uint64(entry.Position) != sample.Position {
			r.AddViolation(RuleWrongResponse, "%s was reported as pruned at position %d, which holds no such entry", r.Workload.GetID(sample.Number), sample.Position)
		}
	}
}

// checkExpiryEvents returns, by request number, whether an event reported an expiry.
func (r *replay) checkExpiryEvents() []bool {
	expiredNumbers := make([]bool, len(r.consumptions))
	for _, events := range r.Events {
		for _, event := range events {
			if event.Status == StatusExpired {
				expiredNumbers[event.Number] = true
				r.checkAbsence(event.Number)
			}
		}
	}
	return expiredNumbers
}

// checkAbsence checks an expired ID.
func (r *replay) checkAbsence(number uint32) {
	if entry := r.consumptions[number]; entry.Status == StatusCommitted {
		r.AddViolation(RuleExpiredButPresent, "%s was reported as expired, but has position %d", r.Workload.GetID(number), entry.Position)
	}
}

func (r *replay) checkResponse(index uint32, expiredNumbers []bool) {
	request, response := &r.Workload.Requests[index], r.Responses[index]
	entry := r.consumptions[request.Number]
	isPresent := entry.Status == StatusCommitted
	hasContent := entry.isAccepted && r.Workload.Requests[entry.requestIndex].Content == request.Content
	switch response.Status {
	case StatusCommitted:
		if !isPresent {
			r.AddViolation(RuleLostTransfer, "%s was reported as %v at position %d, but has no entry", r.Workload.GetID(request.Number), response.Outcome, response.Position)
		} else if response != entry.Response || !hasContent {
			r.AddViolation(RuleWrongResponse, "%s was reported as %v at position %d, but is %v at position %d (same content: %t)",
				r.Workload.GetID(request.Number), response.Outcome, response.Position, entry.Outcome, entry.Position, hasContent)
		}
	case StatusAcknowledged:
		if entry.Status == StatusNotSent && !expiredNumbers[request.Number] {
			r.AddViolation(RuleLostTransfer, "%s was acknowledged, but has no entry and did not expire", r.Workload.GetID(request.Number))
		}
	case StatusExpired:
		r.checkAbsence(request.Number)
	case StatusConflict:
		_, hasOtherContent := r.findRequest(request.Number, func(other uint32) bool {
			return r.Workload.Requests[other].Content != request.Content && r.Responses[other].Status != StatusNotSent
		})
		if !hasOtherContent {
			r.AddViolation(RuleWrongResponse, "%s was reported as a conflict, but no other content was sent", r.Workload.GetID(request.Number))
		}
	}
}
