package api

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/client"
)

// memoryBudgetBytes bounds the bulk requests, batches and statement pages in progress. A request
// waits up to memoryBudgetTimeout for its share, and then gets 429.
const (
	memoryBudgetBytes   = 128 << 20
	memoryBudgetTimeout = 3 * time.Second
)

// memoryReservation is one request's share of the budget.
type memoryReservation struct {
	budget    *semaphore.Weighted
	sizeBytes int64
}

// shrinkToSize releases what exceeds sizeBytes.
func (r *memoryReservation) shrinkToSize(sizeBytes int64) {
	if sizeBytes < r.sizeBytes {
		r.budget.Release(r.sizeBytes - sizeBytes)
		r.sizeBytes = sizeBytes
	}
}

func (s *server) reserveMemory(ctx context.Context, sizeBytes int64) (memoryReservation, error) {
	if !s.memoryBudget.TryAcquire(sizeBytes) {
		ctx, cancel := context.WithTimeout(ctx, memoryBudgetTimeout)
		defer cancel()
		if s.memoryBudget.Acquire(ctx, sizeBytes) != nil {
			return memoryReservation{}, newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "the large requests in progress hold the memory budget of %d bytes", memoryBudgetBytes)
		}
	}
	return memoryReservation{s.memoryBudget, sizeBytes}, nil
}

// reserveBody reserves the size of the body, or maxSizeBytes if that is less or the size is unknown.
func (s *server) reserveBody(request *http.Request, maxSizeBytes int64) (memoryReservation, error) {
	if request.ContentLength < 0 {
		return s.reserveMemory(request.Context(), maxSizeBytes)
	}
	return s.reserveMemory(request.Context(), min(request.ContentLength, maxSizeBytes))
}
