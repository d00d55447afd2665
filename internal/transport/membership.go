package transport

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// membership is the immutable table of the peers of one epoch.
type membership struct {
	epoch      *protocol.Epoch
	peers      []*peer // By member index; nil for Self.
	peersByKey map[protocol.PublicKey]*peer
	// identityIndex selects the element of Transport.identities that the epoch lists.
	identityIndex int
	// isSelfRemoved means that this node has executed its removal. Before that, it needs peers to fetch its last entries.
	isSelfRemoved bool
}

func (m *membership) findPeer(member protocol.MemberIndex) *peer {
	if int(member) >= len(m.peers) {
		return nil
	}
	return m.peers[member]
}

// refreshMembership returns the membership of the peer epoch. On a new epoch, it closes the peers
// that were removed or whose identity key or address changed.
func (t *Transport) refreshMembership() *membership {
	if current := t.membership.Load(); current.epoch == t.config.Network.GetPeerEpoch() && current.isSelfRemoved == t.isSelfRemoved() {
		return current
	}
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	previous, isSelfRemoved, epoch := t.membership.Load(), t.isSelfRemoved(), t.config.Network.GetPeerEpoch()
	if (previous.epoch == epoch && previous.isSelfRemoved == isSelfRemoved) || t.ctx.Err() != nil {
		return previous
	}
	next := &membership{epoch: epoch, peers: make([]*peer, len(epoch.Members)), peersByKey: map[protocol.PublicKey]*peer{}, isSelfRemoved: isSelfRemoved}
	if isSelfRemoved {
		// It may be the only holder of the certificate that ends its last epoch, whose members then still dial it.
		epoch = t.findLastEpochOfSelf()
	}
	next.identityIndex = t.findRegisteredIdentity(epoch)
	hasNewEndpoint := changesEndpoint(previous.epoch, epoch, t.config.Self)
	for index := range protocol.MemberIndex(len(epoch.Members)) {
		member := epoch.Members[index]
		isRemoved := member.State == protocol.MemberRemoved
		isNeeded := !isSelfRemoved || (epoch.IsSigner(t.config.Self) && !isRemoved) || t.isRemainingOwnNode(index)
		if index == t.config.Self || !isNeeded || (isRemoved && t.config.HandleRemoved == nil) {
			continue
		}
		p := previous.findPeer(index)
		if p == nil || p.key != member.Keys.Identity || p.address != member.Address || p.isRemoved != isRemoved {
			p = newPeer(t, index, member)
		}
		if replaced := previous.findPeer(index); replaced != nil && !isRemoved && (replaced != p || hasNewEndpoint) {
			p.expectReconnection(time.Duration(replaced.liveRoundTripNs.Load()))
		}
		next.peers[index] = p
		if isSelfRemoved {
			p.enterEpoch([laneCount]bool{})
		} else if !isRemoved {
			p.enterEpoch(selectWarmLanes(epoch, t.config.Self, index))
		}
		if !isRemoved || next.peersByKey[p.key] == nil { // Another member may have taken a removed one's key.
			next.peersByKey[p.key] = p
		}
	}
	t.membership.Store(next)
	for index, p := range previous.peers {
		if p != nil && p != next.peers[index] {
			p.closePeer()
		}
	}
	return next
}

// changesEndpoint reports whether next gives member another identity key or address than previous, which may be nil.
func changesEndpoint(previous, next *protocol.Epoch, member protocol.MemberIndex) bool {
	return previous != nil && int(member) < min(len(previous.Members), len(next.Members)) &&
		(previous.Members[member].Keys.Identity != next.Members[member].Keys.Identity || previous.Members[member].Address != next.Members[member].Address)
}

// expectReconnection follows an epoch that closes the connections to a peer. roundTrip is zero unless the peer was live.
func (p *peer) expectReconnection(roundTrip time.Duration) {
	const roundTripCount, redialCount = 4, 2 // The close, the handshakes, and a lost packet or a refused dial.
	if t := p.transport; roundTrip > 0 {
		p.reconnectsUntilNs.Store(int64(t.getUptime() + roundTripCount*roundTrip + redialCount*t.timing.redialInterval))
	}
}

func isRemovedIn(epoch *protocol.Epoch, member protocol.MemberIndex) bool {
	return int(member) < len(epoch.Members) && epoch.Members[member].State == protocol.MemberRemoved
}

// isSelfRemoved reports whether this node has executed its removal, needs no more history, and has no sign of a new registration.
func (t *Transport) isSelfRemoved() bool {
	return isRemovedIn(t.config.Network.GetCurrentEpoch(), t.config.Self) && isRemovedIn(t.config.Network.GetPeerEpoch(), t.config.Self) &&
		(t.config.NeedsHistory == nil || !t.config.NeedsHistory()) && !t.hasUnlistedIdentity()
}

// hasUnlistedIdentity reports whether this node holds an identity key that no executed epoch lists. A later epoch may, which only a dial reveals.
func (t *Transport) hasUnlistedIdentity() bool {
	epoch := t.config.Network.GetCurrentEpoch()
	return slices.ContainsFunc(t.identities, func(held identity) bool {
		_, isListed := t.config.Network.FindSigningKeyEpoch(epoch.Members[t.config.Self].GetOwnerName(), held.key, epoch.Number+1)
		return !isListed
	})
}

// isRemainingOwnNode reports whether node is of this node's member, and is not removed. A removed secondary node hands its attempts to it.
func (t *Transport) isRemainingOwnNode(node protocol.MemberIndex) bool {
	epoch := t.config.Network.GetCurrentEpoch()
	return epoch.GetOwner(node) == epoch.GetOwner(t.config.Self) && !isRemovedIn(epoch, node)
}

// findLastEpochOfSelf returns the latest executed epoch in which this node is not removed.
func (t *Transport) findLastEpochOfSelf() *protocol.Epoch {
	epoch := t.config.Network.GetCurrentEpoch()
	for epoch.Number > 0 && isRemovedIn(epoch, t.config.Self) {
		epoch, _ = t.config.Network.GetEpoch(epoch.Number - 1) // Every earlier epoch is known.
	}
	return epoch
}

// selectWarmLanes returns the lanes that stay connected between self and other without traffic.
func selectWarmLanes(epoch *protocol.Epoch, self, other protocol.MemberIndex) [laneCount]bool {
	if int(self) >= len(epoch.Members) {
		// A new member has no region yet, and needs live peers from which to catch up.
		return [laneCount]bool{LaneControl: epoch.IsSigner(other), LaneBlock: epoch.IsProducer(other)}
	}
	// Signers pull missing blocks from each other, and a dial would add three round trips to that.
	usesBothLanes := epoch.Members[self].Region == epoch.Members[other].Region || (epoch.IsSigner(self) && epoch.IsSigner(other))
	return [laneCount]bool{LaneControl: usesBothLanes, LaneBlock: usesBothLanes || epoch.IsProducer(self) || epoch.IsProducer(other)}
}
