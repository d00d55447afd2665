package faulttest

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// mixedCluster is a cluster whose nodes can run an earlier release or this build. All begin with the release.
type mixedCluster struct {
	*cluster
	t                             *testing.T
	releasedBinary, currentBinary string
}

func openMixedCluster(t *testing.T, layout devnet.Layout) *mixedCluster {
	return openClusterOfRelease(t, "0.3.0", layout)
}

func openClusterOfRelease(t *testing.T, release string, layout devnet.Layout) *mixedCluster {
	c := &mixedCluster{t: t, releasedBinary: testtier.RequireRelease(t, release)}
	c.currentBinary, c.cluster = buildProductionBinary(t), openCluster(t, layout)
	for index := range c.Nodes {
		c.Nodes[index].Command[0] = c.releasedBinary
	}
	return c
}

// replaceBinary kills the nodes with indexes, and starts them with binary.
func (c *mixedCluster) replaceBinary(binary string, indexes ...int) {
	c.killNodes(c.t, indexes...)
	for _, index := range indexes {
		c.Nodes[index].Command[0] = binary
	}
	c.startNodes(c.t, indexes...)
}

func (c *mixedCluster) getFile(index int, name string) string { return c.getPath(index, "../"+name) }

func runExecutable(ctx context.Context, path string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, path, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %v: %w: %s", path, arguments, err, output)
	}
	return string(output), err
}

// runCommand runs a command of binary against the node with index.
func (c *mixedCluster) runCommand(ctx context.Context, binary string, index int, arguments ...string) (string, error) {
	return runExecutable(ctx, binary, append(arguments, "--api-url", c.Nodes[index].APIURL, "--token-file", c.getFile(index, "api.token"))...)
}

func (c *mixedCluster) runReleasedCommand(index int, arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(newContext(c.t), c.releasedBinary, index, arguments...)
	require.NoError(c.t, err)
	return output
}

// activateVersion has every signer vote for version, with the command of the previous release.
func (c *mixedCluster) activateVersion(version uint32) {
	getKeyFlag := func(index int) string { return "--key=" + c.getFile(index, "keys/administration.key") }
	output := c.runReleasedCommand(0, "governance", "propose", getKeyFlag(0), fmt.Sprint("--protocol-version=", version))
	for index := 1; index < signerCount; index++ {
		minSize := c.waitForStatus(c.t, index-1, isReady).Checkpoint.LedgerSize
		c.waitForStatus(c.t, index, func(status client.StatusReport) bool { return status.Checkpoint.LedgerSize >= minSize })
		c.runReleasedCommand(index, "governance", "vote", getKeyFlag(index), regexp.MustCompile(`[0-9a-f]{64}`).FindString(output))
	}
	network, err := c.retryingClients[signerCount-1].GetNetwork(newContext(c.t))
	require.NoError(c.t, err)
	require.Equal(c.t, version, network.ProtocolVersion)
}

// requireAudit exports the ledger of the node with index and replays it, with this build.
func (c *mixedCluster) requireAudit(index int) {
	c.t.Helper()
	exportPath := c.t.TempDir() + "/ledger.export"
	_, err := c.runCommand(newContext(c.t), c.currentBinary, index, "audit", "export", "--output", exportPath)
	require.NoError(c.t, err)
	_, err = runExecutable(newContext(c.t), c.currentBinary, "audit", "--genesis", c.GenesisFile, exportPath)
	require.NoError(c.t, err)
}
