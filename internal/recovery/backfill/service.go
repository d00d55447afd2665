// Package backfill recovers a member's entries from the ranges that a snapshot skipped, and serves
// such ranges to other members. docs/storage.md has an overview.
package backfill

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Limits of serving. A request beyond a queue limit is dropped and counted.
const (
	maxPageSizeBytes     = 2 << 20
	maxPeerRequestCount  = 2
	servedBytesPerSecond = 16 << 20 // For all peers together.
	// After a request, the server pauses for pauseRatio times its duration, up to maxPauseDuration.
	pauseRatio       = 4
	maxPauseDuration = time.Second
)

// Config connects a Service to a node. Registerer is optional.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	State   *statestore.Store
	// Archive serves the entries that State has pruned or holds without their envelopes. Nil selects an empty one.
	Archive *archive.Store
	// ListArchivingPeers, unless nil, returns the peers that claim the entry at position with its envelope.
	ListArchivingPeers func(position uint64) []protocol.MemberIndex
	// ResolveEnvelope, unless nil, is that of archive.Service.
	ResolveEnvelope func(context.Context, ledger.Entry) (_ ledger.Entry, isResolved bool)
	// Peers, unless nil, spares the recovery of the member's entries the timeouts of disconnected peers.
	Peers protocol.PeerView
	// IsStateUnconfirmed, unless nil, is that of snapshot.Service.
	IsStateUnconfirmed func() bool
	Send               func(protocol.Envelope)
	Registerer         prometheus.Registerer
	Logger             *slog.Logger
}

type peerRequest struct {
	from protocol.MemberIndex
	*Request
}

type peerResponse struct {
	from protocol.MemberIndex
	*Response
}

// Service is a node's backfill.
type Service struct {
	Config
	requests *fairqueue.Queue[peerRequest]

	verifiedEntries, falseResponses, incompletePages, droppedRequests, servedBytes prometheus.Counter

	// Only Run uses these. A round is one search for holders with its downloads.
	isRoundDisputed     bool
	hasLackedEnvelope   bool
	disputedRoundCount  int // Of the latest rounds that a dispute has left without progress.
	roundCount          int // Of the rounds that had a certificate.
	lastStagingRound    int // The last that staged a new entry, or 0.
	isAskedForUncounted map[protocol.MemberIndex]bool
	// resolvedOperations has the results of ResolveEnvelope since the last added page, which can take several rounds.
	resolvedOperations map[entryKey]*protocol.Operation

	// GetStatus reads these.
	missingOwnCount  atomic.Int64
	failedRoundCount atomic.Int64 // Of the latest rounds without progress.

	// auditPathSemaphore has capacity 1, so that with Run the node stays within the maxPeerRequestCount of its peers.
	auditPathSemaphore chan struct{}

	mutex sync.Mutex
	// openRequests has the own requests in progress, by ID.
	openRequests map[uint64]openRequest
}

// openRequest has the members whose response a request lacks, and the channel for those responses.
type openRequest struct {
	isAwaited map[protocol.MemberIndex]bool
	responses chan peerResponse
}

// NewService returns a service, which needs calls of Run and RunServer.
func NewService(config Config) *Service {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "lindqvist_backfill_" + name, Help: help})
	}
	if config.Archive == nil {
		config.Archive = archive.OpenStore(archive.StoreConfig{FS: vfs.NewMem(), Directory: "/", FilteredRangesPath: "/filtered", Network: config.Network, State: config.State, Logger: config.Logger})
	}
	return &Service{
		Config: config, requests: fairqueue.New[peerRequest](maxPeerRequestCount),
		openRequests: map[uint64]openRequest{}, auditPathSemaphore: make(chan struct{}, 1), isAskedForUncounted: map[protocol.MemberIndex]bool{},
		resolvedOperations: map[entryKey]*protocol.Operation{},
		verifiedEntries:    newCounter("entries_total", "Ledger entries that were verified and searched for the member's own."),
		falseResponses:     newCounter("false_responses_total", "Pages that failed verification, or whose times the other holders did not confirm."),
		incompletePages:    newCounter("incomplete_pages_total", "Pages that lacked the envelope of one of the member's memos."),
		droppedRequests:    newCounter("dropped_requests_total", "Peers' requests beyond the serving queue's limits."),
		servedBytes:        newCounter("served_bytes_total", "Backfill data sent to peers."),
	}
}

// HandleFrame processes a frame of one of the message types without blocking. An error is the sender's fault.
func (s *Service) HandleFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	switch messageType {
	case TypeResponse:
		return s.handleResponse(from, payload, readResponse)
	case TypeMemberResponse:
		return s.handleResponse(from, payload, readMemberResponse)
	}
	request, err := codec.Decode(payload, func(reader *codec.Reader) *Request { return readRequest(reader, messageType) })
	if err != nil {
		return err
	}
	if !s.requests.AddRequest(from, peerRequest{from, request}) {
		s.droppedRequests.Inc()
	}
	return nil
}

