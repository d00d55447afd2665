package node

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

// downloadSnapshot stops member's node, and returns its configuration with a new data directory that holds only a downloaded snapshot.
func (c *testCluster) downloadSnapshot(member protocol.MemberIndex) Config {
	c.nodes[member].stopNode()
	config := c.nodes[member].config
	config.DataDirectory, config.History.MaxReplayEntryCount = c.t.TempDir(), 0
	config.PeerListenAddress, config.APIListenAddress = reserveFreeAddress(c.t), reserveFreeAddress(c.t)
	c.peerAddresses.Store(member, config.PeerListenAddress)
	// A node that could request blocks might replay the short history before the download ends, and would have no gap.
	downloadConfig := config
	downloadConfig.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if envelope.Message.GetType().GetRange() == protocol.FirstSnapshotMessageType {
				send(envelope)
			}
		}
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*testTimeout)
	defer cancel()
	require.ErrorIs(c.t, runUntilRestart(ctx, downloadConfig, protocol.NewNetwork(config.Genesis), clock.New(hostclock.Host{})), snapshot.ErrRestart)
	return config
}
