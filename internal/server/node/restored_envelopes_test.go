package node

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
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

// restoreDebtorBelowPrunedHistory loses every disk, and returns the debtor's restored directory once the others have pruned the entry of paid.
func (c *testCluster) restoreDebtorBelowPrunedHistory() (_ Config, paid *client.Operation) {
	t := c.t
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
	return config, paid
}

// requireMemoAfterBackfill starts the debtor's node with config.
func (c *testCluster) requireMemoAfterBackfill(config Config, paid *client.Operation) {
	t := c.t
	debtor := c.startNode(testRestoredDebtor, config)
	debtor.waitUntil(t, "the end of the gap", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && status.History.FirstPosition > *paid.Position && hasNoGap(status)
	})
	c.requireMemo(debtor, paid, paid.Memo)
}

func TestBackfillTakesAMemoFromTheRestoredOutbox(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+2, 0)
	c.requireMemoAfterBackfill(c.restoreDebtorBelowPrunedHistory())
}

func TestReplayTakesAMemoFromTheOutboxOfAnUnauthenticatedBackup(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+2, 0)
	backups, paid := c.takeBackupsAroundPayment()
	backups[testRestoredDebtor] = addOutboxOperations(t, bytes.NewReader(backups[testRestoredDebtor]), nil).Bytes()
	c.restoreAll(backups)
	debtor := c.nodes[testRestoredDebtor]
	require.DirExists(t, filepath.Join(debtor.config.DataDirectory, UnconfirmedDirectoryName))
	c.waitUntilLedgerHasOneEntry()
	c.requireMemo(debtor, paid, paid.Memo)
}

func TestBackfillAfterAFurtherRestartTakesAMemoFromTheRestoredOutbox(t *testing.T) {
	testtier.RequireFull(t)
	c := startPruningCluster(t, testSignerCount+2, 0)
	config, paid := c.restoreDebtorBelowPrunedHistory()
	// Another segment follows that of the memo, as after 8 MiB of operations.
	log, err := recordlog.Open(vfs.Default, filepath.Join(config.DataDirectory, outboxDirectoryName, "log"), recordlog.Options{SegmentSizeBytes: 1})
	require.NoError(t, err)
	_, err = log.Append([]byte{1}) // The format version, without an operation.
	require.NoError(t, errors.Join(err, log.Close()))

	withoutBackfill := config
	withoutBackfill.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if typeRange := envelope.Message.GetType().GetRange(); typeRange != protocol.FirstBackfillMessageType && typeRange != protocol.FirstArchiveMessageType {
				send(envelope)
			}
		}
	}
	debtor := c.startNode(testRestoredDebtor, withoutBackfill)
	laterTime := time.Now().Add(2 * time.Second) // The outbox truncates its log after each commit.
	debtor.waitUntil(t, "commits with a gap", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && !hasNoGap(status) && status.Checkpoint.Time.After(laterTime)
	})
	debtor.stopNode()
	c.requireMemoAfterBackfill(config, paid)
}
