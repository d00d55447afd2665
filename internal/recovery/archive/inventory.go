package archive

import (
	"cmp"
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// poller asks every peer for its inventory once per round, and now and then checks one claimed entry.
type poller struct {
	*Service
	mutex sync.Mutex
	// failedSamples has for each peer the claimed position that it did not serve. The peer does not count until it passes a sample,
	// which is of that position while it claims it.
	failedSamples map[protocol.MemberIndex]uint64
	// sampleTimes has when each peer's next sample is due: once per merge depth, since it costs the peer several block reads.
	sampleTimes map[protocol.MemberIndex]time.Time
	// Keepers have had a merge depth to fetch the entries before settledSize.
	settledSize, nextSettledSize uint64
	settledAt                    time.Time
}

func (s *Service) newPoller() *poller {
	return &poller{
		Service: s, failedSamples: map[protocol.MemberIndex]uint64{}, sampleTimes: map[protocol.MemberIndex]time.Time{},
		settledSize: s.State.GetCoverage().FirstPosition, nextSettledSize: s.getLedgerSize(), settledAt: time.Now(),
	}
}

// pollRegion tells a node that has started its position in the region's tree. A round takes minutes, in which it would download from the holders.
func (s *Service) pollRegion(ctx context.Context) {
	const pollsPerTick = 50
	for ctx.Err() == nil && (s.getLedgerSize() == 0 || s.IsCatchingUp()) {
		sleepFor(ctx, s.tickInterval)
	}
	epoch, polls := s.Network.GetPeerEpoch(), s.newPoller()
	var group sync.WaitGroup
	for _, peer := range s.listPeers() {
		if int(s.Self) < len(epoch.Members) && epoch.Members[peer].Region == epoch.Members[s.Self].Region && ctx.Err() == nil {
			group.Go(func() { polls.pollPeer(ctx, peer, false) })
			sleepFor(ctx, s.tickInterval/pollsPerTick)
		}
	}
	group.Wait()
}

func (s *Service) runPolls(ctx context.Context) {
	for polls := s.newPoller(); ctx.Err() == nil; sleepFor(ctx, s.tickInterval) {
		if s.getLedgerSize() > 0 && !s.IsCatchingUp() && s.isScanComplete() {
			polls.runRound(ctx, s.tickInterval)
		}
	}
}

// PollPeers asks all peers at once, and returns when each has responded or timed out. It lets a node with a full disk obtain
// a confirmation before Run, with which it must not overlap. It repeats a round that confirms nothing, since connections may be opening.
func (s *Service) PollPeers(ctx context.Context) {
	const maxRoundCount = 2
	if err := s.scanStateEntries(ctx.Err); err != nil && ctx.Err() == nil {
		s.reportReadError(err)
	}
	for polls, count := s.newPoller(), 0; count < maxRoundCount && len(s.getConfirmedRanges(s.getAssignment())) == 0; count++ {
		polls.runRound(ctx, 0)
	}
}

// runRound polls all peers, one per maxInterval or within a quarter of the merge depth, and then counts the keepers.
func (p *poller) runRound(ctx context.Context, maxInterval time.Duration) {
	if time.Since(p.settledAt) >= p.mergeDepth {
		p.settledSize, p.nextSettledSize, p.settledAt = p.nextSettledSize, p.getLedgerSize(), time.Now()
	}
	handoverEnd, _ := p.getHandoverEnds()
	peers, startTime := p.listPeers(), time.Now().Round(0)
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(peers)) {
		peer := peers[index]
		if p.sampleTimes[peer].IsZero() {
			p.sampleTimes[peer] = time.Now().Add(rand.N(p.mergeDepth))
		}
		isSampleDue := time.Now().After(p.sampleTimes[peer])
		if isSampleDue {
			p.sampleTimes[peer] = time.Now().Add(p.mergeDepth)
		}
		group.Go(func() { p.pollPeer(ctx, peer, isSampleDue) })
		sleepFor(ctx, min(maxInterval, p.mergeDepth/4/time.Duration(len(peers))))
	}
	if group.Wait(); ctx.Err() != nil { // The end of ctx makes peers look silent.
		return
	}
	inventories := map[protocol.MemberIndex]inventory{p.Self: p.getOwnInventory()}
	for _, peer := range peers {
		claimed, _ := p.findInventory(peer)
		if _, hasFailed := p.failedSamples[peer]; !hasFailed || len(claimed.held) == 0 {
			inventories[peer] = claimed
		}
	}
	assigned := p.getAssignment()
	counts := countCopies(p.Network.Timing, assigned, inventories, p.getLedgerSize())
	confirmed := p.newConfirmation(assigned, inventories, counts)
	confirmed.polledAt = startTime
	reportedSize := max(p.settledSize, handoverEnd)
	assessed := newAssessment(counts, assigned, reportedSize)
	assessed.inventories, assessed.settledSize = inventories, p.settledSize
	share, others := p.listMissing(reportedSize)
	assessed.MissingEntryCount = share.CountPositions() + others.CountPositions()
	p.confirmation.Store(confirmed)
	p.assessment.Store(assessed)
}

