package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestOnlyAReplacedKeyOpensAHandoffSession(t *testing.T) {
	t.Parallel()
	cluster, received := newTestCluster(t, 4, 4, 4), make(chan string, 2)
	recipient := cluster.startNode(0, func(config *Config) {
		config.IsReplacedKey = func(key protocol.PublicKey) bool { return key != protocoltest.GetSigner(3, "unknown").GetPublicKey() }
		config.HandleHandoff = func(_ protocol.MessageType, payload []byte) error {
			received <- string(payload)
			return nil
		}
	})
	startWithKey := func(self protocol.MemberIndex, purpose string) *testNode {
		return cluster.startNode(self, func(config *Config) { config.IdentitySeed = protocoltest.GetSeed(self, purpose) })
	}
	for _, refused := range []*testNode{startWithKey(2, "identity"), startWithKey(3, "unknown")} {
		err := refused.SendHandoff(t.Context(), 0, func() []protocol.Message { panic("the session was accepted") })
		require.True(t, isRejection(err), "expected a rejection, actual %v", err)
	}

	require.NoError(t, startWithKey(1, "replaced").SendHandoff(t.Context(), 0, func() []protocol.Message {
		return []protocol.Message{testMessage{payload: []byte("first")}, testMessage{payload: []byte("second")}}
	}))
	require.Eventually(t, func() bool { return len(received) == 2 }, waitTimeout, time.Millisecond)
	require.Equal(t, []string{"first", "second"}, []string{<-received, <-received})
	require.False(t, recipient.isLive(1), "the replaced key is a peer")
	require.Empty(t, recipient.received)
}
