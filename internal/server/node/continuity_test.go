package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// restartUntilStallTimeout starts the stopped plain member, and returns its state after its stall timeout and the error of a read.
func (c *testCluster) restartUntilStallTimeout(config Config) (state client.NodeState, readErr error) {
	config.StallTimeout = 100 * time.Millisecond
	started := c.startNode(testPlainMember, config)
	defer started.stopNode()
	require.Eventually(c.t, func() bool {
		status, err := started.GetStatus(c.t.Context())
		state = status.State
		// After redialTimeout, the second reason replaces the first at a stalled node.
		return err == nil && (strings.Contains(status.Reason, "no checkpoint has been finalized") || strings.Contains(status.Reason, "this node is cut off"))
	}, testTimeout, 10*time.Millisecond)
	_, readErr = started.GetAccount(c.t.Context(), config.Member, "usd")
	return state, readErr
}

func TestOnlyAContinuousLedgerIsServedAfterARestartWithoutPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil)
	stream, err := c.nodes[testPlainMember].OpenBackup(t.Context())
	require.NoError(t, err)
	archive, err := io.ReadAll(stream)
	require.NoError(t, errors.Join(err, stream.Close()))
	for _, running := range c.nodes {
		running.stopNode()
	}
	original := c.nodes[testPlainMember].config
	state, err := c.restartUntilStallTimeout(original)
	require.Equal(t, client.NodeStalled, state)
	require.NoError(t, err)

	requireSyncing := func(name string, config Config) {
		for range 2 { // The first start creates whatever is missing.
			state, err := c.restartUntilStallTimeout(config)
			require.Equal(t, client.NodeSyncing, state, name)
			require.True(t, client.HasCode(err, client.CodeSyncing), "%s: error %v", name, err)
		}
	}
	replaced := original
	replaced.DataDirectory, replaced.TokensDirectory = t.TempDir(), t.TempDir()
	requireSyncing("empty", replaced)
	replaced.DataDirectory, replaced.TokensDirectory = t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(replaced.DataDirectory, os.DirFS(original.DataDirectory)))
	requireSyncing("copy", replaced)
	require.NoError(t, AcceptStoredLedger(replaced.DataDirectory))
	state, err = c.restartUntilStallTimeout(replaced)
	require.Equal(t, client.NodeStalled, state)
	require.NoError(t, err)
	replaced.DataDirectory, replaced.TokensDirectory = t.TempDir(), original.TokensDirectory
	_, err = Restore(t.Context(), replaced, bytes.NewReader(archive))
	require.NoError(t, err)
	originalVotes, movedVotes := filepath.Join(original.DataDirectory, votesDirectoryName), filepath.Join(replaced.DataDirectory, votesDirectoryName)
	require.NoError(t, os.Rename(originalVotes, movedVotes))
	requireSyncing("backup with the intact vote log", replaced)
	require.NoError(t, os.Rename(movedVotes, originalVotes))
	require.NoError(t, os.RemoveAll(filepath.Join(original.DataDirectory, stateDirectoryName)))
	require.NoError(t, os.RemoveAll(filepath.Join(original.DataDirectory, blocksDirectoryName)))
	requireSyncing("without state", original)
}

// startEmptyNodeInStall cuts the signers off from each other, stops all but voterCount of them, and replaces the plain member's disk.
// It returns once that node has passed its stall timeout and has a report from each running signer.
func startEmptyNodeInStall(t *testing.T, voterCount int) *testCluster {
	linkContext, closeLinks := context.WithCancel(t.Context())
	defer closeLinks()
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		dial := config.Hooks.Dial
		config.Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
			conn, err := dial(ctx, peer, address)
			if err != nil || member == testPlainMember || peer == testPlainMember {
				return conn, err
			}
			context.AfterFunc(linkContext, func() { _ = conn.Close() })
			return conn, linkContext.Err()
		}
	})
	config := c.nodes[testPlainMember].config
	closeLinks()
	for _, running := range c.nodes[voterCount:] {
		running.stopNode()
	}
	config.DataDirectory, config.StallTimeout = t.TempDir(), time.Second
	c.nodes = []*testNode{c.startNode(testPlainMember, config)}
	c.waitForStatus("the stall timeout and the signers' reports", func(status client.StatusReport) bool {
		return strings.Contains(status.Reason, "no checkpoint has been finalized") && status.Checkpoint.Height > 0 &&
			status.Signers.UnknownCount == 0 && len(status.Signers.Failed) == testSignerCount-voterCount
	})
	return c
}

func TestEmptyNodeServesAStalledLedgerThatAQuorumConfirms(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	startEmptyNodeInStall(t, 3).waitForStatus("state stalled", func(status client.StatusReport) bool { return status.State == client.NodeStalled })
}

// One of the two signers could be Byzantine, and finalize with the two that this node cannot reach.
func TestEmptyNodeServesNoStalledLedgerThatOnlyHalfOfTheSignersConfirm(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	emptyNode := startEmptyNodeInStall(t, 2).nodes[0]
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		_, err := emptyNode.GetAccount(t.Context(), emptyNode.config.Member, "usd")
		require.True(t, client.HasCode(err, client.CodeSyncing), "error %v", err)
	}
}