// handleResponse decodes only the first response of an asked member to a request in progress.
func (s *Service) handleResponse(from protocol.MemberIndex, payload []byte, read func(*codec.Reader) *Response) error {
	requestID := codec.NewReader(payload).ReadUint("request ID")
	s.mutex.Lock()
	request := s.openRequests[requestID]
	isAwaited := request.isAwaited[from]
	delete(request.isAwaited, from)
	s.mutex.Unlock()
	if !isAwaited {
		return nil
	}
	response, err := codec.Decode(payload, read)
	if err == nil {
		request.responses <- peerResponse{from, response}
	}
	return err
}

// fetchResponses sends request to members, and yields their responses until all have arrived or timeout has passed.
func (s *Service) fetchResponses(ctx context.Context, members []protocol.MemberIndex, request Request, timeout time.Duration) iter.Seq[peerResponse] {
	return func(yield func(peerResponse) bool) {
		responses, isAwaited := make(chan peerResponse, len(members)), map[protocol.MemberIndex]bool{}
		for _, member := range members {
			isAwaited[member] = true
		}
		request.ID = rand.Uint64()
		s.mutex.Lock()
		s.openRequests[request.ID] = openRequest{isAwaited, responses}
		s.mutex.Unlock()
		defer func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.openRequests, request.ID)
		}()
		s.Send(protocol.Envelope{Recipients: members, Message: &request})
		expired := time.After(timeout)
		for range members {
			select {
			case response := <-responses:
				if !yield(response) {
					return
				}
			case <-expired:
				return
			case <-ctx.Done():
				return
			}
		}
	}
}

// fetchResponse returns the response of source, or nil after pageTimeout.
func (s *Service) fetchResponse(ctx context.Context, source protocol.MemberIndex, request Request) *Response {
	for response := range s.fetchResponses(ctx, []protocol.MemberIndex{source}, request, pageTimeout) {
		return response.Response
	}
	return nil
}

func (s *Service) listPeers() []protocol.MemberIndex {
	return slices.DeleteFunc(slices.Clone(s.Network.GetPeerEpoch().Peers), func(peer protocol.MemberIndex) bool { return peer == s.Self })
}

// RunServer responds to requests until ctx ends, or until it finds damage to the node's own storage.
func (s *Service) RunServer(ctx context.Context) error {
	return s.requests.ServeRequests(ctx, func(request peerRequest) error {
		startTime := time.Now()
		member := s.Network.GetPeerEpoch().GetOwner(request.from)
		response, err := &Response{ID: request.ID}, error(nil)
		if s.isPermitted(request) {
			response, err = s.buildResponse(request.Request, member)
		}
		if errors.Is(err, statestore.ErrCorrupt) || errors.Is(err, syscall.EIO) {
			return err
		} else if err != nil { // A lack of descriptors, for example. The peer asks another source.
			s.Logger.Error("a peer's backfill request is refused, because stored history cannot be read", "error", err)
			response = &Response{ID: request.ID}
		}
		filterEntries(response.Page.Entries, member)
		sizeBytes := len(response.AppendTo(nil))
		s.Send(protocol.NewEnvelope(request.from, response))
		s.servedBytes.Add(float64(sizeBytes))
		transmissionDuration := time.Duration(sizeBytes) * time.Second / servedBytesPerSecond
		time.Sleep(min(max(pauseRatio*time.Since(startTime), transmissionDuration), maxPauseDuration))
		return nil
	})
}

// isPermitted reports whether request is from a member, or asks only for the ledger before its sender's removal.
func (s *Service) isPermitted(request peerRequest) bool {
	removal, isRemoved := s.State.FindRemoval(request.from)
	hasLaterProofs := request.messageType == TypeMemberRequest && request.LedgerSize == 0
	return !isRemoved || (max(request.EndPosition, request.LedgerSize) <= removal.Certificate.Checkpoint.LedgerSize && !hasLaterProofs)
}

func (s *Service) buildResponse(request *Request, member protocol.MemberIndex) (_ *Response, err error) {
	response := &Response{ID: request.ID}
	switch {
	case request.messageType == TypeMemberRequest && request.LedgerSize == 0:
		response, err = s.buildStoredProofResponse(request, member)
	case request.messageType == TypeMemberRequest:
		response, err = s.buildMemberResponse(request, member)
	case request.messageType == TypeCertificateRequest:
		response.Certificates, err = s.State.ReadBoundingFinalizations(request.FirstPosition, request.EndPosition, maxCertificateCount)
	case request.LedgerSize == 0:
		response.SlotHash, err = s.Archive.ReadSlotHash(request.FirstPosition, request.EndPosition)
	default:
		response.Page, err = s.Archive.ReadProvenPage(request.FirstPosition, request.EndPosition, request.LedgerSize, maxPageSizeBytes)
		if isMissing(err) && request.EndPosition == request.FirstPosition+1 {
			response.Page, err = s.State.ReadOwnProvenPage(request.FirstPosition, request.LedgerSize)
		}
	}
	if isMissing(err) {
		return &Response{ID: request.ID}, nil
	}
	return response, err
}

func isMissing(err error) bool {
	return statestore.IsPruned(err) || errors.Is(err, statestore.ErrOutOfRange)
}
