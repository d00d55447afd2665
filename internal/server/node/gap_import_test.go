package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestUnsignedPrunedBackupFillsAGapOnlyIfAssumedUnaltered(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == 0 { // The nodes share the genesis, and each reads it once it has started.
			config.Genesis.Timing.MergeDepthMs, config.Genesis.Timing.EpochGraceMs = 4000, 4000
		}
	})
	c.requireTransfersAtTheTrueTime()
	c.waitForFinality(10 * time.Second) // Both kept snapshots then follow the transfers.
	config := c.downloadSnapshot(testPlainMember)
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	c.waitForStatus("the end of the backfill", func(status client.StatusReport) bool { return len(status.History.MemberGaps) == 0 })
	archive, err := c.nodes[testPlainMember].OpenBackup(t.Context())
	requireNoError(t, err)
	defer archive.Close()
	unsigned := addOutboxOperations(t, archive, nil).Bytes()
	config.DataDirectory = t.TempDir()
	_, err = Restore(t.Context(), config, bytes.NewReader(unsigned)) // Its pruned history becomes a gap.
	requireNoError(t, err)

	result, err := FillGaps(t.Context(), config, bytes.NewReader(unsigned), BackupAssumptions{})
	requireNoError(t, err)
	require.NotEmpty(t, result.RemainingGaps)
	require.Zero(t, result.FilledEntryCount)
	result, err = FillGaps(t.Context(), config, bytes.NewReader(unsigned), BackupAssumptions{IsUnaltered: true})
	requireNoError(t, err)
	require.Empty(t, result.RemainingGaps)
	require.Positive(t, result.FilledEntryCount)
}
