package snapshot

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	transitionTimeout = 5 * time.Second
	// transitionFanOutFactor multiplies the number of peers asked after a round without progress, so
	// that silent ones cost a logarithmic number of timeouts.
	transitionFanOutFactor = 8
)

// epochChain is the epochs that certificates prove, which may be more than the node has executed.
type epochChain struct {
	network     *protocol.Network
	transitions []statestore.Transition
}

// addTransition appends the end of the last epoch, if its signers certified it and it agrees with trusted.
func (c *epochChain) addTransition(transition statestore.Transition, trusted *protocol.ProvenEpochs) error {
	certificate, next, number := transition.Certificate, transition.Configuration, c.network.GetCurrentEpoch().Number
	if certificate.Kind != protocol.VoteFinalize || certificate.View.Epoch != number || next.Number != number+1 || certificate.Checkpoint.NextConfiguration != next.ComputeHash() {
		return fmt.Errorf("the %s certificate of view %s does not end epoch %d with the given configuration", certificate.Kind, certificate.View, number)
	}
	if err := trusted.CheckFinalization(certificate.Statement); err != nil {
		return err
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

func (c *epochChain) addStoredTransitions(state *statestore.Store) {
	for stored := state.GetTransitions(); len(c.transitions) < len(stored); {
		c.addTrustedTransition(stored[len(c.transitions)])
	}
}

func (c *epochChain) getProvenEpochs() *protocol.ProvenEpochs {
	proven := &protocol.ProvenEpochs{Last: c.network.GetCurrentEpoch()}
	for _, transition := range c.transitions {
		proven.Ends = append(proven.Ends, transition.Certificate.Checkpoint)
	}
	return proven
}

// collectLatestOffers returns the offers of the signers of an epoch whose end none of them proves.
func (s *Service) collectLatestOffers(ctx context.Context) map[protocol.MemberIndex]*Offer {
	for {
		offers := s.collectOffers(ctx, math.MaxInt)
		hasAdvanced := s.followEpochs(ctx, offers)
		if !hasAdvanced {
			return offers
		}
	}
}

// confirmLatestEpoch reports whether the last verified epoch is the ledger's current one, given the result
// of collectLatestOffers. A third of an ended epoch's keys could attest any snapshot, so a quorum of the
// other signers must know of no later epoch, and no other connected peer may prove one.
func (s *Service) confirmLatestEpoch(ctx context.Context, signerOffers map[protocol.MemberIndex]*Offer) bool {
	epoch, confirmationCount, otherSignerCount := s.epochs.network.GetCurrentEpoch(), 0, 0
	var otherPeers []protocol.MemberIndex
	for _, peer := range epoch.Peers {
		_, isLive := s.Peers.GetRoundTripTime(peer)
		offer := signerOffers[peer]
		switch {
		case peer == s.Self: // It may have lost its disk.
		case epoch.IsSigner(peer):
			otherSignerCount++
			if offer != nil && offer.Epoch <= epoch.Number {
				confirmationCount++
			}
		case isLive:
			otherPeers = append(otherPeers, peer)
		}
	}
	s.followEpochs(ctx, s.requestOffers(ctx, otherPeers))
	return confirmationCount >= min(epoch.Quorum, otherSignerCount) && epoch.Number >= s.Network.GetPeerEpoch().Number
}

// followEpochs fetches later epochs until each of offers has proven its claim or failed to. It reports
// whether it verified any.
func (s *Service) followEpochs(ctx context.Context, offers map[protocol.MemberIndex]*Offer) bool {
	chain := &s.epochs
	chain.addStoredTransitions(s.State)
	initialCount, claims := len(chain.transitions), maps.Clone(offers)
	for fanOut := 1; ctx.Err() == nil; {
		knownCount := len(chain.transitions)
		maps.DeleteFunc(claims, func(_ protocol.MemberIndex, offer *Offer) bool { return int(offer.Epoch) <= knownCount })
		if len(claims) == 0 {
			break
		}
		peers := slices.Collect(maps.Keys(claims))
		rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
		for index, transitions := range s.fetchTransitions(ctx, peers[:min(fanOut, len(peers))], knownCount) {
			err := s.addTransitions(transitions, knownCount)
			if err != nil {
				s.reportFalseResponse(peers[index], err)
			}
			if err != nil || len(transitions) == 0 {
				delete(claims, peers[index])
			}
		}
		fanOut *= transitionFanOutFactor
		if len(chain.transitions) > knownCount {
			fanOut = 1
		}
	}
	if len(chain.transitions) > int(s.Network.GetPeerEpoch().Number) {
		s.Network.SetProvenEpochs(chain.getProvenEpochs())
	}
	return len(chain.transitions) > initialCount
}

// fetchTransitions asks peers concurrently, and returns what each claims from the end of epoch firstNumber on.
func (s *Service) fetchTransitions(ctx context.Context, peers []protocol.MemberIndex, firstNumber int) [][]statestore.Transition {
	transitions := make([][]statestore.Transition, len(peers))
	var requests sync.WaitGroup
	for index, peer := range peers {
		requests.Go(func() {
			response, _ := s.fetchResponse(ctx, responseKey{from: peer}, &TransitionRequest{Epoch: uint32(firstNumber)}, transitionTimeout).(*TransitionResponse)
			if response != nil {
				transitions[index] = response.Transitions
			}
		})
	}
	requests.Wait()
	return transitions
}

// addTransitions verifies those of transitions, which start at the end of epoch firstNumber, that are new.
func (s *Service) addTransitions(transitions []statestore.Transition, firstNumber int) error {
	for _, transition := range transitions[min(len(transitions), len(s.epochs.transitions)-firstNumber):] {
		if err := s.epochs.addTransition(transition, s.Network.GetProvenEpochs()); err != nil {
			return err
		}
	}
	return nil
}