func (p *poller) pollPeer(ctx context.Context, peer protocol.MemberIndex, isSampleDue bool) {
	received, isReceived := fetchResponse[inventory](ctx, p.Service, peer, typeInventoryRequest, inventoryRequest{})
	if !isReceived {
		p.inventories.Delete(peer)
		return
	}
	received.held = limitRanges(received.held, p.getLedgerSize()/p.Network.Timing.GetSegmentEntryCount())
	p.inventories.Store(peer, received)
	claimed := received.held.intersectRanges(Range{0, p.getLedgerSize()})
	p.mutex.Lock()
	position, hasFailed := p.failedSamples[peer]
	p.mutex.Unlock()
	candidates, findRoot := claimed, p.readProofRoot
	if doubtful := p.selectDoubtful(claimed); len(doubtful) > 0 {
		candidates, findRoot, isSampleDue = doubtful, p.fetchProofRoot, true
	}
	if len(claimed) == 0 || (!isSampleDue && !hasFailed) {
		return
	}
	if !hasFailed || !claimed.HasPosition(position) {
		sampled := candidates[rand.IntN(len(candidates))]
		position = sampled.First + rand.Uint64N(sampled.End-sampled.First)
	}
	isRefused := p.isSampleRefused(ctx, peer, claimed, position, findRoot)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.failedSamples, peer); isRefused {
		p.metrics.failedSamples.Inc()
		p.failedSamples[peer] = position
	}
}

// selectDoubtful returns the settled part of claimed that neither this node nor, by the latest poll, an honest keeper holds.
// Only the claimants' word shows that it exists, so every poll samples it.
func (p *poller) selectDoubtful(claimed Ranges) Ranges {
	assessed := p.assessment.Load()
	if assessed == nil {
		return nil
	}
	settled := claimed.intersectRanges(Range{p.State.GetLogFormat().UntimedEntryCount, assessed.settledSize})
	if settled = settled.subtractRanges(assessed.keptRanges...); len(settled) == 0 {
		return nil
	}
	return settled.subtractRanges(p.GetWholeRanges()...)
}

// proofRootFinder returns the ledger size, from end on, and the root in which a peer must prove an entry of a range that ends at end.
type proofRootFinder func(ctx context.Context, end uint64) (ledgerSize uint64, root protocol.Hash, err error)

// readProofRoot is a proofRootFinder that fails unless this node has the root at end.
func (s *Service) readProofRoot(_ context.Context, end uint64) (uint64, protocol.Hash, error) {
	root, err := s.readLogRoot(end)
	return end, root, err
}

// fetchProofRoot is a proofRootFinder that obtains the root as a keeper does: from the page at end, or else it selects a later root.
func (s *Service) fetchProofRoot(ctx context.Context, end uint64) (uint64, protocol.Hash, error) {
	ledgerSize, root, err := s.findKnownRoot(end)
	if err != nil || ledgerSize == end {
		return ledgerSize, root, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.responseTimeout/2) // The sample needs the other half.
	defer cancel()
	if next, isFound := s.fetchFromHolders(ctx, pageRequest{Range: Range{end, end + 1}, ledgerSize: ledgerSize, isCore: true}, root); isFound {
		return end, ledger.ComputeLogRoot(next.Hashes[:bits.OnesCount64(end)]), nil
	}
	return ledgerSize, root, nil
}

