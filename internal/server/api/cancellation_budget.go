package api

import (
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
)

// File cancellations have a budget of their own, because the message that one stops can hold most of its token's memory.
const (
	// maxCancellationRowCount is the sum of the rows of one token's file cancellations in progress.
	maxCancellationRowCount = paymentfile.MaxPaymentCount
	// minCancellationRowCount covers the goroutines of a small file's cancellation.
	minCancellationRowCount = 1000
)

// cancellationReservation is one request's part of maxCancellationRowCount.
type cancellationReservation struct {
	tokenRows *semaphore.Weighted
	rowCount  int64
}

func (s *submissionService) newCancellationReservation(request *http.Request) *cancellationReservation {
	tokenRows, _ := s.cancellationRows.LoadOrStore(getToken(request), semaphore.NewWeighted(maxCancellationRowCount))
	return &cancellationReservation{tokenRows: tokenRows.(*semaphore.Weighted)}
}

// reserveRows is a paymentfile.RowReserver.
func (r *cancellationReservation) reserveRows(rowCount int) error {
	addedCount := max(int64(rowCount), minCancellationRowCount, r.rowCount) - r.rowCount
	if !r.tokenRows.TryAcquire(addedCount) {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "this token's file cancellations in progress hold its budget of %d rows", maxCancellationRowCount)
	}
	r.rowCount += addedCount
	return nil
}

func (r *cancellationReservation) releaseRows() { r.tokenRows.Release(r.rowCount) }
