package operatorcommands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestRestoredSignersFinalizeNothingUntilTheyGiveUpTheLaterEpoch(t *testing.T) {
	testtier.RequireFull(t)
	const observationDuration = 8 * time.Second
	_, directories := createNodeDirectories(t, devnet.Layout{NodeCount: 4})
	var nodes []*runningNode
	restartNodes := func(editDirectory func(directory string)) {
		for _, running := range nodes {
			running.stopNode()
		}
		nodes = nil
		for _, directory := range directories {
			editDirectory(directory)
			nodes = append(nodes, startNode(t, directory))
		}
	}
	keysFile := filepath.Join(directories[0], "new-keys.json")
	requireCommand(t, "keygen", "rotate", "--config", filepath.Join(directories[0], config.FileName), "--output", keysFile, "consensus")
	restartNodes(func(directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(directory, "data.old"), os.DirFS(filepath.Join(directory, "data"))))
	})
	nodes[0].selectInRole("")
	requireCommand(t, "governance", "update", nodes[0].getKeyFlag(), "--keys", keysFile)
	for _, directory := range directories {
		devnettest.WaitUntil(t, "the stored end of epoch 0", func() bool {
			_, err := os.Stat(filepath.Join(directory, "tokens", "epochs.trusted"))
			return err == nil
		})
	}

	restartNodes(func(directory string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "data")))
		require.NoError(t, os.Rename(filepath.Join(directory, "data.old"), filepath.Join(directory, "data")))
		requireCommand(t, "override-recovery", "--accept-risk", "--config", filepath.Join(directory, config.FileName))
	})
	observationEnd := time.Now().Add(observationDuration)
	devnettest.WaitUntil(t, "the end of epoch 0 as the reason, which follows the search for a snapshot", func() bool {
		status, err := nodes[1].GetStatus(t.Context())
		if err != nil {
			return false
		}
		require.Zero(t, status.Checkpoint.Slot, "the final slot of the restored ledger")
		return time.Now().After(observationEnd) && strings.Contains(status.Reason, "epoch 0 is proven to have ended")
	})

	restartNodes(func(directory string) {
		require.NoError(t, os.Remove(filepath.Join(directory, "tokens", "epochs.trusted")))
	})
	devnettest.SendTransfer(t, nodes[1].Client, "member-002")
}
