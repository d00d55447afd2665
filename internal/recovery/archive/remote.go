package archive

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// maxRemoteReadCount bounds the pages that the node fetches for clients at once. Further reads wait.
const maxRemoteReadCount = 4

// FetchEntries is ReadEntries for any range of the ledger: it asks the keepers for what the node lacks. The entries may lack their envelopes.
func (s *Service) FetchEntries(ctx context.Context, first, end uint64) ([]ledger.Entry, error) {
	entries, localErr := s.ReadEntries(first, end)
	if !statestore.IsPruned(localErr) {
		return entries, localErr
	}
	end = min(end, getSegmentRange(s.Network.Timing, first).End, s.getLedgerSize())
	ledgerSize, root, err := s.findKnownRoot(end)
	if isMissing(err) { // The node has not fetched the upper nodes yet, but the keepers have them.
		ledgerSize = s.getLedgerSize()
		root, err = s.readLogRoot(ledgerSize)
	}
	if err != nil {
		return nil, err
	}
	received, isFound := s.fetchFromHolders(ctx, pageRequest{Range: Range{first, end}, ledgerSize: ledgerSize, isCore: true}, root)
	if !isFound {
		return nil, cmp.Or(ctx.Err(), localErr)
	}
	return received.Entries, nil
}

// CheckRangeIsAvailable returns a PrunedError if FetchEntries fails at the start of a part of [first, end) that neither the node nor
// any peer's inventory has.
func (s *Service) CheckRangeIsAvailable(ctx context.Context, first, end uint64) error {
	missing := newRanges(Range{first, end}).subtractRanges(s.getReadableRanges()...)
	if assessed := s.assessment.Load(); assessed != nil {
		missing = missing.subtractRanges(assessed.heldRanges.subtractRanges(Range{0, s.State.GetLogFormat().UntimedEntryCount})...)
	}
	for _, part := range missing {
		if _, err := s.FetchEntries(ctx, part.First, part.First+1); err != nil {
			return err
		}
	}
	return nil
}

// FetchLastEntry returns the ledger's last entry with its audit path in the head, also after the node has pruned it. The ledger must not be empty.
func (s *Service) FetchLastEntry(ctx context.Context) (statestore.EntryProof, error) {
	head := s.State.GetHead()
	ledgerSize := head.Checkpoint.LedgerSize
	entries, err := s.ReadEntries(ledgerSize-1, ledgerSize)
	var received page
	if err == nil {
		received.ProvenPage, err = s.proveEntries(entries, ledgerSize)
	}
	if isMissing(err) {
		var isFound bool
		if received, isFound = s.fetchFromHolders(ctx, pageRequest{Range: Range{ledgerSize - 1, ledgerSize}, ledgerSize: ledgerSize, isCore: true}, head.Checkpoint.LogRoot); isFound {
			err = nil
		}
	}
	if err != nil || head.Certificate == nil {
		return statestore.EntryProof{}, cmp.Or[error](err, &statestore.PrunedError{FirstPosition: ledgerSize, FirstSlot: head.Checkpoint.Slot + 1})
	}
	slices.Reverse(received.Hashes) // The last entry has only left siblings, and a path starts at the leaf.
	return statestore.EntryProof{Entry: received.Entries[0], InclusionPath: received.Hashes, Certificate: head.Certificate}, nil
}

// fetchFromHolders returns the first valid page of the peers that claim its range, and then of the other keepers.
// It asks one more peer after each hedgeDelay, and fails once all have.
func (s *Service) fetchFromHolders(ctx context.Context, request pageRequest, root protocol.Hash) (_ page, isFound bool) {
	const hedgeDelay = time.Second
	if request.First < s.State.GetLogFormat().UntimedEntryCount { // The root does not cover their times.
		return page{}, false
	}
	select {
	case s.remoteReads <- struct{}{}:
		defer func() { <-s.remoteReads }()
	case <-ctx.Done():
		return page{}, false
	}
	sources := s.ListHolders(request.First)
	rand.Shuffle(len(sources), func(a, b int) { sources[a], sources[b] = sources[b], sources[a] })
	for _, keeper := range s.getAssignment().getKeepers(request.First / s.Network.Timing.GetSegmentEntryCount()) {
		if keeper != s.Self && !slices.Contains(sources, keeper) {
			sources = append(sources, keeper)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, pendingCount := make(chan *page, len(sources)), 0
	for ctx.Err() == nil && len(sources)+pendingCount > 0 {
		if len(sources) > 0 {
			go func(source protocol.MemberIndex) {
				if received, isValid := s.fetchPage(ctx, source, request, root); isValid {
					results <- &received
				} else {
					results <- nil
				}
			}(sources[0])
			sources, pendingCount = sources[1:], pendingCount+1
		}
		select {
		case received := <-results:
			if pendingCount--; received != nil {
				return *received, true
			}
		case <-time.After(hedgeDelay):
		}
	}
	return page{}, false
}
