package faulttest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func (c *mixedCluster) requireDiskFormat(index, expected int) {
	c.t.Helper()
	identity, err := os.ReadFile(c.getPath(index, "identity"))
	require.NoError(c.t, err)
	require.Contains(c.t, string(identity), fmt.Sprintf("format_version=%d ", expected))
}

// requireReadOnly requires that the node with index has lastTransfer, refuses a new one, and keeps the format of release 0.3.0.
func (c *mixedCluster) requireReadOnly(index int, lastTransfer client.Operation) {
	const step = "activate version 3 with release 0.3.0"
	c.waitForStatus(c.t, index, func(status client.StatusReport) bool {
		return status.State == client.NodeStalled && strings.Contains(status.Reason, step) && status.Checkpoint.LedgerSize > *lastTransfer.Position
	})
	found, err := c.retryingClients[index].GetTransfer(newContext(c.t), lastTransfer.Debtor, lastTransfer.ID, client.Options{})
	require.NoError(c.t, err)
	require.Equal(c.t, client.StatusFinal, found.Status)
	_, err = c.singleAttemptClients[index].SubmitTransfer(newContext(c.t), newTransfer(1), client.Options{})
	require.ErrorContains(c.t, err, step)
	c.requireAudit(index)
	c.requireDiskFormat(index, 3)
}

func TestOldLedgerIsReadOnlyUntilThePreviousReleaseActivatesVersion3(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{protocol.Version1, protocol.Version2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			checkOldLedger(t, version)
		})
	}
}

func checkOldLedger(t *testing.T, genesisVersion uint32) {
	const wipedIndex, followerIndex = 3, 4
	signers := []int{0, 1, 2, 3}
	c := openMixedCluster(t, devnet.Layout{NodeCount: 5, AdjustConfig: withStallTimeout("3s")})
	c.Genesis.Configuration.ProtocolVersion = genesisVersion
	require.NoError(t, os.Remove(c.GenesisFile))
	require.NoError(t, config.CreateJSONFile(c.GenesisFile, c.Genesis))
	require.NoError(t, c.StartAndWait(newContext(t)))
	first := c.sendTransfer(t, wipedIndex, followerIndex)

	c.replaceBinary(c.currentBinary, followerIndex)
	last := c.sendTransfer(t, 0, followerIndex)
	c.requireReadOnly(followerIndex, last)
	c.replaceBinary(c.currentBinary, signers...)
	c.requireReadOnly(0, last)

	c.replaceBinary(c.releasedBinary, signers...)
	for _, index := range signers {
		c.sendTransfer(t, index, followerIndex)
	}
	c.activateVersion(protocol.Version3)
	c.sendTransfer(t, followerIndex, 0)
	c.requireDiskFormat(followerIndex, node.DiskFormatVersion)

	c.replaceBinary(c.currentBinary, signers...)
	c.sendTransfer(t, 0, 1)
	c.killNodes(t, wipedIndex)
	require.NoError(t, os.RemoveAll(c.Nodes[wipedIndex].DataDirectory))
	c.startNodes(t, wipedIndex)
	c.waitForStatus(t, wipedIndex, func(status client.StatusReport) bool {
		return isReady(status) && status.Finality.SignerState == "voting"
	})
	c.requireDiskFormat(wipedIndex, node.DiskFormatVersion)
	c.killNodes(t, 0) // The quorum now needs the wiped signer.
	c.sendTransfer(t, wipedIndex, 1)
	require.Equal(t, first.ID, c.readLedger(t, wipedIndex, 1)[0].ID)
	c.requireAudit(wipedIndex)
}
