package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// passInterval is the time between two passes over a small pool.
	passInterval = 20 * time.Millisecond
	// broadcastGracePeriod is how long a missing recent item may still arrive without a request.
	broadcastGracePeriod = 60 * time.Millisecond
	// bulkBlockAge is the age from which a block is downloaded within the bulk limits.
	bulkBlockAge = 3 * time.Second
	// unneededLifetime is how long a pending block outlives the roots that needed it.
	unneededLifetime     = 5 * time.Second
	maxBulkInFlightBytes = 48 << 20
	minBulkCostBytes     = 16 << 10
	// backfillBytesPerSecond limits the old, uncertified blocks that are downloaded per producer, in a
	// network of backfillProducerCount producers. The total is the same for any producer count.
	backfillBytesPerSecond = 2 << 20
	backfillProducerCount  = 50
	// oldBranchCostFactor slows the download of blocks older than rareBlockAge. At the full rate, the
	// branch from the other side of a long partition leaves no CPU for votes.
	oldBranchCostFactor = 4
	// The assumed rate and sizes set request timeouts. A withheld block is often as large as the base limit.
	assumedBytesPerSecond   = 1 << 20
	assumedBlockSizeBytes   = 1400 << 10
	assumedHistorySizeBytes = 256 << 10
	maxRetryDelay           = 4 * time.Second
	// A block passes about queueCount queues of a saturated node: the socket, one wait per shard, and the core's.
	queueCount      = 8
	maxRequestDelay = 2 * time.Second
)

// request is the retry state of one missing item.
type request struct {
	dueAt        time.Time // When to send it, or when it times out if it is in flight.
	overdueAt    time.Time // When another holder may be asked although it is in flight.
	sentAt       time.Time
	isInFlight   bool
	isForHeader  bool
	peer         protocol.MemberIndex
	attemptCount int
	bulkBytes    int // What it holds of the bulk windows.
}

// pass collects the work of one walk from the roots.
type pass struct {
	now        time.Time
	bulk       []*pendingBlock
	requestFor map[requestKey]int // The index in the fetcher's outgoing messages.
	// headerSource is the peer that gets all calls of requestWaitingHeader for the root of block.
	headerSource struct {
		block *pendingBlock
		peer  protocol.MemberIndex
	}
}

type requestKey struct {
	peer                                  protocol.MemberIndex
	isHeader, isCertifiedAncestor, isBulk bool
	minSlot                               protocol.Slot
}

// SetExcessQueueDelay sets by how much the node's queue delay exceeds that of a node with spare CPU time.
func (f *Fetcher) SetExcessQueueDelay(delay time.Duration) {
	f.queueDelay = min(queueCount*delay, maxRequestDelay)
}

// GetDeadline returns when Advance is next needed, or zero.
func (f *Fetcher) GetDeadline() time.Time {
	if len(f.pending) == 0 {
		return time.Time{}
	}
	return f.nextPassAt
}

// Advance walks from every root through the pending blocks, requests what is due, and discards what
// no root needs.
func (f *Fetcher) Advance(now time.Time) {
	f.updatePullMode(now)
	if len(f.pending) == 0 || now.Before(f.nextPassAt) {
		return
	}
	f.nextPassAt = now.Add(passInterval + time.Duration(len(f.pending))*4*time.Microsecond)
	f.passNumber++
	f.requestDelay = f.getRequestDelay(now)
	clear(f.unresolvedCounts)
	current := &pass{now: now, requestFor: map[requestKey]int{}}
	for _, segment := range f.history.segments[:f.history.admittedCount] {
		f.visitPast(current, root{block: f.pending[segment.Certificate.Checkpoint.Block]}, f.Self)
	}
	f.certifiedRoots = slices.DeleteFunc(f.certifiedRoots, func(certified root) bool { return !f.isPending(certified.block) })
	for _, certified := range f.certifiedRoots {
		f.visitPast(current, certified, f.Self)
	}
	for _, member := range f.orderRootMembers() {
		roots := slices.DeleteFunc(f.memberRoots[member], func(live root) bool {
			return !f.isPending(live.block) || now.Sub(live.addedAt) > rootLifetime
		})
		if f.memberRoots[member] = roots; len(roots) == 0 {
			delete(f.memberRoots, member)
		}
		for _, live := range roots {
			f.visitPast(current, live, member)
		}
	}
	f.visitListedRoots(current)
	f.requestBulk(current)
	f.discardUnneeded(now)
	f.RetryBlocked(now)
	f.requestAnchors(now)
}

// orderRootMembers rotates, because the first root to reach a block is charged for it and becomes a holder.
// In most passes, the members that respond to requests come first.
func (f *Fetcher) orderRootMembers() []protocol.MemberIndex {
	const unrankedPassInterval = 4
	members := slices.Sorted(maps.Keys(f.memberRoots))
	if len(members) == 0 {
		return nil
	}
	offset := f.peers.random.IntN(len(members))
	if members = slices.Concat(members[offset:], members[:offset]); f.passNumber%unrankedPassInterval != 0 {
		slices.SortStableFunc(members, f.peers.compareMisses)
	}
	return members
}

