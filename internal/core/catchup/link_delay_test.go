package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetransmissionsDoNotPostponeRequests(t *testing.T) {
	const blockDelay = 1100 * time.Millisecond
	fetcher, now := NewFetcher(Config{}), time.Unix(1000, 0)
	for range 10 {
		now = now.Add(linkDelayInterval)
		fetcher.link.recordDelay(now, blockDelay)
	}
	require.Positive(t, fetcher.getRequestDelay(now))
	fetcher.SetRetransmissionDelay(700 * time.Millisecond)
	require.Zero(t, fetcher.getRequestDelay(now))
}
