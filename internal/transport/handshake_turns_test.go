package transport

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestHandshakeWaitsBehindOneHandshakeOfEachOtherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount, interval = 1000, time.Second
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		set, limiter := newHandshakeSet(floodCount+1), rate.NewLimiter(rate.Every(interval), 1)
		startHandshake := func(host string) error {
			return set.addAndWait(ctx, &pendingHandshake{netip.MustParseAddr(host), cancel}, limiter)
		}
		for range floodCount {
			go func() { _ = startHandshake("127.0.0.2") }()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, startHandshake("127.0.0.3"))
		require.LessOrEqual(t, time.Since(startTime), 2*interval)
	})
}
