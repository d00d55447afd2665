package snapshot

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// offerTimeout is how long a round waits for the signers that have not answered.
	offerTimeout      = 2 * time.Second
	offerPollInterval = 50 * time.Millisecond
	transitionTimeout = 5 * time.Second
)

// epochChain is the epochs that certificates prove, which may be more than the node has executed.
type epochChain struct {
	network     *protocol.Network
	transitions []statestore.Transition
}

// addTransition appends the end of the last epoch, if its signers certified it.
func (c *epochChain) addTransition(transition statestore.Transition) error {
	certificate, next, number := transition.Certificate, transition.Configuration, c.network.GetCurrentEpoch().Number
	if certificate.Kind != protocol.VoteFinalize || certificate.View.Epoch != number || next.Number != number+1 || certificate.Checkpoint.NextConfiguration != next.ComputeHash() {
		return fmt.Errorf("the %s certificate of view %s does not end epoch %d with the given configuration", certificate.Kind, certificate.View, number)
	}
	if err := c.network.Verify(certificate); err != nil {
		return err
	}
	c.addTrustedTransition(transition)
	return nil
}

func (c *epochChain) addTrustedTransition(transition statestore.Transition) {
	c.network.AddEpoch(transition.Configuration)
	c.transitions = append(c.transitions, transition)
}

// collectOffers asks up to count random signers, and returns the offers that arrive in time.
func (s *Service) collectOffers(ctx context.Context, count int) map[protocol.MemberIndex]*Offer {
	signers := slices.DeleteFunc(slices.Clone(s.Network.GetPeerEpoch().Signers), func(signer protocol.MemberIndex) bool { return signer == s.Self })
	rand.Shuffle(len(signers), func(left, right int) { signers[left], signers[right] = signers[right], signers[left] })
	return s.requestOffers(ctx, signers[:min(count, len(signers))])
}

// requestOffers asks members, and returns the offers that arrive in time.
func (s *Service) requestOffers(ctx context.Context, members []protocol.MemberIndex) map[protocol.MemberIndex]*Offer {
	s.mutex.Lock()
	clear(s.offers)
	for _, member := range members {
		s.offers[member] = nil
	}
	s.mutex.Unlock()
	s.Send(protocol.Envelope{Recipients: members, Message: &OfferRequest{}})
	var offers map[protocol.MemberIndex]*Offer
	for deadline := time.Now().Add(offerTimeout); len(offers) < len(members) && time.Now().Before(deadline) && ctx.Err() == nil; {
		sleepFor(ctx, offerPollInterval)
		s.mutex.Lock()
		offers = maps.Clone(s.offers)
		s.mutex.Unlock()
		maps.DeleteFunc(offers, func(_ protocol.MemberIndex, offer *Offer) bool { return offer == nil })
	}
	return offers
}

// followEpochs fetches the later epochs that a random one of offers claims, and reports whether it verified any.
func (s *Service) followEpochs(ctx context.Context, offers map[protocol.MemberIndex]*Offer) bool {
	chain := &s.epochs
	for stored := s.State.GetTransitions(); len(chain.transitions) < len(stored); {
		chain.addTrustedTransition(stored[len(chain.transitions)])
	}
	previousCount := len(chain.transitions)
	peers := slices.DeleteFunc(slices.Collect(maps.Keys(offers)), func(peer protocol.MemberIndex) bool { return int(offers[peer].Epoch) <= previousCount })
	if len(peers) == 0 {
		return false
	}
	peer := peers[rand.IntN(len(peers))]
	for err := error(nil); err == nil && len(chain.transitions) < int(offers[peer].Epoch); {
		request := &TransitionRequest{Epoch: uint32(len(chain.transitions))}
		response, _ := s.fetchResponse(ctx, responseKey{from: peer}, request, transitionTimeout).(*TransitionResponse)
		if response == nil || len(response.Transitions) == 0 {
			break
		}
		for _, transition := range response.Transitions {
			if err = chain.addTransition(transition); err != nil {
				s.reportFalseResponse(peer, err)
				break
			}
		}
	}
	if latest := chain.network.GetCurrentEpoch(); latest.Number > s.Network.GetPeerEpoch().Number {
		s.Network.SetPeerEpoch(latest.Configuration)
	}
	return len(chain.transitions) > previousCount
}

// tally is what the signers of the latest verified epoch offer.
type tally struct {
	// snapshot is the highest that more than a third of them attest, if attesters is not empty.
	snapshot  Descriptor
	attesters []protocol.MemberIndex
	// Of validCount offers, prunedCount lack the history after the node's head.
	validCount, prunedCount int
	threshold               int // The lowest count that includes an honest signer.
}

// countOffers ignores offers of an epoch that is not verified, whose signers may be others.
func (c *epochChain) countOffers(offers map[protocol.MemberIndex]*Offer, headHeight uint64) tally {
	epoch := c.network.GetCurrentEpoch()
	result := tally{threshold: len(epoch.Signers)/3 + 1}
	attesters := map[Descriptor][]protocol.MemberIndex{}
	for signer, offer := range offers {
		checks := protocol.SignatureChecks{Network: c.network}
		checks.Add(epoch.GetMemberKeys(signer).Consensus, protocol.DomainSnapshot, offer.appendContent(nil), offer.Signature)
		if offer.Epoch > epoch.Number || !epoch.IsSigner(signer) || checks.Verify() != nil {
			continue
		}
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
