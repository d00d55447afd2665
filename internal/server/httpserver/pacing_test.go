package httpserver

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pacingRecorder struct {
	socket
	isPaced bool
}

func (r *pacingRecorder) SetPaced(isPaced bool) { r.isPaced = isPaced }

func TestWaitingLookUpsAreNotPaced(t *testing.T) {
	var policy PacingPolicy
	var connection pacingRecorder
	for range 2 * minPacedRequestsPerSecond {
		policy.UpdateConnection(&connection, http.MethodGet, true)
	}
	require.False(t, connection.isPaced)
}

func TestOnlyFrequentWaitingRequestsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var policy PacingPolicy
		var connection pacingRecorder
		for _, step := range []struct {
			name                string
			delay               time.Duration
			requestCount        int
			isWaiting, expected bool
		}{
			{"many requests without a wait", 0, 2 * minPacedRequestsPerSecond, false, false},
			{"a lone waiting request", 0, 1, true, false},
			{"a high rate", 0, minPacedRequestsPerSecond, true, true},
			{"a request without a wait at that rate", 0, 1, false, false},
			{"the next second", time.Second, 1, true, true},
			{"the high rate again", 0, minPacedRequestsPerSecond, true, true},
			{"after an idle second", 2 * time.Second, 1, true, false},
		} {
			time.Sleep(step.delay)
			for range step.requestCount {
				policy.UpdateConnection(&connection, http.MethodPost, step.isWaiting)
			}
			require.Equal(t, step.expected, connection.isPaced, step.name)
		}
	})
}
