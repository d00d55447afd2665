package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A response is overdue after a round trip, overdueMargin, and its size at overdueBytesPerSecond.
	overdueMargin         = 50 * time.Millisecond
	overdueBytesPerSecond = 4 << 20
	maxMissCount          = 8
	// Round trips that differ by less than 1 / equalDistanceDivisor are equal.
	equalDistanceDivisor = 8
	// rareBlockAge is the age up to which a missing block may be one that few nodes have.
	rareBlockAge = 12 * time.Second
)

// holder is a member that claims to have a pending block: it produced, nominated or voted for that
// block or a descendant. A Byzantine producer can show a block to one honest member only, so the holders
// may be the only peers that have it (journal/measurements/byzantine-latency.md).
type holder struct {
	member  protocol.MemberIndex
	isAsked bool
	// dueAt is when it may be asked. Until then this node polls its region.
	dueAt time.Time
}

// addRootHolders adds the members behind a root as holders of entry, which is in its past.
func (f *Fetcher) addRootHolders(now time.Time, entry *pendingBlock, start root) {
	isCertified := len(start.sources) > 1
	if isCertified {
		if entry.hasCertifiedHolders || !f.mayBeRare(now, entry) {
			return
		}
		entry.hasCertifiedHolders = true
	}
	for _, member := range start.sources {
		if !slices.ContainsFunc(entry.holders, func(other holder) bool { return other.member == member }) {
			added := holder{member: member}
			if !isCertified {
				added.dueAt = now.Add(f.getHolderDelay(now, entry, member))
			}
			// Among equal holders, each node asks another first.
			entry.holders = slices.Insert(entry.holders, f.peers.random.IntN(len(entry.holders)+1), added)
		}
	}
}

func (f *Fetcher) mayBeRare(now time.Time, entry *pendingBlock) bool {
	return !f.isUnhedged(entry) && entry.referenceSlot >= f.Network.GetSlotAt(now.Add(-rareBlockAge))
}

// findBestHolder returns the live holder that has not been asked and has missed the fewest responses,
// then the nearest, or nil. It passes over those that are not due or whose bulk window is full.
func (f *Fetcher) findBestHolder(now time.Time, entry *pendingBlock) (best *holder) {
	for index := range entry.holders {
		other := &entry.holders[index]
		if state := f.peers.getState(other.member); other.isAsked || now.Before(other.dueAt) || state.inFlightBytes >= maxPeerInFlightBytes || !f.peers.isLive(other.member) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(f.peers.getMissScore(other.member), f.peers.getMissScore(best.member)),
			f.peers.compareDistances(other.member, best.member)) < 0 {
			best = other
		}
	}
	return best
}

// isOverdue reports whether a request in flight should have had a response. A bulk response may be
// queued behind others, so it is overdue only if its peer has delivered nothing since the request.
func (f *Fetcher) isOverdue(now time.Time, state *request) bool {
	return state.isInFlight && !now.Before(state.overdueAt) && (state.bulkBytes == 0 || !f.peers.getState(state.peer).deliveredAt.After(state.sentAt))
}

// preemptRequest makes a retry due at once if asking next is better than waiting.
func (f *Fetcher) preemptRequest(now time.Time, state *request, next *holder) {
	if state.attemptCount == 0 {
		return
	}
	asked := f.peers.getState(state.peer)
	if f.isOverdue(now, state) {
		asked.recordMiss()
	} else if state.isInFlight && asked.missCount <= f.peers.getState(next.member).missCount+1 {
		return
	}
	f.completeRequest(state)
	state.dueAt = now
}

func (p *peerSelector) compareMisses(a, b protocol.MemberIndex) int {
	return cmp.Compare(p.getState(a).missCount, p.getState(b).missCount)
}

// compareDistances treats the members of one region, and those with similar round trips, as equally distant. Otherwise a whole
// region would ask the same one.
func (p *peerSelector) compareDistances(a, b protocol.MemberIndex) int {
	if members := p.getHolderEpoch().Members; int(max(a, b)) < len(members) && members[a].Region == members[b].Region {
		return 0
	}
	first, second := p.getRoundTripTime(a), p.getRoundTripTime(b)
	if (first - second).Abs() < max(first, second)/equalDistanceDivisor {
		return 0
	}
	return cmp.Compare(first, second)
}

// getMissScore counts the absence of a signer as absenceMissCount misses.
func (p *peerSelector) getMissScore(member protocol.MemberIndex) int {
	const absenceMissCount = maxMissCount / 2
	if p.isAbsent(member) {
		return p.getState(member).missCount + absenceMissCount
	}
	return p.getState(member).missCount
}

func (s *peerState) recordMiss() { s.missCount = min(s.missCount+1, maxMissCount) }
