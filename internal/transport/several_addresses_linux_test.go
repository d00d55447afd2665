package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDatagramAddressRotatesThroughEveryRecordOfAPeerBehindNAT(t *testing.T) {
	t.Parallel()
	resolver := &changingResolver{}
	resolver.addresses.Store("127.0.0.1")
	_, listener := startResolvingPair(t, resolver, keepConfig, keepConfig)
	listener.waitForSession(t, 0)
	inbound := listener.getBlockConnection(0)
	resolver.addresses.Store("127.0.0.3 127.0.0.2")
	waitUntil(t, "the cached records lack the connection's address", func() bool {
		_, isConnected, err := inbound.findDatagramAddress(0)
		return err == nil && !isConnected
	})
	for attemptCount, expected := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.2"} {
		actual, _, err := inbound.findDatagramAddress(attemptCount)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Addr().String())
	}
}
