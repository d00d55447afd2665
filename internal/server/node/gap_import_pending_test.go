package node

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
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
	config := c.downloadSnapshot(testPlainMember)

	result, err := FillGaps(t.Context(), config, bytes.NewReader(content), BackupAssumptions{})
	requireNoError(t, err)
	require.Empty(t, result.RemainingGaps)
	require.Positive(t, result.FilledEntryCount)
}
