package replica

import (
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A lagging node is connected, but its blocks and votes come too late, and live blocks only take its bandwidth.
// It tells its peers, which treat it as unreachable until it has caught up (journal/decisions/network/catch-up.md).
const (
	// TypeLagNotice is the message type of a lag notice.
	TypeLagNotice = protocol.FirstFinalityMessageType + 10

	lagCheckInterval = 250 * time.Millisecond
	// A notice is renewed after half of its lifetime.
	lagNoticeLifetime = 6 * time.Second
)

// lagNotice says whether its sender is lagging. It affects only how the sender is treated, so it needs no signature.
type lagNotice struct {
	protocol.Unsigned
	isLagging bool
}

// NewLagNotice returns the notice of a lagging node.
func NewLagNotice() protocol.Message { return &lagNotice{isLagging: true} }

func (*lagNotice) GetType() protocol.MessageType { return TypeLagNotice }

func (n *lagNotice) AppendTo(buffer []byte) []byte { return codec.AppendBool(buffer, n.isLagging) }

func readLagNotice(_ protocol.MessageType, reader *codec.Reader) protocol.Message {
	return &lagNotice{isLagging: reader.ReadBool("lagging flag")}
}

// currentPeers is the transport's PeerView without the peers that are lagging. It is safe for concurrent use.
type currentPeers struct {
	connected protocol.PeerView
	getTime   func() time.Time
	// noticeExpiries has, by member, the Unix time in nanoseconds at which its notice expires, or zero.
	noticeExpiries [protocol.MaxMemberCount]atomic.Int64
}

// GetRoundTripTime implements protocol.PeerView.
func (p *currentPeers) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	if expiry := p.noticeExpiries[member].Load(); expiry != 0 && p.getTime().UnixNano() < expiry {
		return 0, false
	}
	return p.connected.GetRoundTripTime(member)
}

// GetJitter implements protocol.JitterView.
func (p *currentPeers) GetJitter(member protocol.MemberIndex) time.Duration {
	return protocol.GetJitter(p.connected, member)
}

// GetCapabilities implements protocol.CapabilityView.
func (p *currentPeers) GetCapabilities(member protocol.MemberIndex) (protocol.Capabilities, bool) {
	return protocol.GetCapabilities(p.connected, member)
}

// GetUplink implements protocol.UplinkView.
func (p *currentPeers) GetUplink() protocol.Uplink { return protocol.GetUplink(p.connected) }

func (p *currentPeers) handleNotice(from protocol.MemberIndex, frame Frame) error {
	message, err := frame.DecodeMessage()
	if err != nil {
		return err
	}
	var expiry int64
	if message.(*lagNotice).isLagging {
		expiry = p.getTime().Add(lagNoticeLifetime).UnixNano()
	}
	p.noticeExpiries[from].Store(expiry)
	return nil
}

// lagNotifier selects the recipients of this node's notices.
type lagNotifier struct {
	self        protocol.MemberIndex
	connected   protocol.PeerView
	nextCheckAt time.Time
	// notifiedAt has the peers whose latest notice said that this node is lagging.
	notifiedAt map[protocol.MemberIndex]time.Time
}

// takeDueNotice returns the notice that is due. It usually has no recipient.
func (n *lagNotifier) takeDueNotice(now time.Time, epoch *protocol.Epoch, isLagging bool) (envelope protocol.Envelope) {
	if now.Before(n.nextCheckAt) || (!isLagging && len(n.notifiedAt) == 0) {
		return envelope
	}
	n.nextCheckAt, envelope.Message = now.Add(lagCheckInterval), &lagNotice{isLagging: isLagging}
	for _, peer := range epoch.Peers {
		notifiedAt, isNotified := n.notifiedAt[peer]
		switch {
		case isLagging && now.Sub(notifiedAt) >= lagNoticeLifetime/2 && n.isRegularPeer(epoch, peer):
			n.notifiedAt[peer] = now
		case !isLagging && isNotified:
			delete(n.notifiedAt, peer)
		default:
			continue
		}
		envelope.Recipients = append(envelope.Recipients, peer)
	}
	return envelope
}

// isRegularPeer reports whether peer is connected, and exchanges blocks or votes with this node.
func (n *lagNotifier) isRegularPeer(epoch *protocol.Epoch, peer protocol.MemberIndex) bool {
	_, isLive := n.connected.GetRoundTripTime(peer)
	exchangesBlocks := epoch.Members[peer].Region == epoch.Members[n.self].Region || epoch.IsProducer(peer) || epoch.IsProducer(n.self)
	exchangesVotes := epoch.IsSigner(peer) && epoch.IsSigner(n.self)
	return isLive && (exchangesBlocks || exchangesVotes)
}