// isSampleRefused reports whether peer, which claims the positions claimed, fails to serve the entry at position. It is false if findRoot fails.
func (s *Service) isSampleRefused(ctx context.Context, peer protocol.MemberIndex, claimed Ranges, position uint64, findRoot proofRootFinder) bool {
	holding, _ := claimed.findRange(position)
	ledgerSize, root, err := findRoot(ctx, min(holding.End, getSegmentRange(s.Network.Timing, position).End, s.getLedgerSize()))
	if err != nil {
		return false
	}
	_, isValid := s.fetchPage(ctx, peer, pageRequest{Range: Range{position, position + 1}, ledgerSize: ledgerSize}, root)
	return !isValid
}

// limitRanges keeps the longest ranges of an inventory, so that a false one costs no more to count than the keepers' true ones.
// A node that holds a random half of the segments has the most ranges: one per four segments.
func limitRanges(held Ranges, segmentCount uint64) Ranges {
	maxCount := 64 + int(segmentCount/3)
	if len(held) <= maxCount {
		return held
	}
	slices.SortFunc(held, func(a, b Range) int { return cmp.Compare(b.End-b.First, a.End-a.First) })
	return newRanges(held[:maxCount]...)
}

func (s *Service) findInventory(peer protocol.MemberIndex) (inventory, bool) {
	value, _ := s.inventories.Load(peer)
	found, isFound := value.(inventory)
	return found, isFound
}

// ListHolders returns the peers that claimed the whole entry at position in their latest inventory.
func (s *Service) ListHolders(position uint64) []protocol.MemberIndex {
	return slices.DeleteFunc(s.listPeers(), func(peer protocol.MemberIndex) bool {
		claimed, _ := s.findInventory(peer)
		return !claimed.held.HasPosition(position)
	})
}

// copyCount describes a range within one segment.
type copyCount struct {
	Range
	// keeperCount is the number of its keepers that hold it. isHeld reports whether any node does.
	keeperCount int
	isHeld      bool
	// respondingKeeperCount is the number of its keepers that have responded with the same assignment.
	respondingKeeperCount int
}

// countCopies covers the positions before ledgerSize. A keeper counts only if it knows the same assignment, so that the keepers
// before and after a change never delete a range on each other's word.
func countCopies(timing protocol.Timing, assigned *assignment, inventories map[protocol.MemberIndex]inventory, ledgerSize uint64) (counts []copyCount) {
	var claims []Range
	for _, claimed := range inventories {
		claims = append(claims, claimed.held...)
	}
	anywhere, size := newRanges(claims...), timing.GetSegmentEntryCount()
	for _, segment := range newRanges(Range{0, ledgerSize}).splitRanges(size) {
		// Each change applies from its position on.
		type change struct {
			position   uint64
			difference int
		}
		changes := []change{{segment.End, 0}}
		addChanges := func(held Ranges, difference int) {
			for _, part := range held.intersectRanges(segment) {
				changes = append(changes, change{part.First, difference}, change{part.End, -difference})
			}
		}
		addChanges(anywhere, 0)
		respondingCount := 0
		for _, keeper := range assigned.getKeepers(segment.First / size) {
			if claimed := inventories[keeper]; claimed.assignmentHash == assigned.hash {
				addChanges(claimed.held, 1)
				respondingCount++
			}
		}
		slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.position, b.position) })
		position, keeperCount := segment.First, 0
		for _, next := range changes {
			if next.position > position {
				counts = append(counts, copyCount{Range{position, next.position}, keeperCount, anywhere.HasPosition(position), respondingCount})
			}
			position, keeperCount = next.position, keeperCount+next.difference
		}
	}
	return counts
}
