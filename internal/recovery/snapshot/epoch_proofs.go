package snapshot

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node that the signers refuse can send them the ends of the epochs that lead to its key. Run verifies those as a peer's.

// BuildEpochProof returns the next stored transitions for a node that has verified provenCount, or nil.
func (s *Service) BuildEpochProof(provenCount uint32) protocol.Message {
	transitions := s.State.GetTransitions()
	if uint64(provenCount) >= uint64(len(transitions)) {
		return nil
	}
	proof, _ := buildTransitionResponse(transitions, &TransitionRequest{Epoch: provenCount})
	return proof
}

// GetVerifiedEpochCount returns the number of transitions after which a proof must start.
func (s *Service) GetVerifiedEpochCount() uint32 {
	return max(uint32(len(s.State.GetTransitions())), s.verifiedEpochCount.Load())
}

// HandleEpochProof takes a result of BuildEpochProof from an unauthenticated sender. It drops one while another waits,
// so it first verifies that the proof adds an epoch.
func (s *Service) HandleEpochProof(messageType protocol.MessageType, payload []byte) error {
	message, err := DecodeMessage(messageType, payload)
	if err != nil {
		return err
	}
	proof, isProof := message.(*TransitionResponse)
	if !isProof || len(proof.Transitions) == 0 {
		return fmt.Errorf("a message of type %d has no transition, expected a proof of epochs", messageType)
	}
	first, number, network := proof.Transitions[0], s.GetVerifiedEpochCount(), s.Network
	if number > network.GetCurrentEpoch().Number {
		network = s.epochs.network
	}
	if err := first.checkEndsEpoch(number); err != nil {
		return err
	} else if err := network.Verify(first.certificate); err != nil {
		return err
	}
	select {
	case s.epochProofs <- proof.Transitions:
	default:
		s.metrics.droppedRequests.Inc()
	}
	return nil
}

// addEpochProof verifies transitions, and makes the node connect to the peers of their last epoch.
func (s *Service) addEpochProof(transitions []encodedTransition) {
	chain := &s.epochs
	chain.addStoredTransitions(s.State, s.Network)
	if firstNumber := int(transitions[0].certificate.View.Epoch); firstNumber <= len(chain.transitions) {
		if err := s.addTransitions(transitions, firstNumber); err != nil {
			s.metrics.falseResponses.Inc()
		}
	}
	if s.verifiedEpochCount.Store(uint32(len(chain.transitions))); len(chain.transitions) > int(s.Network.GetPeerEpoch().Number) {
		s.Logger.Info("a node that this one had refused has proven a later epoch", "epoch", len(chain.transitions))
		s.Network.SetProvenEpochs(chain.getProvenEpochs())
	}
}
