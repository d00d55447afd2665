package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

// dialRoundTripCount covers the handshakes of TCP and TLS, and the exchange of capabilities.
const dialRoundTripCount = 3

// dialedConnection is the connection of a lane that the transport does not keep warm. Both processes share it.
type dialedConnection struct{ readyAt, idleAt time.Duration }

// findDialedConnection returns nil unless the connection of lane to peer is open or being dialed.
func (p *process) findDialedConnection(peer protocol.MemberIndex, lane int) *dialedConnection {
	connection, other := p.connections[peer][lane], p.nodes[peer].process
	if connection == nil || other == nil || other.connections[p.member][lane] != connection || p.elapsed > connection.idleAt {
		return nil
	}
	return connection
}

// openConnection returns the lane that the transport uses for a message of lane to peer, and when that lane is
// connected. A control message shares the connection of the blocks, unless the control lane is warm.
func (p *process) openConnection(peer protocol.MemberIndex, lane int) (usedLane int, readyAt time.Duration) {
	isWarm := func(lane int) bool {
		return transport.IsLaneWarm(p.network.GetPeerEpoch(), p.member, peer, transport.Lane(lane))
	}
	if lane == laneControl && !isWarm(laneControl) && (isWarm(laneBlock) || p.findDialedConnection(peer, laneBlock) != nil) {
		lane = laneBlock
	}
	if isWarm(lane) {
		return lane, p.elapsed
	}
	connection := p.findDialedConnection(peer, lane)
	if connection == nil {
		connection = &dialedConnection{readyAt: p.elapsed + dialRoundTripCount*p.getCurrentRoundTripTime(p.member, peer)}
		if other := p.nodes[peer].process; other != nil {
			p.connections[peer][lane], other.connections[p.member][lane] = connection, connection
		}
	}
	connection.idleAt = p.elapsed + transport.GetIdleTimeout()
	return lane, connection.readyAt
}
