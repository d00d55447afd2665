package snapshot

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// offerTimeout is how long a round waits for the signers that have not responded.
	offerTimeout      = 2 * time.Second
	offerPollInterval = 50 * time.Millisecond
)

// collectOffers asks up to count random signers, and returns the offers that arrive in time.
func (s *Service) collectOffers(ctx context.Context, count int) map[protocol.MemberIndex]*Offer {
	signers := slices.DeleteFunc(slices.Clone(s.Network.GetPeerEpoch().Signers), func(signer protocol.MemberIndex) bool { return signer == s.Self })
	return s.requestOffers(ctx, sampleMembers(signers, count))
}

// sampleMembers returns up to count random elements of members, which it reorders.
func sampleMembers(members []protocol.MemberIndex, count int) []protocol.MemberIndex {
	rand.Shuffle(len(members), func(left, right int) { members[left], members[right] = members[right], members[left] })
	return members[:min(count, len(members))]
}

func (s *Service) listLiveNonSigners(epoch *protocol.Epoch) []protocol.MemberIndex {
	return slices.DeleteFunc(slices.Clone(epoch.Peers), func(peer protocol.MemberIndex) bool {
		_, isLive := s.Peers.GetRoundTripTime(peer)
		return peer == s.Self || epoch.IsSigner(peer) || !isLive
	})
}

// requestOffers asks members, and returns the offers that arrive in time.
func (s *Service) requestOffers(ctx context.Context, members []protocol.MemberIndex) map[protocol.MemberIndex]*Offer {
	s.mutex.Lock()
	clear(s.offers)
	for _, member := range members {
		s.offers[member] = nil
	}
	s.mutex.Unlock()
	s.Send(protocol.Envelope{Recipients: members, Message: &OfferRequest{IsAfterRemoval: s.isMemberRemovedIn(s.Network.GetPeerEpoch())}})
	offers := offersBySigner{}
	for deadline := time.Now().Add(offerTimeout); len(offers) < len(members) && time.Now().Before(deadline) && ctx.Err() == nil; {
		sleepFor(ctx, offerPollInterval)
		s.mutex.Lock()
		offers = maps.Clone(s.offers)
		s.mutex.Unlock()
		maps.DeleteFunc(offers, func(_ protocol.MemberIndex, offer *Offer) bool { return offer == nil })
	}
	return offers
}

// tally is what the signers of the latest verified epoch offer.
type tally struct {
	// snapshot is the highest that more than a third of them attest, if attesters is not empty.
	snapshot     Descriptor
	attesters    []protocol.MemberIndex
	attestations map[Descriptor][]protocol.MemberIndex // The attesters of every offered snapshot.
	validOffers  offersBySigner
	// Of validCount offers, prunedCount lack the history after the node's head.
	validCount, prunedCount int
	threshold               int // The lowest count that includes an honest signer.
}

// countOffers ignores offers of an epoch that is not verified, whose signers may be others.
func (c *epochChain) countOffers(offers map[protocol.MemberIndex]*Offer, headHeight uint64) tally {
	epoch := c.network.GetCurrentEpoch()
	attesters := map[Descriptor][]protocol.MemberIndex{}
	result := tally{threshold: len(epoch.Signers)/3 + 1, attestations: attesters, validOffers: offersBySigner{}}
	for signer, offer := range offers {
		checks := protocol.SignatureChecks{Network: c.network}
		checks.Add(epoch.GetMemberKeys(signer).Consensus, protocol.DomainSnapshot, offer.appendContent(nil), offer.Signature)
		if offer.Epoch > epoch.Number || !epoch.IsSigner(signer) || checks.Verify() != nil {
			continue
		}
		result.validOffers[signer] = offer
		if result.validCount++; offer.BaseHeight > headHeight {
			result.prunedCount++
		}
		for _, descriptor := range offer.Snapshots {
			if descriptor.Epoch <= epoch.Number && !slices.Contains(attesters[descriptor], signer) {
				attesters[descriptor] = append(attesters[descriptor], signer)
			}
		}
	}
	for descriptor, signers := range attesters {
		if len(signers) >= result.threshold && descriptor.Height > max(headHeight, result.snapshot.Height) {
			result.snapshot, result.attesters = descriptor, signers
		}
	}
	return result
}

func (s *Service) reportFalseResponse(peer protocol.MemberIndex, err error) {
	s.metrics.falseResponses.Inc()
	s.Logger.Warn("a peer sent false snapshot data and is replaced", "peer", s.Network.GetPeerEpoch().Members[peer].Name, "error", err)
}
