package outbox

import (
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxQueuedForwardCount bounds a ForwardQueue. An honest sender repeats a batch that was dropped.
	maxQueuedForwardCount = 64
	// maxForwardedOperationCount bounds the look-ups of one commit, for which submissions and later commits wait.
	maxForwardedOperationCount = protocol.MaxBatchOperationCount
)

// ForwardQueue holds the batches that passed IsForwarded until a commit. Their senders share it equally, because
// any peer can replay genuine batches. The zero value is empty. It is safe for concurrent use.
type ForwardQueue struct {
	mutex sync.Mutex
	// senders are those with batches, in the order of their next turn.
	senders    []*forwardSender
	batchCount int
}

type forwardSender struct {
	node    protocol.MemberIndex
	batches []*protocol.Batch // Oldest first.
}

// AddBatch reports whether the queue was full. The sender with the most batches then loses its newest.
func (q *ForwardQueue) AddBatch(from protocol.MemberIndex, batch *protocol.Batch) (hasDropped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.senders, func(sender *forwardSender) bool { return sender.node == from })
	if index < 0 {
		index, q.senders = len(q.senders), append(q.senders, &forwardSender{node: from})
	}
	sender := q.senders[index]
	if slices.ContainsFunc(sender.batches, func(queued *protocol.Batch) bool { return queued.Digest == batch.Digest }) {
		return false
	}
	sender.batches = append(sender.batches, batch)
	// A sender's first batch always enters, so that many faulty peers cannot keep it out.
	largest := slices.MaxFunc(q.senders, func(a, b *forwardSender) int { return len(a.batches) - len(b.batches) })
	if count := len(largest.batches); q.batchCount >= maxQueuedForwardCount && count > 1 {
		largest.batches = slices.Delete(largest.batches, count-1, count)
		return true
	}
	q.batchCount++
	return false
}

// TakeBatches removes the batches for one commit, one of each sender in turn.
func (q *ForwardQueue) TakeBatches() (batches []*protocol.Batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for operationCount := 0; len(q.senders) > 0; q.batchCount-- {
		sender := q.senders[0]
		if operationCount += len(sender.batches[0].Operations); operationCount > maxForwardedOperationCount && len(batches) > 0 {
			break
		}
		batches = append(batches, sender.batches[0])
		sender.batches, q.senders = slices.Delete(sender.batches, 0, 1), slices.Delete(q.senders, 0, 1)
		if len(sender.batches) > 0 {
			q.senders = append(q.senders, sender)
		}
	}
	return batches
}
