package subscription

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A holder serves capacityFactor times the mean number of subscribers as their source, and refuses the others.
	capacityFactor = 4

	dropCapacity = "subscription_capacity"
)

// Server forwards a holder's blocks and certificates to its subscribers. It is safe for concurrent use.
type Server struct {
	config Config

	mutex         sync.Mutex
	subscriptions []subscription
	// forwardedViews has the highest forwarded view, by the kinds notarize and finalize.
	forwardedViews [protocol.VoteFinalize + 1]protocol.View
	blocks         forwardingState
}

type subscription struct {
	node      protocol.MemberIndex
	mode      Mode
	expiresAt time.Time
}

// NewServer returns a server without subscriptions.
func NewServer(config Config) *Server {
	return &Server{config: config, blocks: forwardingState{forwardedSlots: map[protocol.Hash]protocol.Slot{}, isTurnReceived: map[protocol.Turn]bool{}}}
}

// HandleRequest replaces the subscription of from. A subscriber ignores it: the sender may be in a later epoch, and renews it.
func (s *Server) HandleRequest(from protocol.MemberIndex, request *Request) {
	if s.config.Network.GetCurrentEpoch().IsSubscriber(s.config.Self) {
		return
	}
	s.mutex.Lock()
	now := s.config.GetTime()
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(other subscription) bool { return other.node == from || now.After(other.expiresAt) })
	if request.Mode != ModeNone {
		s.subscriptions = append(s.subscriptions, subscription{from, request.Mode, now.Add(subscriptionLifetime)})
	}
	refused := s.listExcessSubscribersLocked()
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(other subscription) bool { return slices.Contains(refused, other.node) })
	s.mutex.Unlock()
	if len(refused) > 0 {
		s.config.CountDrop(dropCapacity)
		s.config.Send(protocol.Envelope{Recipients: refused, Message: &Refusal{}})
	}
}

// listExcessSubscribersLocked returns the subscribers of this source beyond its capacity. Those of this node's region are kept first.
func (s *Server) listExcessSubscribersLocked() []protocol.MemberIndex {
	epoch, self, nodes := s.config.Network.GetPeerEpoch(), s.config.Self, s.listSubscribersLocked(ModeCertificates, ModeBlocks)
	if len(nodes) <= capacityFactor {
		return nil
	}
	regionPeers := epoch.GetRegionPeers(epoch.Members[self].Region)
	getDistance := func(node protocol.MemberIndex) int {
		if _, isInRegion := slices.BinarySearch(regionPeers, node); isInRegion {
			return 0
		}
		return 1
	}
	slices.SortFunc(nodes, func(a, b protocol.MemberIndex) int {
		return cmp.Or(getDistance(a)-getDistance(b), cmp.Compare(computeRank(a, self), computeRank(b, self)))
	})
	capacity := capacityFactor * max(1, countSubscribersPerHolder(epoch, epoch.Peers), countSubscribersPerHolder(epoch, regionPeers))
	return nodes[min(len(nodes), capacity):]
}

// countSubscribersPerHolder returns the number of nodes without a role per node with one, rounded up.
func countSubscribersPerHolder(epoch *protocol.Epoch, nodes []protocol.MemberIndex) int {
	plainCount := len(slices.DeleteFunc(slices.Clone(nodes), epoch.HasRole))
	return (len(nodes) - 1) / max(1, len(nodes)-plainCount)
}

func (s *Server) listSubscribersLocked(modes ...Mode) (nodes []protocol.MemberIndex) {
	now := s.config.GetTime()
	for _, other := range s.subscriptions {
		if slices.Contains(modes, other.mode) && !now.After(other.expiresAt) {
			nodes = append(nodes, other.node)
		}
	}
	return nodes
}

// AddCertificate forwards a verified notarization or finalization, if it is the highest of its kind.
func (s *Server) AddCertificate(certificate *protocol.Certificate) {
	s.mutex.Lock()
	if !certificate.Kind.HasCheckpoint() || certificate.View.Compare(s.forwardedViews[certificate.Kind]) <= 0 {
		s.mutex.Unlock()
		return
	}
	s.forwardedViews[certificate.Kind] = certificate.View
	recipients, noticeRecipients := s.listSubscribersLocked(ModeCertificates, ModeBlocks), s.listSubscribersLocked(ModeNotices)
	s.mutex.Unlock()
	if len(recipients) > 0 {
		s.config.Send(protocol.Envelope{Recipients: recipients, Message: &CertificateMessage{certificate}})
	}
	if len(noticeRecipients) > 0 && certificate.Kind == protocol.VoteFinalize {
		s.config.Send(protocol.Envelope{Recipients: noticeRecipients, Message: &FinalizationNotice{View: certificate.View}})
	}
}
