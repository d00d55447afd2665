package transport

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// membership is the immutable table of the peers of one epoch.
type membership struct {
	epoch      *protocol.Epoch
	peers      []*peer // By member index; nil for Self, and all nil once Self is removed.
	peersByKey map[protocol.PublicKey]*peer
	// identityIndex selects the element of Transport.identities that the epoch lists.
	identityIndex int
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
	if current := t.membership.Load(); current.epoch == t.config.Network.GetPeerEpoch() {
		return current
	}
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	previous, epoch := t.membership.Load(), t.config.Network.GetPeerEpoch()
	if previous.epoch == epoch || t.ctx.Err() != nil {
		return previous
	}
	next := &membership{epoch: epoch, peers: make([]*peer, len(epoch.Members)), peersByKey: map[protocol.PublicKey]*peer{}}
	next.identityIndex = t.findRegisteredIdentity(epoch)
	isSelfRemoved := int(t.config.Self) < len(epoch.Members) && epoch.Members[t.config.Self].State == protocol.MemberRemoved
	for index := range protocol.MemberIndex(len(epoch.Members)) {
		member := &epoch.Members[index]
		isRemoved := member.State == protocol.MemberRemoved
		if index == t.config.Self || isSelfRemoved || (isRemoved && t.config.HandleRemoved == nil) {
			continue
		}
		p := previous.findPeer(index)
		if p == nil || p.key != member.Keys.Identity || p.address != member.Address || p.isRemoved != isRemoved {
			p = newPeer(t, index, member)
		}
		next.peers[index] = p
		if !isRemoved {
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
