package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// proofChannel is a ProofReceiver that accepts every session.
type proofChannel chan string

func (proofChannel) GetProvenEpochCount() (uint32, bool) { return 0, true }

func (c proofChannel) HandleEpochProof(_ protocol.MessageType, payload []byte) error {
	c <- string(payload)
	return nil
}

func TestIdleProofSessionBlocksNoOther(t *testing.T) {
	t.Parallel()
	cluster, received := newTestCluster(t, 4, 4, 4), make(proofChannel, 1)
	cluster.startNode(0, func(config *Config) { config.ProofReceiver = received })
	sender := cluster.startNode(1, func(config *Config) { config.IdentitySeed = protocoltest.GetSeed(1, "rotated") })
	require.NoError(t, sender.SendEpochProof(t.Context(), 0, func(uint32) protocol.Message { // This session is idle meanwhile.
		require.NoError(t, sender.SendEpochProof(t.Context(), 0, func(uint32) protocol.Message { return testMessage{payload: []byte("proof")} }))
		require.Eventually(t, func() bool { return len(received) == 1 }, waitTimeout, time.Millisecond)
		return nil
	}))
	require.Equal(t, "proof", <-received)
}
