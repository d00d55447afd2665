package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// maxRemoteReadCount bounds the pages that the node fetches for clients at once. Further reads wait.
const maxRemoteReadCount = 4

// maxProbeCount bounds the claimed positions that findContinuation tries. The claims may be false.
const maxProbeCount = 8

// ErrNotPolled means that the node cannot tell yet whether any peer has an entry.
var ErrNotPolled = errors.New("neither this node nor a reachable keeper has the requested entries, and the node has not polled its other peers yet")

// ErrKeepersUnavailable means that the keepers hold an entry, and that none has supplied it in time.
var ErrKeepersUnavailable = errors.New("this node has pruned the requested entries, and their keepers have not supplied them in time")

// FetchEntries is ReadEntries for any range of the ledger: it asks the keepers for what the node lacks. The entries may lack their envelopes.
// A PrunedError names the next position at which it succeeds.
func (s *Service) FetchEntries(ctx context.Context, first, end uint64) ([]ledger.Entry, error) {
	wasPolled := s.assessment.Load() != nil
	entries, err := s.fetchAvailableEntries(ctx, first, end)
	switch {
	case !statestore.IsPruned(err):
		return entries, err
	case wasPolled || s.isRemoved(): // No peer responds to a removed node.
		return nil, s.findContinuation(ctx, first, err)
	}
	for startTime := time.Now(); s.assessment.Load() == nil; sleepFor(ctx, s.tickInterval) {
		if ctx.Err() != nil || s.IsCatchingUp() || time.Since(startTime) > 2*s.responseTimeout {
			return nil, cmp.Or(ctx.Err(), ErrNotPolled)
		}
	}
	return s.FetchEntries(ctx, first, end)
}

// findContinuation returns the PrunedError for the unavailable entry at position. It names the first later entry that the node obtains,
// from the archive too. localErr is the result if that is not before the state store's base.
func (s *Service) findContinuation(ctx context.Context, position uint64, localErr error) error {
	later := Range{max(position+1, s.State.GetLogFormat().UntimedEntryCount), s.State.GetCoverage().FirstPosition}
	var candidates []uint64
	addStart := func(held Ranges) {
		for _, part := range held.intersectRanges(later) {
			if part.First > position+1 || !held.HasPosition(position) || position < s.State.GetLogFormat().UntimedEntryCount {
				candidates = append(candidates, part.First)
				return
			}
		}
	}
	for _, peer := range s.listPeers() {
		claimed, _ := s.findInventory(peer)
		addStart(claimed.held)
	}
	// The next segment has other keepers, whose claims may continue from an earlier position.
	if next := getSegmentRange(s.Network.Timing, position).End; next >= later.First && len(s.ListHolders(next)) > 0 {
		candidates = append(candidates, next)
	}
	slices.Sort(candidates)
	candidates = slices.Compact(candidates)
	candidates = candidates[:min(len(candidates), maxProbeCount)]
	addStart(s.getConfirmedRanges(s.getAssignment()))
	if readable := s.GetReadableRanges().intersectRanges(Range{position + 1, protocol.MaxPosition}); len(readable) > 0 {
		candidates = append(candidates, readable[0].First)
	}
	slices.Sort(candidates)
	for _, candidate := range slices.Compact(candidates) {
		if entries, err := s.fetchAvailableEntries(ctx, candidate, candidate+1); err == nil {
			return &statestore.PrunedError{FirstPosition: candidate, FirstSlot: entries[0].Slot}
		} else if !isMissing(err) {
			return err
		}
	}
	return localErr
}

// fetchAvailableEntries is FetchEntries, except that its PrunedError describes only the state store.
func (s *Service) fetchAvailableEntries(ctx context.Context, first, end uint64) ([]ledger.Entry, error) {
	wasUnverified := s.isUnverified(first)
	entries, localErr := s.ReadEntries(first, end)
	// The peers' proof replaces a verification that the node's own Merkle nodes do not allow.
	if localErr == nil && s.isUnverified(first) {
		if proven, err := s.fetchProvenEntries(ctx, first, end); len(proven) > 0 && err == nil {
			return proven, nil
		}
	}
	if wasUnverified && !s.isUnverified(first) { // A verification after the read may have discarded the chunk.
		return s.fetchAvailableEntries(ctx, first, end)
	}
	if !statestore.IsPruned(localErr) {
		return entries, localErr
	}
	entries, err := s.fetchProvenEntries(ctx, first, end)
	if err != nil || len(entries) > 0 {
		return entries, err
	} else if s.isClaimedByHonestKeeper(first) {
		return nil, ErrKeepersUnavailable
	}
	return nil, localErr
}

// isClaimedByHonestKeeper reports whether more than a third of the keepers claim position in their latest inventories.
func (s *Service) isClaimedByHonestKeeper(position uint64) bool {
	keepers := s.getAssignment().getKeepers(position / s.Network.Timing.GetSegmentEntryCount())
	claimants := slices.DeleteFunc(s.ListHolders(position), func(peer protocol.MemberIndex) bool { return !slices.Contains(keepers, peer) })
	return position >= s.State.GetLogFormat().UntimedEntryCount && 3*len(claimants) > len(keepers)
}

// fetchProvenEntries returns the first entries of [first, end) from a peer, or none if no peer proves them.
func (s *Service) fetchProvenEntries(ctx context.Context, first, end uint64) ([]ledger.Entry, error) {
	end = min(end, getSegmentRange(s.Network.Timing, first).End, s.getLedgerSize())
	if base := s.State.GetCoverage().FirstPosition; first < base { // A holder that lags cannot prove a page in a recent ledger size.
		end = min(end, base)
	}
	ledgerSize, root, err := s.findKnownRoot(end)
	if isMissing(err) || s.isUnverified(first) { // The node has not fetched the upper nodes yet, but the keepers have them.
		ledgerSize = max(end, s.State.GetCoverage().FirstPosition)
		root, err = s.readLogRoot(ledgerSize)
	}
	if err != nil {
		return nil, err
	}
	request := pageRequest{Range: Range{first, end}, ledgerSize: ledgerSize, isCore: true}
	if first < s.State.GetLogFormat().UntimedEntryCount {
		return s.fetchUntimedEntries(ctx, request, root)
	}
	received, isFound := s.fetchFromHolders(ctx, request, root)
	if !isFound {
		return nil, ctx.Err()
	}
	return received.Entries, nil
}

// CheckRangeIsAvailable returns a PrunedError if FetchEntries fails at the start of a part of [first, end) that neither the node nor
// an honest keeper has.
func (s *Service) CheckRangeIsAvailable(ctx context.Context, first, end uint64) error {
	missing := newRanges(Range{first, end}).subtractRanges(s.GetReadableRanges()...)
	if assessed := s.assessment.Load(); assessed != nil {
		missing = missing.subtractRanges(assessed.keptRanges.subtractRanges(Range{0, s.State.GetLogFormat().UntimedEntryCount})...)
	}
	for _, part := range missing.splitRanges(s.Network.Timing.GetSegmentEntryCount()) {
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
		} else if s.isClaimedByHonestKeeper(ledgerSize - 1) {
			err = ErrKeepersUnavailable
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
