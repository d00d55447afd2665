package node

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// startPruningCluster is startCluster with a merge depth of 4 s, and the shortest retention period at the first pruningCount members.
func startPruningCluster(t *testing.T, memberCount int, pruningCount protocol.MemberIndex) *testCluster {
	fixture := protocoltest.NewFixture(memberCount, testSignerCount, testSignerCount)
	fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs = 4000, 4000
	return startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
		if member < pruningCount {
			config.History.Retention = snapshot.GetMinRetention(config.Genesis.Timing)
		}
	})
}

// waitForPruning returns once every node with a retention period has pruned the entry at position.
func (c *testCluster) waitForPruning(position uint64) {
	c.t.Helper()
	for _, running := range c.nodes {
		if running.config.History.Retention > 0 {
			running.waitUntil(c.t, "pruning", func(status client.StatusReport) bool { return status.History.FirstPosition > position })
		}
	}
}

func (n *testNode) waitUntil(t *testing.T, description string, condition func(client.StatusReport) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := n.GetStatus(t.Context())
		return err == nil && condition(status)
	}, 6*testTimeout, testTimeout/400, "%s at %s", description, n.config.Member)
}

func TestPrunedEntriesSurviveALossOfEveryDisk(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+1, testSignerCount+1)
	paid := c.payWithMemo(0, 1)
	c.waitForPruning(*paid.Position)
	backups := append(c.takeSignerBackups(), c.takeBackup(testPlainMember))
	c.restoreAll(backups)
	for _, restored := range c.nodes {
		restored.waitUntil(t, "state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
		require.Contains(t, restored.readResponse(t, "/v1/ledger?from=0"), paid.ID)
	}

	config := c.nodes[0].config
	config.DataDirectory = t.TempDir()
	config.Keys.Identity, config.Keys.Consensus = protocoltest.GetSeed(0, "new identity"), protocoltest.GetSeed(0, "new consensus")
	config.Keys.Payment = new(protocoltest.GetSeed(0, "new payment"))
	result, err := Restore(t.Context(), config, bytes.NewReader(backups[0]))
	require.NoError(t, err)
	require.NotNil(t, result.Quarantine)
	require.Zero(t, result.Quarantine.UnprovenEntryCount)
	paths, err := filepath.Glob(filepath.Join(config.DataDirectory, archiveDirectoryName, "0*/*[0-9]"))
	require.NoError(t, err)
	require.Len(t, paths, 1)

	config.DataDirectory = t.TempDir()
	result, err = Restore(t.Context(), config, bytes.NewReader(alterArchivedID(t, backups[0], uuid.MustParse(paid.ID))))
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Quarantine.UnprovenEntryCount)
	paths, err = filepath.Glob(filepath.Join(config.DataDirectory, archiveDirectoryName, "0*/*[0-9]"))
	require.NoError(t, err)
	require.Empty(t, paths, "the checksums of an unauthenticated chunk prove nothing")
}

// alterArchivedID returns original, a backup, without its signatures and with another ID in place of id in its chunks. Every checksum is valid.
func alterArchivedID(t *testing.T, original []byte, id uuid.UUID) []byte {
	directory, alteredID := t.TempDir(), id
	alteredID[len(id)-1]++
	_, err := backup.ReadArchive(bytes.NewReader(original), func(name string, content io.Reader) error {
		if strings.HasPrefix(name, archiveDirectoryName+"/0") {
			var altered bytes.Buffer
			for frame, err := durablefile.ReadFrame(content, nil); err == nil; frame, err = durablefile.ReadFrame(content, nil) {
				require.NoError(t, durablefile.WriteFrame(&altered, bytes.ReplaceAll(frame, id[:], alteredID[:])))
			}
			content = &altered
		}
		return writeNewFile(filepath.Join(directory, name), content)
	})
	require.NoError(t, err)
	image, err := backup.NewFileSystem(vfs.Default).CaptureImage(directory, func(string) bool { return false })
	require.NoError(t, err)
	var altered bytes.Buffer
	require.NoError(t, errors.Join(image.WriteArchive(&altered), image.Close()))
	return altered.Bytes()
}

func TestUnreadableChunkFailsNoBackupAndIsFetchedAgain(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount, 1)
	c.waitForPruning(*c.payWithMemo(0, 1).Position)
	paths, err := filepath.Glob(filepath.Join(c.nodes[0].config.DataDirectory, archiveDirectoryName, "0*/*[0-9]"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, errors.Join(os.Remove(paths[0]), os.Symlink(paths[0], paths[0]))) // Root ignores permissions, but not a loop of links.
	c.takeBackup(0)
	require.Eventually(t, func() bool {
		_, err := os.Stat(paths[0])
		return err == nil
	}, 3*testTimeout, 100*time.Millisecond)
	require.True(t, bytes.Contains(c.takeBackup(0), []byte(filepath.Base(paths[0]))))
}
