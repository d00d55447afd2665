package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// loadSignerConfigs returns the configurations of the four signers in directory, which reach each other at free addresses.
func loadSignerConfigs(t *testing.T, directory string) []node.Config {
	configs := make([]node.Config, 4)
	for index := range configs {
		configs[index] = loadIsolatedConfig(t, directory, fmt.Sprintf("member-%03d", index))
		configs[index].Hooks.Dial = func(ctx context.Context, peer protocol.MemberIndex, _ string) (net.Conn, error) {
			if int(peer) >= len(configs) {
				return nil, fmt.Errorf("member %d does not run", peer)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", configs[peer].PeerListenAddress)
		}
	}
	return configs
}

func waitForStatus(t *testing.T, apiClient *client.Client, description string, condition func(client.StatusReport) bool) {
	t.Helper()
	devnettest.WaitUntil(t, description, func() bool {
		status, err := apiClient.GetStatus(newContext(t))
		return err == nil && condition(status)
	})
}

// Only a running ledger shows that its signers' keys are not retired, and this one is read-only.
func TestUnsignedBackupOfAReadOnlyLedgerGetsItsHistoryButServesNothing(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	directory, genesis := extractArchive(t, releaseArchivePath)
	configs, clock := loadSignerConfigs(t, directory), newClockAfterGenesis(t, genesis, 48*time.Hour)
	for index := range configs {
		configs[index].Hooks.HostClock = clock // The last checkpoint is old, whatever the host's date.
	}
	require.NoError(t, os.RemoveAll(configs[0].DataDirectory))
	_, err := node.Restore(t.Context(), configs[0], bytes.NewReader(readFile(t, directory, "member-000.backup")))
	require.NoError(t, err)
	markerPath, restored := filepath.Join(configs[0].DataDirectory, "snapshots", snapshot.UnconfirmedFileName), startNode(t, configs[0])

	startNode(t, configs[1]) // One signer of four cannot attest it.
	waitForStatus(t, restored, "a connected signer", func(status client.StatusReport) bool { return status.Peers.ConnectedCount == 1 })
	status, err := restored.GetStatus(newContext(t))
	require.NoError(t, err)
	require.Equal(t, []any{client.NodeSyncing, 1}, []any{status.State, len(status.History.MemberGaps)})
	require.Contains(t, status.Reason, "attest the state of an unauthenticated backup")
	require.FileExists(t, markerPath)

	startNode(t, configs[2])
	startNode(t, configs[3])
	waitForStatus(t, restored, "a history without a gap", func(status client.StatusReport) bool { return len(status.History.MemberGaps) == 0 })
	status, err = restored.GetStatus(newContext(t))
	require.NoError(t, err)
	require.Equal(t, client.NodeSyncing, status.State)
	require.FileExists(t, markerPath)
}
