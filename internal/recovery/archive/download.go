package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// maxParentWait is how long a node waits for its parent in a region's tree to obtain new entries.
	maxParentWait = 30 * time.Second
	// A source is replaced after maxSourceDuration, so that one which is slow on purpose delays only its share of the pages.
	maxSourceDuration = 5 * time.Second
	slowSourceFactor  = 8
	// maxAttemptCount bounds the sources that fail for one range in one step.
	maxAttemptCount = 4
	// The link counts as busy while the round trip to a source exceeds its recent minimum by maxQueueDelay. A page then
	// waits up to maxBusyWait, so that a link which is always busy still obtains its share.
	maxQueueDelay = 50 * time.Millisecond
	maxBusyWait   = 2 * time.Second
)

var errSpaceIsCritical = errors.New("the disk has too little free space for downloads")

// downloader fetches the entries that the node must hold and lacks, with one request in flight.
type downloader struct {
	*Service
	// target is the position up to which it downloads. It follows the ledger in whole chunks, and reaches its end once per quarter
	// of the merge depth. previousSize is the ledger size of the previous tick, which the peers have reached too.
	target, previousSize uint64
	advancedAt, tailAt   time.Time
	// handoverEnd is that of the latest handover. The keepers fetch the entries before it first, since their holders may soon stop.
	handoverEnd uint64
	// newRangeFirst is where the entries start that the inventories may not list yet. Holders have those.
	newRangeFirst, tailFirst uint64

	// failedAt has when each source last failed to respond or lied.
	failedAt map[protocol.MemberIndex]time.Time
	// minRoundTrips is cleared with each tail, because routes change.
	minRoundTrips map[protocol.MemberIndex]time.Duration
	// sizeShifts has the page size of each source.
	sizeShifts map[protocol.MemberIndex]uint64
	pacer      pagePacer
	congestion congestionState
	envelopes  envelopeRecovery
	// awaitedSince has for each segment since when the node has waited for its parent without progress.
	awaitedSince map[uint64]time.Time
	// backoffEnds has the time until which a range or node that no source supplied is skipped, by its first position.
	backoffEnds     map[uint64]time.Time
	treeBackoffEnds map[ledger.MerkleNode]time.Time
}

func newDownloader(s *Service) *downloader {
	return &downloader{
		Service: s, failedAt: map[protocol.MemberIndex]time.Time{}, minRoundTrips: map[protocol.MemberIndex]time.Duration{}, sizeShifts: map[protocol.MemberIndex]uint64{},
		awaitedSince: map[uint64]time.Time{}, backoffEnds: map[uint64]time.Time{}, treeBackoffEnds: map[ledger.MerkleNode]time.Time{},
	}
}

func (d *downloader) advanceTarget() {
	if d.advancedAt.IsZero() {
		d.previousSize = d.getLedgerSize()
		d.tailFirst = d.State.GetCoverage().FirstPosition
	} else if time.Since(d.advancedAt) < d.tickInterval {
		return
	}
	chunkSize := d.getChunkEnd(0)
	if d.target = max(d.target, d.previousSize-d.previousSize%chunkSize); time.Since(d.tailAt) >= d.mergeDepth/4 {
		d.target, d.tailAt = d.previousSize, time.Now()
		d.newRangeFirst, d.tailFirst = d.tailFirst, d.target
		clear(d.minRoundTrips)
		deleteExpired(d.backoffEnds, 0)
		deleteExpired(d.treeBackoffEnds, 0)
		deleteExpired(d.awaitedSince, d.mergeDepth)
	}
	d.handoverEnd, _ = d.getHandoverEnds()
	d.target = max(d.target, d.handoverEnd)
	d.previousSize, d.advancedAt = d.getLedgerSize(), time.Now()
}

func deleteExpired[K comparable](times map[K]time.Time, lifetime time.Duration) {
	for key, instant := range times {
		if time.Since(instant) > lifetime {
			delete(times, key)
		}
	}
}

// listMissing returns the entries before end that the node lacks: those of its share, and those that it is configured to hold besides.
func (s *Service) listMissing(end uint64) (share, others Ranges) {
	missing := newRanges(Range{s.State.GetLogFormat().UntimedEntryCount, end}).subtractRanges(s.GetWholeRanges()...)
	if share = s.getAssignment().selectShare(s.Network.Timing, s.Self, missing); !s.KeepsOnlyShare {
		others = missing.subtractRanges(share...)
	}
	return share, others
}

