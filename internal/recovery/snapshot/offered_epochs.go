package snapshot

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// offeredEpoch is the epoch that a peer had reached according to its latest offer.
type offeredEpoch struct {
	number      uint32
	arrivalTime time.Time
}

// PollPeersBeforeEpoch returns those of peers that have not offered the epoch with number, or a later one, since startTime, and asks them
// for an offer. Every release responds, in any role and state. It does not block, and is safe for concurrent use.
func (s *Service) PollPeersBeforeEpoch(peers []protocol.MemberIndex, number uint32, startTime time.Time) []protocol.MemberIndex {
	s.mutex.Lock()
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer protocol.MemberIndex) bool {
		offered := s.offeredEpochs[peer]
		return offered.number >= number && !offered.arrivalTime.Before(startTime)
	})
	s.mutex.Unlock()
	if len(peers) > 0 {
		s.Send(protocol.Envelope{Recipients: peers, Message: &OfferRequest{}})
	}
	return peers
}
