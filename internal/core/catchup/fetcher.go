package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits of the pool of pending blocks.
const (
	// maxPendingCount bounds the entries that no certificate covers. Further ones are dropped.
	maxPendingCount = 50_000
	// maxUnresolvedCount bounds the unknown or invalid blocks that one charged peer's blocks cite. Beyond it,
	// its further dependencies are dropped, so that invented parents cannot fill the pool.
	maxUnresolvedCount = 1024
	// maxRootsPerMember bounds the pending blocks whose past is fetched on one member's word.
	maxRootsPerMember = 4
	rootLifetime      = 30 * time.Second
	// recentBlockAge separates live blocks from backfill, which is accepted only as a dependency.
	recentBlockAge = 10 * time.Second
)

// Host is the node that a Fetcher fetches for.
type Host interface {
	// HasBlock reports whether the block is in the DAG.
	HasBlock(protocol.Hash) bool
	// HasAnchor reports whether the anchor is known to be notarized.
	HasAnchor(protocol.Anchor) bool
	// StoreBody receives a pending block's body, once.
	StoreBody(now time.Time, block *protocol.Block)
	// AcceptBlock inserts a block whose body is stored and whose dependencies are met. It returns
	// false if the block is invalid or abandoned.
	AcceptBlock(now time.Time, header *protocol.Header) bool
}

// Config holds the dependencies of a Fetcher.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	Peers   protocol.PeerView
	Host    Host
}

// Statistics counts what a Fetcher did.
type Statistics struct {
	PendingCount         int
	DroppedBlockCount    uint64 // Unsolicited blocks that a budget or limit refused.
	RequestedBlockCount  uint64
	RequestTimeoutCount  uint64
	HistorySegmentCount  uint64
	RejectedHistoryCount uint64
	PullModeCount        uint64
}

// pendingBlock is a block that is requested or held, but not in the DAG.
type pendingBlock struct {
	hash   protocol.Hash
	header *protocol.Header // Nil while only the hash is known.
	// referenceSlot is the header's slot, or else that of a block or certificate that cites it.
	referenceSlot protocol.Slot
	hasBody       bool
	isInvalid     bool
	// isCertifiedAncestor is set if a certified block has it in its past: honest signers have validated it.
	isCertifiedAncestor bool
	// isBudgeted is set once its producer's backfill budget has paid for it. Retries are then free.
	isBudgeted bool
	// chargedPeer pays if the block turns out to be an equivocation.
	chargedPeer protocol.MemberIndex
	sources     []protocol.MemberIndex
	holders     []holder
	// hasCertifiedHolders is set once holders includes the signers of a certificate.
	hasCertifiedHolders bool
	// waiters are the pending blocks that wait for this one, as their first missing parent.
	waiters []*pendingBlock
	// citedVariants has those of a root's parents that are known to be equivocations.
	citedVariants map[protocol.Hash]*protocol.Header

	request     request
	poll        regionalPoll
	requestedAt time.Time // When its body was first requested.
	headerDueAt time.Time // When requestWaitingHeader may ask again.
	visitedPass uint64
	neededAt    time.Time // When a root last reached it.
}

// root is a reason to fetch a block and its past.
type root struct {
	block   *pendingBlock
	sources []protocol.MemberIndex
	addedAt time.Time
}

