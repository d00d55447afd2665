// Package fairqueue orders the peers' requests to one server, so that the cost of one peer's requests delays mainly that peer.
package fairqueue

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// usageHalfLife is how fast the server forgets the time that it has spent on a peer.
const usageHalfLife = time.Minute

type peerState[T any] struct {
	requests []T
	// usedSeconds is the server's time for this peer, as of chargedAt.
	usedSeconds float64
	chargedAt   time.Time
}

func (p *peerState[T]) getUsage(now time.Time) float64 {
	return p.usedSeconds * math.Exp2(-now.Sub(p.chargedAt).Seconds()/usageHalfLife.Seconds())
}

// Queue holds a limited number of requests of each peer. It is safe for concurrent use.
type Queue[T any] struct {
	maxPeerRequestCount int
	isReady             chan struct{}

	mutex sync.Mutex
	peers map[protocol.MemberIndex]*peerState[T]
}

// New returns a queue in which each peer may have maxPeerRequestCount waiting requests.
func New[T any](maxPeerRequestCount int) *Queue[T] {
	return &Queue[T]{maxPeerRequestCount: maxPeerRequestCount, isReady: make(chan struct{}, 1), peers: map[protocol.MemberIndex]*peerState[T]{}}
}

// AddRequest reports whether peer had room for request. It never blocks.
func (q *Queue[T]) AddRequest(peer protocol.MemberIndex, request T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.peers[peer] == nil {
		q.peers[peer] = &peerState[T]{}
	}
	state := q.peers[peer]
	if len(state.requests) == q.maxPeerRequestCount {
		return false
	}
	state.requests = append(state.requests, request)
	select {
	case q.isReady <- struct{}{}:
	default:
	}
	return true
}

// ServeRequests calls serve for one request at a time, that of the peer which has lately used the least of its time. It returns
// nil when ctx ends, or the first error of serve.
func (q *Queue[T]) ServeRequests(ctx context.Context, serve func(T) error) error {
	for ctx.Err() == nil {
		state, request := q.takeRequest()
		if state == nil {
			select {
			case <-q.isReady:
			case <-ctx.Done():
			}
			continue
		}
		startTime := time.Now()
		if err := serve(request); err != nil {
			return err
		}
		q.mutex.Lock()
		now := time.Now()
		state.usedSeconds, state.chargedAt = state.getUsage(now)+max(now.Sub(startTime), time.Microsecond).Seconds(), now
		q.mutex.Unlock()
	}
	return nil
}

// takeRequest returns nil if no request waits.
func (q *Queue[T]) takeRequest() (selected *peerState[T], request T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for _, state := range q.peers {
		if len(state.requests) > 0 && (selected == nil || state.getUsage(now) < selected.getUsage(now)) {
			selected = state
		}
	}
	if selected != nil {
		request, selected.requests = selected.requests[0], selected.requests[1:]
	}
	return selected, request
}
