package snapshot

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Limits of serving. A request beyond a queue limit is dropped and counted.
const (
	servedBytesPerSecond = 16 << 20 // For all peers together.
	minResponseCostBytes = 64 << 10
	maxPeerRequestCount  = 4
	// offerLifetime is how long one signed offer serves every request.
	offerLifetime = 200 * time.Millisecond
)

type peerRequest struct {
	from    protocol.MemberIndex
	message protocol.Message
}

// responseKey identifies an awaited response. hash is zero for transitions.
type responseKey struct {
	from protocol.MemberIndex
	hash protocol.Hash
}

// exchange is the state that the connections' goroutines share with the service.
type exchange struct {
	requests *fairqueue.Queue[peerRequest]

	mutex   sync.Mutex
	waiters map[responseKey]chan protocol.Message
	// offers has an element for each peer that was asked, which is nil until it responds.
	offers      map[protocol.MemberIndex]*Offer
	ownOffer    *Offer
	ownSignedAt time.Time

	offeredEpochs map[protocol.MemberIndex]offeredEpoch
}

// HandleFrame processes a frame of this package's range without blocking. An error is the sender's fault.
func (s *Service) HandleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	message, err := DecodeMessage(messageType, payload)
	if err != nil {
		return err
	}
	if _, isRemoved := s.State.FindRemoval(from); messageType == typeOfferRequest && !isRemoved {
		s.Send(protocol.NewEnvelope(from, s.getOwnOffer()))
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch message := message.(type) {
	case *Offer:
		s.offeredEpochs[from] = offeredEpoch{message.Epoch, time.Now()}
		if _, isAsked := s.offers[from]; isAsked {
			s.offers[from] = message
		}
	case *ChunkResponse:
		s.deliverResponseLocked(responseKey{from, message.Hash}, message)
	case *TransitionResponse:
		s.deliverResponseLocked(responseKey{from: from}, message)
	default:
		if !s.requests.AddRequest(from, peerRequest{from, message}) {
			s.metrics.droppedRequests.Inc()
		}
	}
	return nil
}

func (s *Service) deliverResponseLocked(key responseKey, response protocol.Message) {
	if waiter := s.waiters[key]; waiter != nil {
		delete(s.waiters, key)
		waiter <- response
	}
}

// fetchResponse sends request, and returns its response or nil.
func (s *Service) fetchResponse(ctx context.Context, key responseKey, request protocol.Message, timeout time.Duration) protocol.Message {
	waiter := make(chan protocol.Message, 1)
	s.mutex.Lock()
	s.waiters[key] = waiter
	s.mutex.Unlock()
	s.Send(protocol.NewEnvelope(key.from, request))
	select {
	case response := <-waiter:
		return response
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.waiters, key)
	return nil
}

func (s *Service) getOwnOffer() *Offer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.ownSignedAt) >= offerLifetime {
		epoch := s.Network.GetCurrentEpoch()
		s.ownOffer, s.ownSignedAt = &Offer{Epoch: epoch.Number, BaseHeight: s.State.GetCoverage().BaseHeight, Snapshots: s.GetSnapshots()}, time.Now()
		s.ownOffer.Sign(s.Network.GenesisHash, protocol.SelectSigner(s.Signer, epoch.GetMemberKeys(s.Self).Consensus))
	}
	return s.ownOffer
}

// RunServer responds to requests for chunks and transitions until ctx ends.
func (s *Service) RunServer(ctx context.Context) error {
	limiter := rate.NewLimiter(servedBytesPerSecond, 2*targetChunkSizeBytes)
	return s.requests.ServeRequests(ctx, func(request peerRequest) error {
		response, sizeBytes := s.buildResponse(request)
		s.Send(protocol.NewEnvelope(request.from, response))
		s.metrics.servedBytes.Add(float64(sizeBytes))
		sleepFor(ctx, limiter.ReserveN(time.Now(), min(max(sizeBytes, minResponseCostBytes), limiter.Burst())).Delay())
		return nil
	})
}

func (s *Service) buildResponse(request peerRequest) (_ protocol.Message, sizeBytes int) {
	if removal, isRemoved := s.State.FindRemoval(request.from); isRemoved {
		return s.buildRemovalResponse(request.message, removal)
	}
	if request, isChunk := request.message.(*ChunkRequest); isChunk {
		data, _ := s.Directory.readChunk(request.Hash) // Another peer has an absent or damaged chunk.
		if request.Hash == attestationsHash {
			data = s.Directory.readAttestations()
		}
		return &ChunkResponse{Hash: request.Hash, Data: data}, len(data)
	}
	return buildTransitionResponse(s.State.GetTransitions(), request.message.(*TransitionRequest))
}

func buildTransitionResponse(transitions []statestore.Transition, request *TransitionRequest) (_ protocol.Message, sizeBytes int) {
	transitions = transitions[min(len(transitions), int(request.Epoch)):]
	response := &TransitionResponse{}
	for _, transition := range transitions[:min(len(transitions), maxTransitionCount)] {
		response.Transitions = append(response.Transitions, encodeTransition(transition))
	}
	return response, len(response.AppendTo(nil))
}