// Fetcher holds the blocks that cannot enter the DAG yet, and requests what they lack. A block is
// kept only while a root needs it: a certificate, the signers' inventories, or one of a member's latest live blocks.
type Fetcher struct {
	Config
	peers    peerSelector
	pending  map[protocol.Hash]*pendingBlock
	slots    slotRegistry
	history  history
	outgoing []protocol.Envelope

	certifiedRoots []root
	listedRoots    []root
	memberRoots    map[protocol.MemberIndex][]root
	// blocked holds the blocks with a body and all parents that wait for their slot or anchor.
	blocked        []*pendingBlock
	anchorRequests map[protocol.View]*request
	// unresolvedCounts is by charged peer. Each pass counts again.
	unresolvedCounts map[protocol.MemberIndex]int

	// isHistoryOnly suspends everything but history while the node is far behind.
	isHistoryOnly bool
	pullMode      pullMode
	epochNumber   uint32        // The lowest epoch whose end is not final.
	highestSlot   protocol.Slot // Of an accepted block.

	// requestDelay postpones every request and timeout, since the item may be in this node's own queues.
	requestDelay time.Duration
	queueDelay   time.Duration // The requestDelay that a lack of CPU time calls for.
	transitTime  time.Duration // The requestDelay that a subscription calls for.
	link         linkMeter

	passNumber        uint64
	nextPassAt        time.Time
	bulkInFlightBytes int
	backfillBudget    memberBudget
	unrequestedBudget memberBudget
	unclaimed         []unclaimedBlock // Oldest first.
	statistics        Statistics
}

// NewFetcher returns an empty fetcher.
func NewFetcher(config Config) *Fetcher {
	return &Fetcher{
		Config: config,
		peers: peerSelector{
			network: config.Network, self: config.Self, view: config.Peers,
			random: rand.New(rand.NewPCG(uint64(config.Self), 0)), states: map[protocol.MemberIndex]*peerState{},
		},
		pending:           map[protocol.Hash]*pendingBlock{},
		slots:             newSlotRegistry(),
		history:           history{isQueued: map[protocol.Hash]bool{}},
		memberRoots:       map[protocol.MemberIndex][]root{},
		unresolvedCounts:  map[protocol.MemberIndex]int{},
		anchorRequests:    map[protocol.View]*request{},
		backfillBudget:    newMemberBudget(backfillBytesPerSecond, time.Second),
		unrequestedBudget: newMemberBudget(unrequestedBytesPerSecond, unrequestedBurst),
	}
}

// HandleMessage processes a response. AnchorResponse is for the host.
func (f *Fetcher) HandleMessage(now time.Time, from protocol.MemberIndex, message protocol.VerifiedMessage) {
	switch message := message.GetMessage().(type) {
	case *BlockResponse:
		if age := now.Sub(f.Network.GetSlotTime(message.Slot)); age < recentBlockAge {
			f.link.recordDelay(now, age)
		}
		f.handleBlock(now, from, message.Block)
	case *CertifiedBlockResponse:
		f.handleCertifiedBlock(now, from, message.Block)
	case *PartialBlockResponse:
		f.handlePartialBlock(now, from, message.Block)
	case *HeaderResponse:
		f.handleHeaders(now, from, message.Headers)
	case *Unavailable:
		for _, hash := range message.Hashes {
			f.handleUnavailable(now, from, hash)
		}
	case *HistoryResponse:
		f.handleHistory(now, from, message.Segments)
	}
}

func (f *Fetcher) handleCertifiedBlock(now time.Time, from protocol.MemberIndex, block *protocol.Block) {
	if entry := f.pending[block.Hash]; entry != nil && entry.isCertifiedAncestor {
		if !entry.hasBody && !entry.requestedAt.IsZero() {
			f.link.recordDelay(now, now.Sub(entry.requestedAt))
		}
		f.setHeader(now, entry, block.Header)
		f.addBody(now, from, entry, block)
	}
}

// handleHeaders treats a single header as an announcement, which may start a new root. The headers
// of a longer list count only as dependencies, since the list can overshoot into unneeded blocks.
func (f *Fetcher) handleHeaders(now time.Time, from protocol.MemberIndex, headers []*protocol.Header) {
	for _, header := range headers {
		entry := f.pending[header.Hash]
		if entry == nil && len(headers) > 1 {
			continue
		}
		isNew := entry == nil || entry.header == nil
		if entry = f.admitHeader(now, from, header); entry != nil && isNew && (!entry.request.isInFlight || entry.request.isForHeader) {
			f.completeRequest(&entry.request)
			entry.request = request{dueAt: now}
			for index := range entry.holders {
				entry.holders[index].isAsked = false // They were asked for the header only.
			}
		}
	}
}

