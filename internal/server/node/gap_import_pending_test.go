package node

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/platform/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

func TestBackupFillsTheGapOfASnapshotThatIsNotInstalledYet(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == 0 { // The nodes share the genesis, and each reads it once it has started.
			config.Genesis.Timing.MergeDepthMs, config.Genesis.Timing.EpochGraceMs = 4000, 4000
		}
	})
	c.requireTransfersAtTheTrueTime()
	c.waitForFinality(10 * time.Second) // Both kept snapshots then follow the transfers.
	archive, err := c.nodes[testPlainMember].OpenBackup(t.Context())
	requireNoError(t, err)
	defer archive.Close()
	content, err := io.ReadAll(archive)
	requireNoError(t, err)
	c.nodes[testPlainMember].stopNode()

	config := c.nodes[testPlainMember].config
	config.DataDirectory, config.History.MaxReplayEntryCount = t.TempDir(), 0
	config.PeerListenAddress, config.APIListenAddress = reserveFreeAddress(t), reserveFreeAddress(t)
	c.peerAddresses.Store(protocol.MemberIndex(testPlainMember), config.PeerListenAddress)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	nodeClock := clock.New(hostclock.Host{})
	require.ErrorIs(t, runUntilRestart(ctx, config, protocol.NewNetwork(config.Genesis), nodeClock), snapshot.ErrRestart)

	result, err := FillGaps(t.Context(), config, bytes.NewReader(content), false)
	requireNoError(t, err)
	require.Empty(t, result.RemainingGaps)
	require.Positive(t, result.FilledEntryCount)
}
