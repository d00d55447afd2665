package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestSearchForASnapshotHidesNoEndedEpoch(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	c.requireUpdate(testPlainMember, governance.Update{Address: "127.0.0.1:101"})
	c.waitForStatus("the update", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 1 })
	c.waitForFinality(5 * time.Second) // A node searches only if genesis is that old.
	document, err := c.nodes[1].GetEpochs(t.Context())
	require.NoError(t, err)
	for _, running := range c.nodes {
		running.stopNode()
	}
	config := c.nodes[0].config
	config.DataDirectory = t.TempDir()
	config.ProvenEpochs, err = receiptbuilder.VerifyEpochProof(c.network.Genesis, document)
	require.NoError(t, err)
	signer := c.startNode(0, config)
	require.Eventually(t, func() bool {
		status, err := signer.GetStatus(t.Context())
		return err == nil && strings.Contains(status.Reason, "asking the signers for a snapshot") && strings.Contains(status.Reason, "epoch 0 is proven to have ended")
	}, testTimeout, 20*time.Millisecond)
}
