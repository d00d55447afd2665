package node

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// readRestoredHead returns the head with which a node of config starts after a restore of the authentic backup in content.
func readRestoredHead(t *testing.T, config Config, content []byte) (head statestore.Head) {
	config.DataDirectory = t.TempDir()
	result, err := Restore(t.Context(), config, bytes.NewReader(content))
	require.NoError(t, err)
	require.Nil(t, result.Quarantine)
	require.NoError(t, useOfflineState(config, true, func(n *node) error {
		head = n.state.GetHead()
		return nil
	}))
	return head
}

// Signers that are restored from older backups resume below a head that has no certificate.
func TestBackupIsRefusedUntilACommitFollowsTheInstalledSnapshot(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, shortenMergeDepth)
	c.waitForFinality(6 * time.Second)
	config := c.downloadSnapshot(testPlainMember)
	var canSend atomic.Bool
	config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if canSend.Load() {
				send(envelope)
			}
		}
	}
	installed := c.startNode(testPlainMember, config)
	c.nodes[testPlainMember] = installed
	installed.waitUntil(t, "the installed snapshot", func(status client.StatusReport) bool { return status.Checkpoint.Height > 0 })
	archive, err := installed.OpenBackup(t.Context())
	if err == nil {
		require.NoError(t, archive.Close())
	}
	require.True(t, client.HasCode(err, client.CodeSyncing), "the backup's error is %v, expected the code %s", err, client.CodeSyncing)

	canSend.Store(true)
	installed.waitUntil(t, "state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
	require.NotNil(t, readRestoredHead(t, config, c.takeBackup(testPlainMember)).Certificate)
}

func TestRestoredNodeInstallsNoSnapshotThatWasPendingInItsBackup(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, shortenMergeDepth)
	c.waitForFinality(6 * time.Second)
	config := c.downloadSnapshot(testPlainMember)
	image, err := backup.NewFileSystem(vfs.Default).CaptureImage(config.DataDirectory, isExcludedFromBackup)
	require.NoError(t, err)
	image.Signers = config.Keys.ListBackupSigners()
	var archive bytes.Buffer
	require.NoError(t, errors.Join(image.WriteArchive(&archive), image.Close()))
	require.Zero(t, readRestoredHead(t, config, archive.Bytes()).Height)
}
