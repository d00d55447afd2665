package node

import (
	"context"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// requestQueue holds at most requestQueueLength requests, and serves their senders in turn. A full queue drops from the
// sender with the most requests, so a flood neither displaces nor delays those of other peers. It has one consumer.
type requestQueue struct {
	isNotEmpty chan struct{}

	mutex        sync.Mutex
	senders      []protocol.MemberIndex // The keys of requests, in the order of their turns.
	requests     map[protocol.MemberIndex][]protocol.Message
	requestCount int
}

func newRequestQueue() *requestQueue {
	return &requestQueue{isNotEmpty: make(chan struct{}, 1), requests: map[protocol.MemberIndex][]protocol.Message{}}
}

// addRequest reports whether it has dropped a request, which can be another sender's.
func (q *requestQueue) addRequest(request peerRequest) (hasDropped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ownCount := len(q.requests[request.from])
	if hasDropped = q.requestCount == requestQueueLength; hasDropped {
		if (ownCount+1)*len(q.senders) >= requestQueueLength { // It would have its even share or more.
			return true
		}
		longest := slices.MaxFunc(q.senders, func(a, b protocol.MemberIndex) int { return len(q.requests[a]) - len(q.requests[b]) })
		q.requests[longest] = slices.Delete(q.requests[longest], len(q.requests[longest])-1, len(q.requests[longest]))
		q.requestCount--
	}
	if ownCount == 0 {
		q.senders = append(q.senders, request.from)
	}
	q.requests[request.from] = append(q.requests[request.from], request.message)
	q.requestCount++
	select {
	case q.isNotEmpty <- struct{}{}:
	default:
	}
	return hasDropped
}

// waitForRequest returns false once ctx has ended.
func (q *requestQueue) waitForRequest(ctx context.Context) (_ peerRequest, isFound bool) {
	for ctx.Err() == nil {
		if request, isFound := q.takeRequest(); isFound {
			return request, true
		}
		select {
		case <-ctx.Done():
		case <-q.isNotEmpty:
		}
	}
	return peerRequest{}, false
}

func (q *requestQueue) takeRequest() (_ peerRequest, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.senders) == 0 {
		return peerRequest{}, false
	}
	sender := q.senders[0]
	messages := q.requests[sender]
	q.senders, q.requests[sender] = q.senders[1:], messages[1:]
	q.requestCount--
	if len(messages) == 1 {
		delete(q.requests, sender)
	} else {
		q.senders = append(q.senders, sender)
	}
	return peerRequest{sender, messages[0]}, true
}