// runStep adds upper nodes or one chunk, and reports whether it did. The node's share comes first, starting with
// that of a handover, and within each kind the latest segment.
func (d *downloader) runStep(ctx context.Context) (hasProgress bool, _ error) {
	d.advanceTarget()
	if hasProgress, err := d.completeTree(ctx); hasProgress || err != nil {
		return hasProgress, err
	}
	share, others := d.listMissing(d.target)
	if len(share)+len(others) > 0 && d.IsSpaceCritical() {
		return false, errSpaceIsCritical
	}
	others = d.deferIfCongested(others)
	available := newRanges(Range{d.newRangeFirst, d.target})
	if assessed := d.assessment.Load(); assessed != nil {
		available = available.addRanges(assessed.heldRanges...)
	}
	handedOver := d.selectUnconfirmed(share, d.handoverEnd)
	for _, missing := range []Ranges{handedOver, share.subtractRanges(handedOver...), others} {
		for _, part := range slices.Backward(missing.intersectRanges(available...).splitRanges(d.Network.Timing.GetSegmentEntryCount())) {
			for ; part.First < part.End && ctx.Err() == nil; part.First = d.selectNextFirst(part) {
				if time.Now().Before(d.backoffEnds[part.First]) {
					continue
				}
				if hasProgress, err := d.downloadChunk(ctx, part); hasProgress || err != nil {
					return hasProgress, err
				}
			}
		}
	}
	if assessed := d.assessment.Load(); assessed != nil {
		if d.Network.GetCurrentEpoch().HasRole(d.Self) { // The keepers may have missed the cores too.
			share = d.selectUnconfirmed(d.GetReadableRanges(), d.target).subtractRanges(d.GetWholeRanges()...)
		}
		return d.recoverEnvelopes(ctx, share.intersectRanges(Range{0, assessed.settledSize}).subtractRanges(assessed.heldRanges...))
	}
	return false, nil
}

// selectNextFirst returns where to continue in missing after no source has supplied its start: at the end of one source's range.
// That source may have pruned the later Merkle nodes. The chunk that starts at its end supplies a root in which it can prove its entries.
func (d *downloader) selectNextFirst(missing Range) uint64 {
	sources := d.ListHolders(missing.First)
	if len(sources) == 0 || missing.First >= d.newRangeFirst {
		return missing.End
	}
	claimed, _ := d.findInventory(sources[rand.IntN(len(sources))])
	if held, isHeld := claimed.held.findRange(missing.First); isHeld {
		return held.End
	}
	return missing.End
}

// completeTree fetches the descendants of one node that lacks its children.
func (d *downloader) completeTree(ctx context.Context) (hasProgress bool, _ error) {
	incomplete, err := d.updateTree()
	for _, node := range slices.Backward(incomplete) {
		if time.Now().Before(d.treeBackoffEnds[node]) {
			continue
		}
		sources := d.selectSources(slices.DeleteFunc(d.listPeers(), func(peer protocol.MemberIndex) bool {
			_, isResponsive := d.findInventory(peer)
			return !isResponsive
		}))
		for _, source := range sources[:min(len(sources), maxAttemptCount)] {
			hashes, isReceived := fetchResponse[descendants](ctx, d.Service, source, typeDescendantsRequest, descendantsRequest{int(node.Level), node.Index})
			if d.tree.addDescendants(node, hashes) {
				return true, nil
			} else if len(hashes) > 0 || !isReceived {
				d.failedAt[source] = time.Now()
			}
		}
		if len(sources) > 0 {
			d.treeBackoffEnds[node] = time.Now().Add(d.mergeDepth / 4)
		}
	}
	return false, err
}

// selectSources shuffles peers. Those of the node's region come first, and among them those without a role, whose uplinks consensus
// does not need. Peers that have failed within the last merge depth come last.
func (d *downloader) selectSources(peers []protocol.MemberIndex) []protocol.MemberIndex {
	epoch := d.Network.GetPeerEpoch()
	getRank := func(peer protocol.MemberIndex) int {
		switch {
		case time.Since(d.failedAt[peer]) < d.mergeDepth:
			return 3
		case int(d.Self) >= len(epoch.Members) || epoch.Members[peer].Region != epoch.Members[d.Self].Region:
			return 2
		case epoch.HasRole(peer):
			return 1
		}
		return 0
	}
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	slices.SortStableFunc(peers, func(a, b protocol.MemberIndex) int { return getRank(a) - getRank(b) })
	return peers
}

// listSources returns the peers that probably hold the whole entry at position.
func (d *downloader) listSources(position uint64) []protocol.MemberIndex {
	sources := d.ListHolders(position)
	if position >= d.newRangeFirst {
		epoch, _ := d.findEpoch(position)
		for _, holder := range slices.Concat(epoch.Holders, d.Network.GetCurrentEpoch().Holders) {
			_, isResponsive := d.findInventory(holder)
			if !isResponsive && position < d.handoverEnd && epoch.IsVersion4() { // After a restart, the first poll takes minutes.
				_, isResponsive = d.Peers.GetRoundTripTime(holder)
			}
			if isResponsive && holder != d.Self && !slices.Contains(sources, holder) {
				sources = append(sources, holder)
			}
		}
	}
	return d.selectSources(sources)
}

