package compatibility

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func loadConfigWithEpochs(t *testing.T) node.Config {
	directory, _ := extractArchive(t, releaseArchivePath)
	nodeConfig := loadIsolatedConfig(t, directory, "member-001")
	var err error
	nodeConfig.ProvenEpochs, err = config.ReadEpochs(filepath.Join(directory, "epochs.json"), nodeConfig.Genesis)
	devnettest.RequireNoError(t, err)
	return nodeConfig
}

func TestNodeStopsIfItsLedgerContradictsTheEpochsFile(t *testing.T) {
	t.Parallel()
	nodeConfig := loadConfigWithEpochs(t)
	nodeConfig.ProvenEpochs.Ends[0].LogRoot[0]++
	if err := node.Run(newContext(t), nodeConfig); err == nil || !strings.Contains(err.Error(), "contradicts epochs_file") {
		t.Errorf("error %v, expected a contradiction of epochs_file", err)
	}
}

// A stalled node responds to reads, and a syncing one does not.
func TestStalledNodeBeforeTheEpochsFileIsSyncing(t *testing.T) {
	t.Parallel()
	nodeConfig := loadConfigWithEpochs(t)
	later := *nodeConfig.ProvenEpochs.Last.Configuration
	later.Number++
	nodeConfig.ProvenEpochs.Last = protocol.NewEpoch(nodeConfig.Genesis.ComputeHash(), &later)
	apiClient := startNode(t, nodeConfig)
	devnettest.WaitUntil(t, "the stall timeout", func() bool {
		status, err := apiClient.GetStatus(t.Context())
		if err == nil && status.State != client.NodeSyncing {
			t.Fatalf("the state is %s, expected %s", status.State, client.NodeSyncing)
		}
		return strings.Contains(status.Reason, "from epoch 1 to epoch 2")
	})
}
