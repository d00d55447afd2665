package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

const testRestoredDebtor = testPlainMember + 1

// takeBackupsAroundPayment returns a backup of each member. Only the debtor's outbox has the memo of paid, and only the backup of testPlainMember its entry.
func (c *testCluster) takeBackupsAroundPayment() (backups [][]byte, paid *client.Operation) {
	backups, debtor, request := c.takeSignerBackups(), c.nodes[testRestoredDebtor], newTransferWithMemo(1)
	resumeFinality := c.stopFinality()
	_, err := debtor.SubmitTransfer(c.t.Context(), request, client.Options{})
	require.NoError(c.t, err)
	debtorBackup := c.takeBackup(testRestoredDebtor)
	resumeFinality()
	c.waitUntilLedgerHasOneEntry()
	stored, err := debtor.GetTransfer(c.t.Context(), debtor.config.Member, request.ID, client.Options{})
	require.NoError(c.t, err)
	require.Equal(c.t, []any{client.StatusFinal, request.Memo}, []any{stored.Status, stored.Memo})
	return append(backups, c.takeBackup(testPlainMember), debtorBackup), &stored
}

func (c *testCluster) waitUntilLedgerHasOneEntry() {
	for _, running := range c.nodes {
		running.waitUntil(c.t, "one final entry", func(status client.StatusReport) bool {
			return status.State == client.NodeReady && status.Checkpoint.LedgerSize == 1
		})
	}
}

func TestReplayTakesAMemoFromTheRestoredOutbox(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+2, 0)
	backups, paid := c.takeBackupsAroundPayment()
	c.restoreAll(backups)
	c.waitUntilLedgerHasOneEntry()
	c.requireMemo(c.nodes[testRestoredDebtor], paid, paid.Memo)
}

func TestBackfillTakesAMemoFromTheRestoredOutbox(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+2, 0)
	backups, paid := c.takeBackupsAroundPayment()
	c.nodes[testRestoredDebtor].stopNode()
	config := c.nodes[testRestoredDebtor].config
	c.nodes = c.nodes[:testRestoredDebtor]
	for _, running := range c.nodes { // Only the restored nodes prune.
		running.config.History.Retention = snapshot.GetMinRetention(running.config.Genesis.Timing)
	}
	c.restoreAll(backups[:testRestoredDebtor])
	c.waitUntilLedgerHasOneEntry()
	c.waitForPruning(*c.payWithMemo(0, 1).Position)

	config.DataDirectory, config.TokensDirectory, config.History.MaxReplayEntryCount = t.TempDir(), t.TempDir(), 0
	_, err := Restore(t.Context(), config, bytes.NewReader(backups[testRestoredDebtor]))
	require.NoError(t, err)
	debtor := c.startNode(testRestoredDebtor, config)
	debtor.waitUntil(t, "the end of the gap", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && status.History.FirstPosition > *paid.Position && hasNoGap(status)
	})
	c.requireMemo(debtor, paid, paid.Memo)
}
