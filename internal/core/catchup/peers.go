package catchup

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// unknownRoundTripTime stands in for a peer that has not been measured.
	unknownRoundTripTime = 300 * time.Millisecond
	maxPeerInFlightBytes = 4 << 20
	minPeerBackoff       = 250 * time.Millisecond
	maxPeerBackoff       = 8 * time.Second
	// maxBulkPeerCount bounds the peers, and so the connections, that a bulk download uses at once.
	maxBulkPeerCount = 32
	rankingInterval  = 2 * time.Second
)

// peerState is the download record of one peer.
type peerState struct {
	inFlightBytes int
	backoff       time.Duration
	backoffUntil  time.Time
	// missCount rises with each recent block that the peer did not send in time, and halves with a delivery.
	missCount int
	// deliveredAt is when it last sent the body of a pending block.
	deliveredAt time.Time
	// backfilledAt is when a block that it cites last got a share of a backfill budget.
	backfilledAt time.Time
	// faultyCitationAt is when one of its blocks last turned out to have parents that no honest one has.
	faultyCitationAt time.Time
	// overduePass is the last pass that found an overdue unknown block below one of its roots.
	overduePass uint64
}

// peerSelector chooses whom to ask.
type peerSelector struct {
	network  *protocol.Network
	self     protocol.MemberIndex
	view     protocol.PeerView
	random   *rand.Rand
	states   map[protocol.MemberIndex]*peerState
	ranking  []protocol.MemberIndex // The members of reachable regions, best first.
	rankedAt time.Time
	// absentSigners do not vote, and so probably serve no block either.
	absentSigners []protocol.MemberIndex
	// needsPrunableHistory is set while the node's final block is older than the merge depth, which every retention period exceeds.
	needsPrunableHistory bool
}

func (p *peerSelector) getState(member protocol.MemberIndex) *peerState {
	if p.states[member] == nil {
		p.states[member] = &peerState{}
	}
	return p.states[member]
}

func (p *peerSelector) getRoundTripTime(member protocol.MemberIndex) time.Duration {
	if roundTripTime, isLive := p.view.GetRoundTripTime(member); isLive {
		return roundTripTime
	}
	return unknownRoundTripTime
}

func (p *peerSelector) isLive(member protocol.MemberIndex) bool {
	_, isLive := p.view.GetRoundTripTime(member)
	return isLive && member != p.self
}

// SetAbsentSigners sets the signers that are asked last for a recent block.
func (f *Fetcher) SetAbsentSigners(signers []protocol.MemberIndex) { f.peers.absentSigners = signers }

func (p *peerSelector) isAbsent(member protocol.MemberIndex) bool {
	return slices.Contains(p.absentSigners, member)
}

// isAvoided is isAbsent unless needsPrunableHistory. The absence then follows from an old certificate, and member may be the only holder.
func (p *peerSelector) isAvoided(member protocol.MemberIndex) bool {
	return !p.needsPrunableHistory && p.isAbsent(member)
}

// getAbsencePenalty ranks an absent signer behind the others, since each request that it ignores costs seconds.
func (p *peerSelector) getAbsencePenalty(member protocol.MemberIndex) time.Duration {
	if p.isAvoided(member) {
		return maxPeerBackoff
	}
	return 0
}

// chooseLive returns a random live member of candidates, or else a live holder, a live peer, or any other peer.
func (p *peerSelector) chooseLive(candidates []protocol.MemberIndex) protocol.MemberIndex {
	const maxDrawCount = 16
	drawCount := min(maxDrawCount, 4*len(candidates))
	for drawIndex := range drawCount { // The first half of the draws passes over absent signers.
		if member := candidates[p.random.IntN(len(candidates))]; p.isLive(member) && (2*drawIndex >= drawCount || !p.isAvoided(member)) {
			return member
		}
	}
	for _, peers := range [][]protocol.MemberIndex{p.getHolderEpoch().Holders, p.network.GetPeerEpoch().Peers} {
		for range maxDrawCount {
			if member := peers[p.random.IntN(len(peers))]; p.isLive(member) {
				return member
			}
		}
	}
	return p.chooseAnyPeer()
}

// chooseRegionPeer returns a random live holder of this node's region, or false if it found none.
func (p *peerSelector) chooseRegionPeer() (protocol.MemberIndex, bool) {
	epoch := p.network.GetPeerEpoch()
	region := epoch.Members[p.self].Region
	member := p.chooseLive(slices.DeleteFunc(slices.Clone(p.getHolderEpoch().GetRegionHolders(region)), p.isAbsent))
	return member, epoch.Members[member].Region == region && p.isLive(member)
}

