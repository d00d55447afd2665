package catchup

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that only one honest member holds is missing everywhere at once, and that member cannot
// serve hundreds of copies. So in each region a few seeds ask the holder, while the others poll the
// members ahead of them in an order that derives from the block's hash (journal/measurements/cluster-runs.md).
const (
	seedCount = 3
	// pollFanOut is the factor by which each round of polls multiplies the members that have the block.
	pollFanOut = 3
	// A member that is not a seed asks a holder after baseHolderDelay + its rank * holderDelayPerRank.
	baseHolderDelay    = 500 * time.Millisecond
	holderDelayPerRank = 10 * time.Millisecond
	// Beyond assumedRoundTripTime to the holder, that delay and the age up to which it applies grow in proportion.
	assumedRoundTripTime   = 300 * time.Millisecond
	maxScaledRoundTripTime = 600 * time.Millisecond
	pollRetryDelay         = 20 * time.Millisecond
	// latePollRetryDelay applies once this node asks holders itself.
	latePollRetryDelay = 100 * time.Millisecond
	// One in remotePollInterval of those polls goes to any signer: the whole region may lack the block, but
	// finality waits for it only if many honest signers have it.
	remotePollInterval = 2
	// A poll is repeated at another member after a round trip, pollMargin, and the block's size at pollBytesPerSecond.
	pollMargin         = 20 * time.Millisecond
	pollBytesPerSecond = 20 << 20
)

// regionalPoll is the state of the polls for one pending block.
type regionalPoll struct {
	// predecessors are the members of the region that come before this node. Nil until computed.
	predecessors []protocol.MemberIndex
	lastSlot     protocol.Slot // After it, the block is too old to wait for the seeds.
	peer         protocol.MemberIndex
	dueAt        time.Time // Zero before the first poll.
	sentCount    int
	retryDelay   time.Duration // From an Unavailable of peer to the next poll.
}

// getHolderDelay returns how long this node leaves a new holder of entry to its region's seeds.
func (f *Fetcher) getHolderDelay(now time.Time, entry *pendingBlock, member protocol.MemberIndex) time.Duration {
	roundTripTime := min(max(f.peers.getRoundTripTime(member), assumedRoundTripTime), maxScaledRoundTripTime)
	scaleDuration := func(duration time.Duration) time.Duration { return duration * roundTripTime / assumedRoundTripTime }
	lastSlot := entry.referenceSlot + f.countSlots(scaleDuration(bulkBlockAge))
	if entry.poll.lastSlot = max(entry.poll.lastSlot, lastSlot); lastSlot < f.Network.GetSlotAt(now) {
		return 0
	}
	if entry.poll.predecessors == nil {
		epoch := f.Network.GetPeerEpoch()
		order := protocol.ShuffleMembers(f.peers.getHolderEpoch().GetRegionHolders(epoch.Members[f.Self].Region), entry.hash)
		if f.isSubscriber() { // Nobody could poll it.
			order = append(order, f.Self)
		}
		order = slices.DeleteFunc(order, func(member protocol.MemberIndex) bool {
			return member != f.Self && (!f.peers.isLive(member) || f.peers.isAbsent(member))
		})
		entry.poll.predecessors = order[:max(0, slices.Index(order, f.Self))]
	}
	if rank := len(entry.poll.predecessors); rank >= seedCount {
		return scaleDuration(baseHolderDelay + time.Duration(rank)*holderDelayPerRank)
	}
	return 0
}

// pollRegion requests entry from a member of the region if that is due, and reports whether the seeds
// are still expected to obtain it. Polls continue beside the requests to holders, which may all be Byzantine.
func (f *Fetcher) pollRegion(current *pass, entry *pendingBlock) (awaitsSeeds bool) {
	poll, now := &entry.poll, current.now
	awaitsSeeds = poll.lastSlot >= f.Network.GetSlotAt(now) && slices.ContainsFunc(entry.holders, func(other holder) bool { return now.Before(other.dueAt) })
	isLate := f.mayBeRare(now, entry) && (!f.isOld(now, entry) || poll.sentCount > 0 || entry.request.attemptCount > 1 || f.isOverdue(now, &entry.request))
	isInGracePeriod := entry.request.attemptCount == 0 && now.Before(entry.request.dueAt.Add(f.requestDelay))
	if (!awaitsSeeds && !isLate) || isInGracePeriod || now.Before(poll.dueAt.Add(f.requestDelay)) {
		return awaitsSeeds
	}
	poll.dueAt, poll.retryDelay = now.Add(latePollRetryDelay), latePollRetryDelay
	if awaitsSeeds {
		poll.retryDelay = pollRetryDelay
	}
	// Every second poll ignores the order, because the seeds may be Byzantine or the last to obtain the block.
	if awaitsSeeds && poll.sentCount%2 == 0 {
		poll.peer = poll.predecessors[f.peers.random.IntN(max(seedCount, len(poll.predecessors)/pollFanOut))]
	} else if !awaitsSeeds && poll.sentCount%remotePollInterval == 1 {
		poll.peer = f.peers.chooseLive(f.Network.GetPeerEpoch().Signers)
	} else if peer, isFound := f.peers.chooseRegionPeer(); isFound {
		poll.peer = peer
	} else {
		return awaitsSeeds
	}
	sizeBytes := f.estimateResponseSizeBytes(entry)
	// The growth limits the copies that slow members send, and the polls for a block that does not exist.
	poll.sentCount++
	poll.dueAt = now.Add(f.peers.getRoundTripTime(poll.peer) + time.Duration(min(poll.sentCount, 8))*pollMargin + f.getTransferTime(sizeBytes, pollBytesPerSecond))
	f.addToRequest(current, entry, requestKey{peer: poll.peer, isCertifiedAncestor: entry.isCertifiedAncestor})
	f.requestPastHeaders(current, entry, poll.peer)
	return awaitsSeeds
}

// handleUnavailable schedules the next poll if peer was the last one polled.
func (p *regionalPoll) handleUnavailable(now time.Time, peer protocol.MemberIndex) {
	if !p.dueAt.IsZero() && p.peer == peer {
		p.dueAt = now.Add(p.retryDelay)
	}
}
