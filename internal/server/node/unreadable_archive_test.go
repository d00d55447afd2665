package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestBackupFailsWhileTheArchiveDirectoryIsUnreadable(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount, 1)
	c.waitForPruning(*c.payWithMemo(0, 1).Position)
	config := c.nodes[0].config
	c.nodes[0].stopNode()
	path, linkPath, movedPath := filepath.Join(config.DataDirectory, archiveDirectoryName), filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, errors.Join(os.Rename(path, movedPath), os.Symlink(linkPath, path)))
	c.nodes[0] = c.startNode(0, config)
	c.waitUntilReady()
	_, err := c.nodes[0].OpenBackup(t.Context())
	require.ErrorContains(t, err, path)

	require.NoError(t, os.Symlink(linkPath, linkPath)) // Root ignores permissions, but not a loop of links.
	_, err = c.nodes[0].OpenBackup(t.Context())
	require.ErrorContains(t, err, path)

	require.NoError(t, errors.Join(os.Remove(linkPath), os.Symlink(movedPath, linkPath)))
	require.True(t, bytes.Contains(c.takeBackup(0), []byte(archiveDirectoryName+"/0000000000/")))
}