// chooseForAttempt starts with the first source, which is known to have the item. Later attempts
// spread over the other sources and the first one's region, which received the same broadcast.
func (p *peerSelector) chooseForAttempt(sources []protocol.MemberIndex, attemptCount int) protocol.MemberIndex {
	epoch := p.network.GetPeerEpoch()
	switch {
	case len(sources) == 0:
		return p.chooseLive(epoch.Signers)
	case attemptCount%4 == 0 && len(sources) == 1 && sources[0] != p.self:
		return sources[0]
	case attemptCount%4 == 2 && len(sources) == 1:
		return p.chooseLive(p.getHolderEpoch().GetRegionHolders(epoch.Members[p.self].Region))
	case attemptCount%4 == 3:
		return p.chooseLive(epoch.Producers)
	case len(sources) == 1:
		return p.chooseLive(p.getHolderEpoch().GetRegionHolders(epoch.Members[sources[0]].Region))
	}
	return p.chooseLive(sources)
}

// listBulkPeers returns the first peers of the ranking that are not backed off.
func (p *peerSelector) listBulkPeers(now time.Time, isForHistory bool) []protocol.MemberIndex {
	if now.Sub(p.rankedAt) >= rankingInterval {
		p.rankPeers(isForHistory)
		p.rankedAt = now
	}
	var peers []protocol.MemberIndex
	for _, member := range p.ranking {
		if state := p.states[member]; state == nil || !now.Before(state.backoffUntil) {
			if peers = append(peers, member); len(peers) == maxBulkPeerCount {
				break
			}
		}
	}
	return peers
}

// rankPeers orders peers by whether they delivered lately, then by their region's distance. Peers
// without a connection are included, or a returning region would download from producers only. The
// order within a region differs per node, which spreads that load.
//
// History needs throughput, and a whole region may need it at once. It comes from all regions alike, and
// from holders without a role first, because finality does not wait for those.
func (p *peerSelector) rankPeers(isForHistory bool) {
	epoch := p.network.GetPeerEpoch()
	regionDistances := map[string]time.Duration{}
	for _, member := range epoch.Peers {
		if region := epoch.Members[member].Region; p.isLive(member) {
			regionDistances[region] = min(cmp.Or(regionDistances[region], time.Hour), 1+p.getRoundTripTime(member))
		}
	}
	ownRegion := epoch.Members[p.self].Region
	p.ranking = slices.DeleteFunc(protocol.ShuffleMembers(epoch.Peers, protocol.Hash{byte(p.self), byte(p.self >> 8)}), func(member protocol.MemberIndex) bool {
		region := epoch.Members[member].Region
		isConnectionExpected := region == ownRegion || epoch.IsProducer(member)
		return regionDistances[region] == 0 || member == p.self || (isConnectionExpected && !p.isLive(member))
	})
	// A subscriber has only its own member's memos, so it is asked only by a node that reaches no holder.
	if isSubscriber := p.getHolderEpoch().IsSubscriber; slices.ContainsFunc(p.ranking, func(member protocol.MemberIndex) bool { return !isSubscriber(member) }) {
		p.ranking = slices.DeleteFunc(p.ranking, isSubscriber)
	}
	getPenalty := func(member protocol.MemberIndex) time.Duration {
		var penalty time.Duration
		if !isForHistory {
			penalty = regionDistances[epoch.Members[member].Region].Round(50*time.Millisecond) + p.getAbsencePenalty(member)
		} else if epoch.HasRole(member) {
			penalty = minPeerBackoff
		}
		if state := p.states[member]; state != nil {
			penalty += state.getFailurePenalty()
		}
		return penalty
	}
	slices.SortStableFunc(p.ranking, func(a, b protocol.MemberIndex) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
}

// compareDeliveryTimes orders peers by when a further bulk request would be complete. A few blocks thus come
// from the nearest peers, and a long download from all of them equally.
func (p *peerSelector) compareDeliveryTimes(a, b protocol.MemberIndex) int {
	getDeliveryTime := func(member protocol.MemberIndex) time.Duration {
		state := p.getState(member)
		return p.getRoundTripTime(member) + p.getAbsencePenalty(member) + state.getFailurePenalty() + time.Duration(state.inFlightBytes)*time.Second/assumedBytesPerSecond
	}
	return cmp.Compare(getDeliveryTime(a), getDeliveryTime(b))
}

func (s *peerState) getFailurePenalty() time.Duration {
	return s.backoff/4 + time.Duration(s.missCount)*minPeerBackoff
}

// recordFailure backs off once per episode, however many requests fail together.
func (s *peerState) recordFailure(now time.Time, minBackoff time.Duration) {
	if now.Before(s.backoffUntil) {
		return
	}
	s.backoff = min(max(2*s.backoff, minBackoff), maxPeerBackoff)
	s.backoffUntil = now.Add(s.backoff)
}