// findParent returns the node's parent in the binary tree of its region's subscribers that download segment, so that holders
// send each new entry to a region once. The root has none.
func (d *downloader) findParent(segment uint64) (_ protocol.MemberIndex, isFound bool) {
	epoch, keepers := d.Network.GetCurrentEpoch(), d.getAssignment().getKeepers(segment)
	if int(d.Self) >= len(epoch.Members) {
		return 0, false
	}
	nodes := slices.DeleteFunc(slices.Clone(epoch.GetRegionPeers(epoch.Members[d.Self].Region)), func(node protocol.MemberIndex) bool {
		claimed, isResponsive := d.findInventory(node)
		return node != d.Self && (!epoch.IsSubscriber(node) || !isResponsive || (!claimed.keepsAll && !slices.Contains(keepers, node)))
	})
	nodes = rankNodes(nodes, segment, len(nodes))
	index := slices.Index(nodes, d.Self)
	if index <= 0 {
		return 0, false
	}
	return nodes[(index-1)/2], time.Since(d.failedAt[nodes[(index-1)/2]]) >= d.mergeDepth
}

// downloadChunk stores the first entries of missing, which lies in one segment, and reports whether it obtained any.
func (d *downloader) downloadChunk(ctx context.Context, missing Range) (hasProgress bool, _ error) {
	// A source can prove its entries up to their end, but not beyond a gap of its own.
	request := pageRequest{Range: Range{missing.First, min(missing.End, d.getChunkEnd(missing.First))}}
	var root protocol.Hash
	var err error
	if request.ledgerSize, root, err = d.findKnownRoot(missing.End); isMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var writer *chunkWriter
	segment := missing.First / d.Network.Timing.GetSegmentEntryCount()
	isUrgent := missing.First < d.handoverEnd && slices.Contains(d.getAssignment().getKeepers(segment), d.Self)
	if parent, hasParent := d.findParent(segment); hasParent && missing.First >= d.newRangeFirst && !isUrgent {
		if d.awaitedSince[segment].IsZero() {
			d.awaitedSince[segment] = time.Now()
		}
		if writer, _ = d.downloadPages(ctx, parent, writer, request, root); writer != nil {
			delete(d.awaitedSince, segment)
		} else if time.Since(d.awaitedSince[segment]) < min(maxParentWait, d.mergeDepth/8) {
			d.backoffEnds[missing.First] = time.Now().Add(d.tickInterval)
			return false, nil
		}
	}
	var failed []protocol.MemberIndex
	// rates has the entries per second of each source that has had its turn in this chunk.
	rates := map[protocol.MemberIndex]float64{}
	for len(failed) < maxAttemptCount && ctx.Err() == nil && (writer == nil || (writer.End < request.End && !writer.isFull())) {
		if writer != nil {
			request.First = writer.End
		}
		sources := slices.DeleteFunc(d.listSources(request.First), func(source protocol.MemberIndex) bool { return slices.Contains(failed, source) })
		if len(sources) == 0 {
			break
		}
		source := sources[max(0, slices.IndexFunc(sources, func(source protocol.MemberIndex) bool { return rates[source] == 0 }))]
		var hasFailed bool
		startTime := time.Now()
		if writer, hasFailed = d.downloadPages(ctx, source, writer, request, root); hasFailed {
			failed = append(failed, source)
		} else if writer != nil {
			rates[source] = float64(writer.End-request.First) / max(time.Since(startTime), time.Millisecond).Seconds()
			d.demoteSlowSources(rates)
		}
	}
	if writer == nil {
		d.backoffEnds[missing.First] = time.Now().Add(4 * d.tickInterval)
		return false, nil
	}
	d.metrics.downloadedEntries.Add(float64(writer.End - writer.First))
	return true, d.chunks.addChunk(writer)
}

// demoteSlowSources counts each source as failed that another of rates has outpaced by slowSourceFactor.
func (d *downloader) demoteSlowSources(rates map[protocol.MemberIndex]float64) {
	maxRate := slices.Max(slices.Collect(maps.Values(rates)))
	for source, rate := range rates {
		if slowSourceFactor*rate < maxRate {
			d.failedAt[source] = time.Now()
		}
	}
}

