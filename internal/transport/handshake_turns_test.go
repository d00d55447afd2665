package transport

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const handshakeInterval = time.Second

// measureHandshakeDelay returns the wait of a peer's handshake behind 1,000 others from hostCount hosts.
func measureHandshakeDelay(t *testing.T, hostCount int) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount = 1000
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		set, limiter := newHandshakeSet(floodCount+1), rate.NewLimiter(rate.Every(handshakeInterval), 1)
		startHandshake := func(host int) error {
			return set.addAndWait(ctx, &pendingHandshake{netip.AddrFrom4([4]byte{127, 0, byte(host >> 8), byte(host)}), cancel}, limiter)
		}
		for index := range floodCount {
			go func() { _ = startHandshake(index % hostCount) }()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, startHandshake(hostCount))
		delay = time.Since(startTime)
	})
	return delay
}

func TestHandshakeWaitsBehindOneHandshakeOfEachOtherHost(t *testing.T) {
	require.LessOrEqual(t, measureHandshakeDelay(t, 1), 2*handshakeInterval)
}

func TestKnownIssueFloodFromManyHostsDelaysAPeer(t *testing.T) {
	testtier.RequireKnownIssue(t, "api-and-handshake-floods", measureHandshakeDelay(t, 1000) > 100*handshakeInterval)
}