// admitHeader returns the entry for a verified header, or nil if the block is known or refused.
func (f *Fetcher) admitHeader(now time.Time, from protocol.MemberIndex, header *protocol.Header) *pendingBlock {
	entry := f.pending[header.Hash]
	switch {
	case entry != nil && entry.header != nil:
		return entry
	case entry == nil && f.Host.HasBlock(header.Hash):
		return nil
	}
	if f.recordEvidence(now, header); entry != nil && f.IsEquivocation(header) {
		f.recordCitedEquivocation(now, entry.chargedPeer, header)
	}
	isAdmitted := entry != nil && (entry.isCertifiedAncestor || f.admitDependency(now, entry.chargedPeer, header))
	isRoot := entry == nil && !f.isHistoryOnly && len(f.pending) < maxPendingCount && f.mayBeRoot(now, header)
	if isRoot {
		entry, isAdmitted = f.addEntry(now, header.Hash), true
		entry.chargedPeer, entry.sources = header.Producer, []protocol.MemberIndex{from}
		f.addMemberRoot(now, header.Producer, entry)
	}
	if !isAdmitted {
		f.statistics.DroppedBlockCount++
		return nil
	}
	f.setHeader(now, entry, header)
	isProbedSingly := isRoot && f.hasOverdueProbe(header.Producer)
	if !entry.isInvalid && !isProbedSingly {
		previousCount := len(f.pending)
		for _, parent := range header.Parents {
			f.requireBlock(now, parent, entry)
		}
		f.unresolvedCounts[entry.chargedPeer] += len(f.pending) - previousCount - 1
	}
	return entry
}

// mayBeRoot reports whether a block is fetched on its producer's word. Any other is accepted only as a dependency.
func (f *Fetcher) mayBeRoot(now time.Time, header *protocol.Header) bool {
	return f.isLive(now, header) && !f.IsEquivocator(now, header.Producer) && !f.hasFaultyCitation(now, header.Producer) && !f.hasRetiredKey(header)
}

// IsBackfill reports whether a block is too far from the present for broadcast to deliver it.
func (f *Fetcher) IsBackfill(now time.Time, header *protocol.Header) bool {
	return !f.isLive(now, header)
}

// admitDependency applies the limits on what a charged peer's blocks can import. A refusal is not final: the
// block is requested again, and may have another charged peer by then.
func (f *Fetcher) admitDependency(now time.Time, chargedPeer protocol.MemberIndex, header *protocol.Header) bool {
	return header.Slot <= f.Network.GetSlotAt(now.Add(recentBlockAge)) && f.unresolvedCounts[chargedPeer] < maxUnresolvedCount &&
		(!f.IsEquivocation(header) || f.slots.tryChargeImport(now, chargedPeer, header))
}

// isLive reports whether a block is near the present, by the DAG if the local clock is ahead of it.
func (f *Fetcher) isLive(now time.Time, header *protocol.Header) bool {
	margin, currentSlot := f.countSlots(recentBlockAge), f.Network.GetSlotAt(now)
	return header.Slot+margin >= min(currentSlot, f.highestSlot) && header.Slot <= currentSlot+margin
}

func (f *Fetcher) countSlots(duration time.Duration) protocol.Slot {
	return f.Network.Timing.CountSlots(duration.Milliseconds())
}

func (f *Fetcher) addEntry(now time.Time, hash protocol.Hash) *pendingBlock {
	entry := &pendingBlock{hash: hash, neededAt: now}
	f.pending[hash] = entry
	return entry
}

func (f *Fetcher) setHeader(now time.Time, entry *pendingBlock, header *protocol.Header) {
	entry.header, entry.referenceSlot = header, header.Slot
	entry.isInvalid = entry.isInvalid || header.Slot < f.slots.retentionSlot
	f.recordEvidence(now, header)
	f.slots.registerHeader(header)
}

