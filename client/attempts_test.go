package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullAttemptTrackerStillHidesRetriedRejections(t *testing.T) {
	const retryCount = maxSuccessorCount + 2
	tracker, expiresAt := attemptTracker{deadlines: map[uint64]time.Time{}}, time.Now().Add(time.Hour)
	for position := range uint64(retryCount) {
		retry := Operation{Status: StatusPending, ExpiresAt: expiresAt}
		retry.RetryOf = &position
		tracker.reconcileOperation(&retry)
	}
	for position, expected := range map[uint64]Status{0: StatusPending, retryCount - 2: StatusPending, retryCount - 1: StatusPending, retryCount: StatusRejected} {
		rejection := Operation{Status: StatusRejected, Position: &position}
		tracker.reconcileOperation(&rejection)
		require.Equal(t, expected, rejection.Status, "position %d", position)
	}
}
