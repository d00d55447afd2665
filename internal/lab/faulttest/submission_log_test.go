package faulttest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func TestAcknowledgedSubmissionIsLoggedDespiteSIGKILL(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c := startCluster(t, devnet.Layout{NodeCount: 4})
	for range 4 {
		c.waitForStatus(t, 0, isReady)
		var ids []string
		for range 5 {
			operation, err := c.retryingClients[0].SubmitTransfer(newContext(t), newTransfer(1), client.Options{})
			require.NoError(t, err)
			ids = append(ids, operation.ID)
		}
		c.killNodes(t, 0)
		logText, err := os.ReadFile(c.Nodes[0].LogFile)
		require.NoError(t, err)
		for _, id := range ids {
			require.Contains(t, string(logText), id)
		}
		c.startNodes(t, 0)
	}
}