func (f *Fetcher) addMemberRoot(now time.Time, member protocol.MemberIndex, entry *pendingBlock) {
	roots := slices.DeleteFunc(f.memberRoots[member], func(other root) bool { return other.block == entry || !f.isPending(other.block) })
	if len(roots) == maxRootsPerMember {
		roots = slices.Delete(roots, 0, 1)
	}
	f.memberRoots[member] = append(roots, root{block: entry, sources: []protocol.MemberIndex{member}, addedAt: now})
}

func (f *Fetcher) isPending(entry *pendingBlock) bool {
	return f.pending[entry.hash] == entry && !entry.isInvalid
}

// requireBlock returns the entry of a block that dependent needs, or nil if the DAG has it.
func (f *Fetcher) requireBlock(now time.Time, hash protocol.Hash, dependent *pendingBlock) *pendingBlock {
	entry := f.pending[hash]
	// A certificate overrules a local refusal, which a full pool can cause.
	if entry == nil || (entry.isInvalid && !entry.isCertifiedAncestor && dependent.isCertifiedAncestor) {
		if f.Host.HasBlock(hash) {
			return nil
		}
		entry = f.addEntry(now, hash)
		entry.referenceSlot, entry.chargedPeer, entry.sources = dependent.referenceSlot, dependent.chargedPeer, dependent.sources
		// Broadcast did not deliver a dependent that had to be requested, so it will not deliver its parents.
		if entry.request.dueAt = now; !f.isOld(now, entry) && dependent.request.attemptCount == 0 && dependent.poll.dueAt.IsZero() {
			entry.request.dueAt = now.Add(broadcastGracePeriod)
		}
		if !dependent.isCertifiedAncestor && len(f.pending) > maxPendingCount {
			delete(f.pending, hash)
			entry.isInvalid = true // Discards the dependent, which can be fetched again later.
		}
	}
	entry.isCertifiedAncestor = entry.isCertifiedAncestor || dependent.isCertifiedAncestor
	return entry
}

func (f *Fetcher) addBody(now time.Time, from protocol.MemberIndex, entry *pendingBlock, block *protocol.Block) {
	if entry.hasBody || entry.isInvalid {
		return
	}
	if entry.request.attemptCount == 0 && !entry.isCertifiedAncestor && !f.isLive(now, entry.header) {
		isBudgeted := f.unrequestedBudget.trySpend(now, entry.chargedPeer, max(int(entry.header.BodySizeBytes), minBulkCostBytes))
		if !isBudgeted {
			f.statistics.DroppedBlockCount++
			return
		}
	}
	if entry.request.bulkBytes > 0 && entry.request.peer == from {
		f.peers.getState(from).backoff = 0
		f.link.recordBulkDelivery(now, entry.request.bulkBytes)
	}
	if entry.request.attemptCount > 0 && entry.request.peer == from && from != entry.header.Producer {
		f.peers.getState(from).missCount /= 2 // The producer's copy may be its late broadcast.
	}
	f.peers.getState(from).deliveredAt = now
	f.completeRequest(&entry.request)
	entry.hasBody = true
	f.Host.StoreBody(now, block)
	f.acceptReadyBlocks(now, entry)
}

// acceptReadyBlocks accepts entry if it is ready, then whatever that makes ready.
func (f *Fetcher) acceptReadyBlocks(now time.Time, entry *pendingBlock) {
	for queue := []*pendingBlock{entry}; len(queue) > 0; queue = queue[1:] {
		entry = queue[0]
		if f.pending[entry.hash] != entry {
			continue
		}
		if !entry.isInvalid && !f.checkDependencies(now, entry) && !entry.isInvalid {
			continue
		}
		if !entry.isInvalid && f.Host.AcceptBlock(now, entry.header) {
			delete(f.pending, entry.hash)
			f.highestSlot = max(f.highestSlot, entry.header.Slot)
		} else {
			entry.isInvalid = true
		}
		queue, entry.waiters = append(queue, entry.waiters...), nil
	}
}

