package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	transitionTimeout = 5 * time.Second
	// transitionFanOutFactor multiplies the number of peers asked after a round without progress, so
	// that silent ones cost a logarithmic number of timeouts.
	transitionFanOutFactor      = 8
	confirmationWarningInterval = time.Minute
)

// epochChain is the epochs that certificates prove, which may be more than the node has executed.
type epochChain struct {
	network     *protocol.Network
	transitions []statestore.Transition
}

// addTransition appends the end of the last epoch, if its signers certified it and it agrees with trusted.
func (c *epochChain) addTransition(transition statestore.Transition, trusted *protocol.ProvenEpochs) error {
	return c.addEncodedTransition(encodeTransition(transition), trusted)
}

// VerifyTransitions returns the epoch to which transitions lead from genesis, if its signers certified each and it agrees with trusted.
func VerifyTransitions(genesis *protocol.Genesis, transitions []statestore.Transition, trusted *protocol.ProvenEpochs) (*protocol.Epoch, error) {
	chain := epochChain{network: protocol.NewNetwork(genesis)}
	for _, transition := range transitions {
		if err := chain.addTransition(transition, trusted); err != nil {
			return nil, err
		}
	}
	return chain.network.GetCurrentEpoch(), nil
}

// checkEndsEpoch verifies no signature.
func (t encodedTransition) checkEndsEpoch(number uint32) error {
	certificate := t.certificate
	if certificate.Kind != protocol.VoteFinalize || certificate.View.Epoch != number || certificate.Checkpoint.NextConfiguration != sha256.Sum256(t.configuration) {
		return fmt.Errorf("the %s certificate of view %s does not end epoch %d with the given configuration", certificate.Kind, certificate.View, number)
	}
	return nil
}

// addEncodedTransition is addTransition for a peer's bytes.
func (c *epochChain) addEncodedTransition(transition encodedTransition, trusted *protocol.ProvenEpochs) error {
	certificate, number := transition.certificate, c.network.GetCurrentEpoch().Number
	if err := transition.checkEndsEpoch(number); err != nil {
		return err
	}
	if err := trusted.CheckFinalization(certificate.Statement); err != nil {
		return err
	}
	if err := c.network.Verify(certificate); err != nil {
		return err
	}
	next := &protocol.Configuration{}
	if err := protocol.DecodeJSON(transition.configuration, next); err != nil {
		return fmt.Errorf("the configuration after epoch %d: %w", number, err)
	}
	if next.Number != number+1 || next.ComputeHash() != certificate.Checkpoint.NextConfiguration {
		return fmt.Errorf("the configuration after epoch %d is not canonical, or has the epoch %d", number, next.Number)
	}
	next.Members = next.Members.ShareEqualMembers(c.network.GetCurrentEpoch().Members)
	c.addTrustedTransition(statestore.Transition{Certificate: certificate, Configuration: next})
	return nil
}

func (c *epochChain) addTrustedTransition(transition statestore.Transition) {
	c.network.AddEpoch(transition.Configuration)
	c.transitions = append(c.transitions, transition)
}

func (c *epochChain) addStoredTransitions(state *statestore.Store, network *protocol.Network) {
	for stored := state.GetTransitions(); len(c.transitions) < len(stored); {
		transition := stored[len(c.transitions)]
		epoch, _ := network.GetEpoch(transition.Configuration.Number) // The store has added it.
		c.network.ShareEpoch(epoch)
		c.transitions = append(c.transitions, transition)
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

// confirmSnapshot returns attested with a snapshot above minHeight that the node may install, given the result of
// collectLatestOffers. A third of an ended epoch's keys could attest any snapshot, so a quorum of the other signers must
// know of no later epoch, and no other connected peer may prove one. If this node's vote would complete the quorum, one
// fewer suffices, together with a recent epochs file or a quorum's attestations of the snapshot. With both of those, any number does,
// because the ledger may have lost its quorum for good.
func (s *Service) confirmSnapshot(ctx context.Context, signerOffers map[protocol.MemberIndex]*Offer, attested tally, minHeight uint64) (_ tally, isConfirmed bool) {
	epoch, confirmationCount, otherSignerCount := s.epochs.network.GetCurrentEpoch(), 0, 0
	for _, signer := range epoch.Signers {
		if signer == s.Self {
			continue
		}
		otherSignerCount++
		if offer := signerOffers[signer]; offer != nil && offer.Epoch <= epoch.Number {
			confirmationCount++
		}
	}
	s.followEpochs(ctx, s.requestOffers(ctx, s.listLiveNonSigners(epoch)))
	requiredCount := min(epoch.Quorum, otherSignerCount)
	isConfirmed = confirmationCount >= requiredCount
	completesQuorum := confirmationCount == epoch.Quorum-1 && epoch.IsSigner(s.Self) && s.CanVoteIn != nil && s.CanVoteIn(epoch)
	hasRecentFile := time.Since(s.EpochsFileTime).Abs() < maxEpochsFileAge
	if isConfirmed = isConfirmed || (completesQuorum && hasRecentFile); !isConfirmed && (completesQuorum || hasRecentFile) {
		attested, isConfirmed = s.selectQuorumSnapshot(ctx, attested, minHeight)
	}
	if !isConfirmed && time.Since(s.join.warnedAt) >= confirmationWarningInterval {
		s.join.warnedAt = time.Now()
		s.Logger.Warn("a snapshot is needed, but too few other signers confirm that its epoch is the latest; a newly exported epochs_file, with its time as epochs_file_time, replaces them",
			"epoch", epoch.Number, "confirmation_count", confirmationCount, "required_count", requiredCount)
	}
	return attested, isConfirmed && s.conflicts.err == nil && epoch.Number >= s.Network.GetPeerEpoch().Number
}

// followEpochs fetches later epochs until each of offers has proven its claim or failed to. It reports
// whether it verified any.
func (s *Service) followEpochs(ctx context.Context, offers map[protocol.MemberIndex]*Offer) bool {
	chain := &s.epochs
	chain.addStoredTransitions(s.State, s.Network)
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
	if s.compareEpochs(ctx, offers); s.conflicts.err != nil {
		return false
	}
	if len(chain.transitions) > int(s.Network.GetPeerEpoch().Number) {
		s.Network.SetProvenEpochs(chain.getProvenEpochs())
	}
	return len(chain.transitions) > initialCount
}

// fetchTransitions asks peers concurrently, and returns what each claims from the end of epoch firstNumber on.
func (s *Service) fetchTransitions(ctx context.Context, peers []protocol.MemberIndex, firstNumber int) [][]encodedTransition {
	transitions := make([][]encodedTransition, len(peers))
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
func (s *Service) addTransitions(transitions []encodedTransition, firstNumber int) error {
	for _, transition := range transitions[min(len(transitions), len(s.epochs.transitions)-firstNumber):] {
		if err := s.epochs.addEncodedTransition(transition, s.Network.GetProvenEpochs()); err != nil {
			return err
		}
	}
	return nil
}