// downloadPages adds the pages of source to writer, which it creates with the first, for up to maxSourceDuration.
func (d *downloader) downloadPages(ctx context.Context, source protocol.MemberIndex, writer *chunkWriter, request pageRequest, root protocol.Hash) (_ *chunkWriter, hasFailed bool) {
	for startTime := time.Now(); request.First < request.End && time.Since(startTime) < maxSourceDuration; request.First = writer.End {
		sleepFor(ctx, time.Until(d.pacer.nextRequestAt))
		d.waitForIdleLink(ctx, source)
		requestedAt, link, limited := time.Now(), protocol.GetUplink(d.Peers), request
		limited.Range, limited.sizeShift = d.pacer.limitRange(request.Range, link), d.sizeShifts[source]
		received, isValid := d.fetchPage(ctx, source, limited, root)
		if len(received.Entries) > 0 && !isValid || time.Since(requestedAt) >= d.responseTimeout/2 {
			d.failedAt[source] = time.Now()
		}
		if !isValid {
			return writer, true
		}
		if d.pacer.recordPage(requestedAt, received.Entries, link); request.First+uint64(len(received.Entries)) < limited.End { // A last page is short, so its time says nothing.
			d.adaptPageSize(source, time.Since(requestedAt))
		}
		if writer == nil {
			writer = newChunkWriter(d.Network.GenesisHash, d.State.GetLogFormat(), request.First, received.Hashes[:bits.OnesCount64(request.First)])
		}
		if writer.addEntries(received.Entries); writer.isFull() {
			break
		}
	}
	return writer, false
}

// adaptPageSize doubles the pages of a far source while a page's transmission is short beside the round trip, and halves them once it is longer.
func (d *downloader) adaptPageSize(source protocol.MemberIndex, responseTime time.Duration) {
	switch roundTrip, shift := d.minRoundTrips[source], d.sizeShifts[source]; {
	case responseTime < roundTrip*3/2:
		d.sizeShifts[source] = min(shift+1, maxSizeShift)
	case responseTime > 2*roundTrip:
		d.sizeShifts[source] = max(shift, 1) - 1
	}
}

func (d *downloader) waitForIdleLink(ctx context.Context, source protocol.MemberIndex) {
	for startTime := time.Now(); time.Since(startTime) < maxBusyWait && ctx.Err() == nil; sleepFor(ctx, maxQueueDelay) {
		roundTrip, isLive := d.Peers.GetRoundTripTime(source)
		if minRoundTrip, isKnown := d.minRoundTrips[source]; isLive && (!isKnown || roundTrip < minRoundTrip) {
			d.minRoundTrips[source] = roundTrip
		}
		if (!isLive || roundTrip < d.minRoundTrips[source]+maxQueueDelay) && protocol.GetUplink(d.Peers).Lateness < maxQueueDelay {
			return
		}
	}
}

func (s *Store) readLogRoot(ledgerSize uint64) (protocol.Hash, error) {
	frontier, err := s.ReadSubtreeHashes(0, ledgerSize)
	return ledger.ComputeLogRoot(frontier), err
}

// findKnownRoot returns a ledger size from end on whose root the node has: end, the end of its segment, or the state's base.
// It prefers the lowest, which the peers are the likeliest to have reached.
func (s *Store) findKnownRoot(end uint64) (ledgerSize uint64, root protocol.Hash, err error) {
	for _, ledgerSize = range []uint64{end, min(getSegmentRange(s.Network.Timing, end-1).End, max(end, s.State.GetCoverage().FirstPosition))} {
		if root, err = s.readLogRoot(ledgerSize); !isMissing(err) {
			break
		}
	}
	return ledgerSize, root, err
}

// fetchPage returns the response of source to request, and whether that has entries and gives root.
func (s *Service) fetchPage(ctx context.Context, source protocol.MemberIndex, request pageRequest, root protocol.Hash) (_ page, isValid bool) {
	received, _ := fetchResponse[page](ctx, s, source, typePageRequest, request)
	return received, s.isValidPage(received, source, request, root)
}

func (s *Service) isValidPage(received page, source protocol.MemberIndex, request pageRequest, root protocol.Hash) bool {
	if len(received.Entries) == 0 {
		return false
	}
	err := verifyPage(received.ProvenPage, s.State.GetLogFormat(), request.First, request.ledgerSize, root)
	if count := uint64(len(received.Entries)); count > request.End-request.First || (!request.isCore && countWholeEntries(received.Entries) < len(received.Entries)) {
		err = fmt.Errorf("%w: it exceeds the end position %d or lacks an envelope", statestore.ErrInvalidPage, request.End)
	}
	if err != nil {
		s.metrics.falseResponses.Inc()
		s.Logger.Warn("a page of the archive failed verification", "peer", s.Network.GetPeerEpoch().Members[source].Name, "error", err)
	}
	return err == nil
}