func (f *Fetcher) visitPast(current *pass, start root, chargedPeer protocol.MemberIndex) {
	probeCount := 0
	for stack := []*pendingBlock{start.block}; len(stack) > 0; {
		entry := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; entry == nil || entry.visitedPass == f.passNumber {
			continue
		}
		if entry.needsProbe() {
			if probeCount >= f.getProbeWindow(current.now, chargedPeer) {
				entry.neededAt = current.now // It stays unvisited, so that another root can still request it.
				f.requestWaitingHeader(current, entry, start, chargedPeer)
				continue
			}
			probeCount++
			f.recordProbe(current.now, start, chargedPeer)
		}
		entry.visitedPass, entry.neededAt, entry.chargedPeer = f.passNumber, current.now, chargedPeer
		if entry != start.block || entry.header == nil || entry.isCertifiedAncestor {
			entry.sources = start.sources // Otherwise the peer that announced it stays its source.
		}
		if entry.isInvalid || entry.header == nil {
			f.unresolvedCounts[chargedPeer]++
		}
		if entry.isInvalid {
			continue
		}
		if !entry.hasBody {
			f.addRootHolders(current.now, entry, start)
			f.requestIfDue(current, entry)
		}
		if entry.header != nil {
			stack = f.appendParents(current.now, stack, entry)
		}
	}
}

// isOld reports whether entry is fetched header first, and then within the bulk limits.
func (f *Fetcher) isOld(now time.Time, entry *pendingBlock) bool {
	return f.isUnhedged(entry) || entry.referenceSlot+f.countSlots(bulkBlockAge) < f.Network.GetSlotAt(now)
}

func (f *Fetcher) requestIfDue(current *pass, entry *pendingBlock) {
	isOld, next := f.isOld(current.now, entry), f.findBestHolder(current.now, entry)
	if f.isUnhedged(entry) {
		next = nil
	} else if f.pollRegion(current, entry) && next == nil {
		return
	}
	if next != nil {
		f.preemptRequest(current.now.Add(-f.requestDelay), &entry.request, next)
	}
	isFirstRequest := f.isUnhedged(entry) && entry.request.attemptCount == 0 // It is due without requestDelay.
	if !isFirstRequest && !f.isRequestDue(current.now, &entry.request) {
		return
	}
	if isOld && entry.header != nil {
		current.bulk = append(current.bulk, entry)
		return
	}
	sizeBytes := f.estimateResponseSizeBytes(entry)
	var peer protocol.MemberIndex
	if next != nil {
		peer, next.isAsked = next.member, true
	} else {
		peer = f.peers.chooseForAttempt(entry.sources, entry.request.attemptCount)
	}
	f.sendRequest(current, entry, requestKey{peer: peer, isHeader: isOld, isCertifiedAncestor: entry.isCertifiedAncestor && !isOld}, sizeBytes)
	if next != nil && !isOld {
		f.requestPastHeaders(current, entry, peer)
	}
}

func (f *Fetcher) estimateResponseSizeBytes(entry *pendingBlock) int {
	if entry.header == nil {
		return assumedBlockSizeBytes
	}
	return f.getResponseSizeBytes(entry.header)
}

// requestPastHeaders accompanies a request for an unknown block, so that a missing branch takes two
// round trips at any depth.
func (f *Fetcher) requestPastHeaders(current *pass, entry *pendingBlock, peer protocol.MemberIndex) {
	if entry.header == nil {
		f.addToRequest(current, entry, requestKey{peer: peer, isHeader: true, minSlot: f.Network.GetSlotAt(current.now.Add(-rareBlockAge / 2))})
	}
}

// isRequestDue times out an overdue request, and reports whether a new one may be sent.
func (f *Fetcher) isRequestDue(now time.Time, state *request) bool {
	now = now.Add(-f.requestDelay)
	if state.isInFlight && !now.Before(state.dueAt) {
		f.statistics.RequestTimeoutCount++
		f.peers.getState(state.peer).recordMiss()
		f.failRequest(now, state, maxPeerBackoff/2)
	}
	return !now.Before(state.dueAt)
}

// sendRequest adds entry to this pass's request to key.peer, with a timeout for sizeBytes.
func (f *Fetcher) sendRequest(current *pass, entry *pendingBlock, key requestKey, sizeBytes int) {
	f.statistics.RequestedBlockCount++
	f.startRequest(current.now, &entry.request, key.peer, sizeBytes)
	entry.request.isForHeader = key.isHeader
	f.addToRequest(current, entry, key)
}