// checkDependencies reports whether entry can be inserted. If not, it registers entry with its first
// unmet dependency, or marks it invalid.
func (f *Fetcher) checkDependencies(now time.Time, entry *pendingBlock) bool {
	for _, hash := range entry.header.Parents {
		if parent := f.requireBlock(now, hash, entry); parent != nil {
			entry.isInvalid = parent.isInvalid
			parent.waiters = append(parent.waiters, entry)
			return false
		}
	}
	if !entry.isCertifiedAncestor && (entry.header.Slot > f.Network.GetSlotAt(now) || !f.Host.HasAnchor(entry.header.Anchor)) {
		f.blocked = append(f.blocked, entry)
		return false
	}
	return true
}

// RetryBlocked accepts the blocks that waited for an anchor or a slot that has now arrived.
func (f *Fetcher) RetryBlocked(now time.Time) {
	blocked := f.blocked
	f.blocked = nil
	for _, entry := range blocked {
		f.acceptReadyBlocks(now, entry)
	}
}

// RegisterBlock records a block that entered the DAG without the fetcher: produced or restored.
func (f *Fetcher) RegisterBlock(header *protocol.Header) {
	f.slots.registerHeader(header)
	f.highestSlot = max(f.highestSlot, header.Slot)
}

// RejectBlock records that a block's body, though it matches its header, has an invalid signature.
func (f *Fetcher) RejectBlock(now time.Time, hash protocol.Hash) {
	if entry := f.pending[hash]; entry != nil && !entry.hasBody && !entry.isCertifiedAncestor {
		f.completeRequest(&entry.request)
		entry.isInvalid = true
		f.acceptReadyBlocks(now, entry)
	}
}

// RequireCertified fetches the block of a notarization or finalization, and its past.
func (f *Fetcher) RequireCertified(now time.Time, certificate *protocol.Certificate) {
	const maxCertifiedRootCount = 16
	reason := pendingBlock{referenceSlot: certificate.Checkpoint.Slot, isCertifiedAncestor: true}
	if f.isHistoryOnly || f.Host.HasBlock(certificate.Checkpoint.Block) {
		return
	}
	for _, signature := range certificate.Signatures {
		reason.sources = append(reason.sources, signature.Signer)
	}
	entry := f.requireBlock(now, certificate.Checkpoint.Block, &reason)
	if slices.ContainsFunc(f.certifiedRoots, func(other root) bool { return other.block == entry }) {
		return
	}
	if len(f.certifiedRoots) == maxCertifiedRootCount {
		lowest := slices.MinFunc(f.certifiedRoots, func(a, b root) int { return compareSlots(a.block, b.block) })
		f.certifiedRoots = slices.DeleteFunc(f.certifiedRoots, func(other root) bool { return other.block == lowest.block })
	}
	f.certifiedRoots = append(f.certifiedRoots, root{block: entry, sources: reason.sources})
	f.pullMode.certifiedAt = now
	f.RetryBlocked(now)
}

// RequireNominated fetches a block and its past on the word of nominator.
func (f *Fetcher) RequireNominated(now time.Time, hash protocol.Hash, nominator protocol.MemberIndex) {
	reason := pendingBlock{referenceSlot: f.Network.GetSlotAt(now), chargedPeer: nominator, sources: []protocol.MemberIndex{nominator}}
	if entry := f.requireBlock(now, hash, &reason); entry != nil {
		f.addMemberRoot(now, nominator, entry)
	}
}

// SetHistoryOnly suspends or resumes the fetching of unfinalized blocks.
func (f *Fetcher) SetHistoryOnly(isHistoryOnly bool) {
	f.isHistoryOnly, f.peers.rankedAt = isHistoryOnly, time.Time{}
	if isHistoryOnly {
		f.certifiedRoots, f.listedRoots = nil, nil
		clear(f.memberRoots)
	}
}

// TakeMessages returns the requests to send.
func (f *Fetcher) TakeMessages() []protocol.Envelope {
	messages := f.outgoing
	f.outgoing = nil
	return messages
}

// GetStatistics returns the counters.
func (f *Fetcher) GetStatistics() Statistics {
	f.statistics.PendingCount = len(f.pending)
	return f.statistics
}
