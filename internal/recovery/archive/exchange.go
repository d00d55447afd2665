package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
)

// Limits of serving. A request beyond a queue limit is dropped and counted.
const (
	// maxPeerRequestCount covers a download, an inventory and the maxRemoteReadCount of a peer.
	maxPeerRequestCount  = 2 + maxRemoteReadCount
	servedBytesPerSecond = 64 << 20 // For all peers together.
	// After a request, the server pauses for as long as it took, up to maxPauseDuration.
	maxPauseDuration = 200 * time.Millisecond
)

const responseTimeout = 10 * time.Second

type peerRequest struct {
	from protocol.MemberIndex
	*message
}

// responseKey identifies an awaited response.
type responseKey struct {
	from        protocol.MemberIndex
	messageType protocol.MessageType
	id          uint64
}

// exchange is the state that the connections' goroutines share with the service.
type exchange struct {
	requests *fairqueue.Queue[peerRequest]

	exchangeMutex sync.Mutex
	waiters       map[responseKey]chan body
}

// HandleFrame processes a frame of one of the MessageTypes without blocking. An error is the sender's fault.
func (s *Service) HandleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	decode := func() (*message, error) {
		return codec.Decode(payload, func(reader *codec.Reader) *message { return readMessage(messageType, reader) })
	}
	if isResponse := messageType%2 == 1; isResponse { // Only an awaited one is decoded.
		waiter := s.takeWaiter(responseKey{from, messageType, codec.NewReader(payload).ReadUint("request ID")})
		if waiter == nil {
			return nil
		}
		defer close(waiter)
		response, err := decode()
		if s.metrics.receivedBytes.Add(float64(len(payload))); err == nil {
			waiter <- response.body
		}
		return err
	}
	request, err := decode()
	if err != nil {
		return err
	}
	if !s.requests.AddRequest(from, peerRequest{from, request}) {
		s.metrics.droppedRequests.Inc()
	}
	return nil
}

func (e *exchange) takeWaiter(key responseKey) chan body {
	e.exchangeMutex.Lock()
	defer e.exchangeMutex.Unlock()
	waiter := e.waiters[key]
	delete(e.waiters, key)
	return waiter
}

// fetchResponse sends request to peer, and waits for the response up to the timeout.
func fetchResponse[T body](ctx context.Context, s *Service, peer protocol.MemberIndex, messageType protocol.MessageType, request body) (response T, isReceived bool) {
	key, waiter := responseKey{peer, messageType + 1, rand.Uint64()}, make(chan body, 1)
	s.exchangeMutex.Lock()
	s.waiters[key] = waiter
	s.exchangeMutex.Unlock()
	defer s.takeWaiter(key)
	s.Send(protocol.NewEnvelope(peer, &message{messageType: messageType, id: key.id, body: request}))
	select {
	case received := <-waiter:
		response, isReceived = received.(T)
	case <-time.After(s.responseTimeout):
	case <-ctx.Done():
	}
	return response, isReceived
}

// RunServer responds to requests until ctx ends.
func (s *Service) RunServer(ctx context.Context) error {
	limiter := rate.NewLimiter(servedBytesPerSecond, 2*basePageSizeBytes<<maxSizeShift)
	return s.requests.ServeRequests(ctx, func(request peerRequest) error {
		startTime := time.Now()
		response := encodedBody(s.buildResponse(request.body).appendTo(nil))
		s.Send(protocol.NewEnvelope(request.from, &message{messageType: request.messageType + 1, id: request.id, body: response}))
		s.metrics.servedBytes.Add(float64(len(response)))
		sleepFor(ctx, max(min(time.Since(startTime), maxPauseDuration), limiter.ReserveN(time.Now(), min(len(response), limiter.Burst())).Delay()))
		return nil
	})
}

type encodedBody []byte

func (e encodedBody) appendTo(buffer []byte) []byte { return append(buffer, e...) }

func (s *Service) buildResponse(request body) body {
	switch request := request.(type) {
	case pageRequest:
		response, err := s.buildPage(request)
		if request.First == request.End {
			response, err = s.buildOwnPage(request.First)
		}
		if err != nil && !isMissing(err) {
			s.reportReadError(err)
		}
		return response
	case descendantsRequest:
		return descendants(s.tree.listDescendants(request.level, request.index))
	}
	return s.getOwnInventory()
}

// getOwnInventory has no assignment hash while it is incomplete, as that of a silent peer.
func (s *Service) getOwnInventory() inventory {
	var assignmentHash protocol.Hash
	if s.isScanComplete() {
		assignmentHash = s.getAssignment().hash
	}
	held := s.GetWholeRanges()
	return inventory{assignmentHash, !s.KeepsOnlyShare, held[:min(len(held), maxInventoryRangeCount)]}
}

func (s *Service) buildPage(request pageRequest) (page, error) {
	const stepEntryCount = 256
	var entries []ledger.Entry
	var encoded []byte
	end := min(request.End, request.First+maxPageEntryCount)
	for sizeBytes, position := 0, request.First; position < end; {
		step, err := s.ReadEntries(position, min(end, position+stepEntryCount))
		if isMissing(err) && len(entries) > 0 {
			break
		} else if err != nil {
			return page{}, err
		}
		for _, entry := range step {
			if request.isCore && entry.Operation.IsDetachable() {
				entry.Operation = new(*entry.Operation) // The store shares the original.
				entry.Operation.DetachMemo()
			}
			if sizeBytes >= basePageSizeBytes<<request.sizeShift || (!request.isCore && entry.Operation.LacksEnvelope()) {
				end = position
				break
			}
			encoded = ledger.AppendEntry(encoded[:0], entry)
			entries, sizeBytes, position = append(entries, entry), sizeBytes+len(encoded), position+1
		}
	}
	if len(entries) == 0 {
		return page{}, nil
	}
	proven, err := s.proveEntries(slices.Clip(entries), request.ledgerSize)
	if err != nil {
		return page{}, err
	}
	return page{proven}, nil
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
