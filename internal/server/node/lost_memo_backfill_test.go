package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

func TestBackfillPassesAMemoThatWasLostWithEveryDisk(t *testing.T) {
	testtier.RequireFull(t)
	const debtor = 0
	c := startPruningCluster(t, testSignerCount+1, 0)
	backups := c.takeSignerBackups()
	lost := c.payWithMemo(debtor, 1)
	c.waitForLedgerSize(1)
	for _, running := range c.nodes { // Only the restored nodes prune.
		running.config.History.Retention = snapshot.GetMinRetention(running.config.Genesis.Timing)
	}
	c.restoreAll(append(backups, c.takeBackup(testPlainMember))) // That backup has neither the archive nor the memo.
	for _, restored := range c.nodes {
		restored.waitUntil(t, "the restored ledger", func(status client.StatusReport) bool {
			return status.State == client.NodeReady && status.Checkpoint.LedgerSize == 1
		})
	}
	later := c.payWithMemo(debtor, 1)
	c.waitForPruning(*later.Position)

	wiped := c.startNode(debtor, c.downloadSnapshot(debtor))
	wiped.waitUntil(t, "the end of the gap", func(status client.StatusReport) bool { return status.State == client.NodeReady && hasNoGap(status) })
	c.requireMemo(wiped, later, later.Memo)
	stored, err := wiped.GetTransfer(t.Context(), lost.Debtor, lost.ID, client.Options{})
	require.NoError(t, err)
	require.Equal(t, []any{client.StatusFinal, lost.Position, true}, []any{stored.Status, stored.Position, stored.IsMemoUnreadable})
}