func (f *Fetcher) addToRequest(current *pass, entry *pendingBlock, key requestKey) {
	if !key.isHeader && entry.requestedAt.IsZero() {
		entry.requestedAt = current.now
	}
	index, isOpen := current.requestFor[key]
	if !isOpen {
		var message protocol.Message = &BlockRequest{IsCertifiedAncestor: key.isCertifiedAncestor, IsBulk: key.isBulk}
		if key.isHeader {
			message = &HeaderRequest{MinSlot: key.minSlot}
		}
		index, f.outgoing = len(f.outgoing), append(f.outgoing, protocol.NewEnvelope(key.peer, message))
		current.requestFor[key] = index
	}
	var hashes *[]protocol.Hash
	switch message := f.outgoing[index].Message.(type) {
	case *BlockRequest:
		hashes = &message.Hashes
	case *HeaderRequest:
		hashes = &message.Hashes
	}
	if *hashes = append(*hashes, entry.hash); len(*hashes) == maxRequestHashCount {
		delete(current.requestFor, key)
	}
}

func (f *Fetcher) startRequest(now time.Time, state *request, peer protocol.MemberIndex, sizeBytes int) {
	// Three round trips cover a new connection's handshake.
	timeout := 100*time.Millisecond + 3*f.peers.getRoundTripTime(peer) + f.getTransferTime(sizeBytes, assumedBytesPerSecond)
	state.isInFlight, state.peer, state.sentAt, state.dueAt = true, peer, now, now.Add(timeout)
	state.overdueAt = now.Add(overdueMargin + f.peers.getRoundTripTime(peer) + f.getTransferTime(sizeBytes, overdueBytesPerSecond))
	state.attemptCount++
}

// getTransferTime returns how long a response of sizeBytes takes at bytesPerSecond, or within its share of a link like this node's.
func (f *Fetcher) getTransferTime(sizeBytes, bytesPerSecond int) time.Duration {
	linkTime := protocol.GetUplink(f.Peers).GetUploadTime(sizeBytes) * (time.Second / uplinkSharedTime)
	return max(linkTime, time.Duration(sizeBytes)*time.Second/time.Duration(bytesPerSecond))
}

func (f *Fetcher) completeRequest(state *request) {
	if state.bulkBytes > 0 {
		f.peers.getState(state.peer).inFlightBytes -= state.bulkBytes
		f.bulkInFlightBytes -= state.bulkBytes
	}
	state.isInFlight, state.bulkBytes = false, 0
}

// failRequest schedules the next attempt: at once for the first few, then with exponential backoff.
func (f *Fetcher) failRequest(now time.Time, state *request, minBackoff time.Duration) {
	const immediateAttemptCount = 8
	if state.bulkBytes > 0 {
		f.peers.getState(state.peer).recordFailure(now, minBackoff)
	}
	f.completeRequest(state)
	if state.dueAt = now; state.attemptCount > immediateAttemptCount {
		state.dueAt = now.Add(min(passInterval<<min((state.attemptCount-immediateAttemptCount)/2, 16), maxRetryDelay))
	}
}

func (f *Fetcher) discardUnneeded(now time.Time) {
	for _, entry := range f.pending {
		if entry.visitedPass == f.passNumber {
			continue
		}
		f.completeRequest(&entry.request)
		if entry.needsProbe() {
			f.unresolvedCounts[entry.chargedPeer]++
		}
		if now.Sub(entry.neededAt) > unneededLifetime {
			f.discardPendingBlock(entry)
		}
	}
}

// discardPendingBlock removes entry and the blocks that wait for it, which no later entry for its hash would wake.
func (f *Fetcher) discardPendingBlock(entry *pendingBlock) {
	for queue := []*pendingBlock{entry}; len(queue) > 0; queue = queue[1:] {
		if entry = queue[0]; f.pending[entry.hash] == entry {
			f.completeRequest(&entry.request)
			delete(f.pending, entry.hash)
			queue = append(queue, entry.waiters...)
		}
	}
}

// requestAnchors asks the producers of blocked blocks for the certificates that those cite.
func (f *Fetcher) requestAnchors(now time.Time) {
	isNeeded := map[protocol.View]bool{}
	for _, entry := range f.blocked {
		view := entry.header.Anchor.View
		if entry.visitedPass != f.passNumber || f.Host.HasAnchor(entry.header.Anchor) {
			continue
		}
		isNeeded[view] = true
		if f.anchorRequests[view] == nil {
			f.anchorRequests[view] = &request{dueAt: now.Add(broadcastGracePeriod)}
		}
		if state := f.anchorRequests[view]; f.isRequestDue(now, state) {
			peer := f.peers.chooseForAttempt([]protocol.MemberIndex{entry.header.Producer}, state.attemptCount)
			f.startRequest(now, state, peer, 0)
			f.outgoing = append(f.outgoing, protocol.NewEnvelope(peer, &AnchorRequest{View: view}))
		}
	}
	maps.DeleteFunc(f.anchorRequests, func(view protocol.View, _ *request) bool { return !isNeeded[view] })
}

func compareSlots(a, b *pendingBlock) int {
	return cmp.Or(cmp.Compare(a.referenceSlot, b.referenceSlot), a.hash.Compare(b.hash))
}
