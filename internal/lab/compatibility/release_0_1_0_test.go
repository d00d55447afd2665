package compatibility

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// In releaseArchivePath, member-000 has pruned positions 0 to 5, and members 001 to 003 have all history.
// member-004 started from a snapshot at position 6, and was killed with a pending transfer.
const releaseArchivePath = "testdata/release-0.1.0/ledger.tar.gz"

// releasedTransfers omits position 4, which ends epoch 0, and position 5, the expiry marker of ID 5.
var releasedTransfers = []struct {
	id, debtor, creditor, amount, status, memo string
	position                                   uint64
}{
	{idPrefix + "1", "member-000", "member-001", "12.50", "final", "Invoice 17, Åsa Berg", 0},
	{idPrefix + "2", "member-001", "member-000", "300.00", "final", "Refund 4", 1},
	{idPrefix + "3", "member-001", "member-004", "7.00", "final", "Before the snapshot", 2},
	{idPrefix + "4", "member-000", "member-001", "5000.00", "rejected", "Rejected", 3},
	{idPrefix + "6", "member-000", "member-004", "0.25", "final", "After the pruned range", 6},
	{idPrefix + "7", "member-004", "member-002", "2.00", "final", "After the snapshot", 7},
}

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	devnettest.RequireNoError(t, err)
	return content
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// assertMemberTransfers checks every balance, and the transfers of member from firstPosition on.
func assertMemberTransfers(t *testing.T, apiClient *client.Client, genesis []byte, member string, firstPosition uint64) {
	ctx := newContext(t)
	for _, transfer := range releasedTransfers {
		if transfer.position < firstPosition || (transfer.debtor != member && transfer.creditor != member) {
			continue
		}
		expected := []any{transfer.creditor, transfer.amount, transfer.status, transfer.memo, transfer.position}
		found, err := apiClient.GetTransfer(ctx, transfer.debtor, transfer.id, client.Options{})
		devnettest.RequireNoError(t, err)
		assertFields(t, "look-up", expected, []any{found.Creditor, found.Amount, found.Status, found.Memo, *found.Position})

		receiptJSON, err := apiClient.GetReceipt(ctx, transfer.debtor, transfer.id, client.Options{})
		devnettest.RequireNoError(t, err)
		proven, err := receipt.Verify(genesis, receiptJSON)
		devnettest.RequireNoError(t, err)
		assertFields(t, "receipt", expected, []any{proven.Creditor, proven.Amount, proven.Status, proven.Memo, proven.Position})
	}
	for owner, expected := range map[string]string{"member-000": "1287.25", "member-001": "705.50", "member-002": "1002.00", "member-003": "1000.00", "member-004": "1005.25"} {
		actual, err := apiClient.GetAccount(ctx, owner, "usd")
		devnettest.RequireNoError(t, err)
		assertFields(t, "balance of "+owner, []any{expected}, []any{actual.Balance})
	}
}

// assertPrunedNode checks the final history of member-000.
func assertPrunedNode(t *testing.T, apiClient *client.Client, genesis []byte) {
	assertMemberTransfers(t, apiClient, genesis, "member-000", 0)
	status, err := apiClient.GetStatus(newContext(t))
	devnettest.RequireNoError(t, err)
	assertFields(t, "status", []any{8, 1, 6}, []any{status.Checkpoint.LedgerSize, status.Checkpoint.Epoch, status.History.FirstPosition})
	statement, err := apiClient.ReadStatement(newContext(t), client.StatementQuery{Member: "member-000", Account: "usd"})
	devnettest.RequireNoError(t, err)
	assertFields(t, "statement", []any{"1000.00", "1287.25", 3}, []any{statement.OpeningBalance, statement.ClosingBalance, len(statement.Entries)})
}

func TestReleasedPrunedDirectoryOpens(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, releaseArchivePath)
	apiClient := startIsolatedNode(t, directory, "member-000")
	assertPrunedNode(t, apiClient, genesis)
	page, err := apiClient.ListTransfers(newContext(t), client.TransferQuery{Status: client.StatusExpired})
	devnettest.RequireNoError(t, err)
	var actual []any
	for _, expired := range page.Transfers {
		actual = append(actual, expired.ID, expired.Status, expired.Amount)
	}
	assertFields(t, "expired transfers", []any{idPrefix + "5", "expired", "1.00"}, actual)
}

func TestReleasedDirectoryWithAllHistoryOpens(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, releaseArchivePath)
	apiClient := startIsolatedNode(t, directory, "member-001")
	assertMemberTransfers(t, apiClient, genesis, "member-001", 0)
	page, err := apiClient.ReadLedger(newContext(t), client.LedgerQuery{})
	devnettest.RequireNoError(t, err)
	var types []any
	for _, entry := range page.Entries {
		types = append(types, entry.Type)
	}
	assertFields(t, "entry types", []any{"transfer", "transfer", "transfer", "transfer", "governance", "expiry_marker", "transfer", "transfer"}, types)
}

func TestReleasedDirectoryThatStartedFromASnapshotOpens(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, releaseArchivePath)
	apiClient := startIsolatedNode(t, directory, "member-004")
	assertMemberTransfers(t, apiClient, genesis, "member-004", 6)
	pending, err := apiClient.GetTransfer(newContext(t), "member-004", idPrefix+"8", client.Options{})
	devnettest.RequireNoError(t, err)
	assertFields(t, "pending transfer", []any{"pending", "3.00", "Pending in the outbox"}, []any{pending.Status, pending.Amount, pending.Memo})
}

// startRestoredNode replaces the data directory of member with archive, and runs its node.
func startRestoredNode(t *testing.T, directory, member string, archive io.Reader) *client.Client {
	nodeConfig, err := config.Load(filepath.Join(directory, member, "node.toml"), t.Output())
	devnettest.RequireNoError(t, err)
	devnettest.RequireNoError(t, os.RemoveAll(nodeConfig.DataDirectory))
	summary, err := node.Restore(t.Context(), nodeConfig, archive)
	devnettest.RequireNoError(t, err)
	if len(summary.SigningKeys) == 0 { // No signer can attest its snapshot to an isolated node.
		devnettest.RequireNoError(t, os.Remove(filepath.Join(nodeConfig.DataDirectory, "snapshots", snapshot.UnconfirmedFileName)))
	}
	// Nor can any confirm that its ledger is the latest.
	devnettest.RequireNoError(t, node.AcceptStoredLedger(nodeConfig.DataDirectory))
	return startIsolatedNode(t, directory, member)
}

func TestReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	directory, genesis := extractArchive(t, releaseArchivePath)
	assertPrunedNode(t, startRestoredNode(t, directory, "member-000", bytes.NewReader(readFile(t, directory, "member-000.backup"))), genesis)
}

func TestOnlyASignedBackupRestoresAPendingTransfer(t *testing.T) {
	t.Parallel()
	const member, id = "member-004", idPrefix + "8"
	directory, _ := extractArchive(t, releaseArchivePath)
	unsigned := startRestoredNode(t, directory, member, bytes.NewReader(readFile(t, directory, member+".backup")))
	directory, _ = extractArchive(t, releaseArchivePath)
	source := startIsolatedNode(t, directory, member)
	_, err := source.GetStatus(newContext(t)) // It retries until the node listens.
	devnettest.RequireNoError(t, err)
	archive, err := source.OpenBackup(newContext(t))
	devnettest.RequireNoError(t, err)
	defer archive.Close()
	directory, _ = extractArchive(t, releaseArchivePath)
	pending, err := startRestoredNode(t, directory, member, archive).GetTransfer(newContext(t), member, id, client.Options{})
	assertFields(t, "after a signed backup", []any{"pending", nil}, []any{pending.Status, err})

	unknown, err := unsigned.GetTransfer(newContext(t), member, id, client.Options{})
	if problem, _ := errors.AsType[*client.Problem](err); problem == nil || problem.Status != http.StatusNotFound {
		t.Errorf("after the released backup: transfer %+v and error %v, expected status 404", unknown, err)
	}
}

func TestReleasedReceiptsEpochsAndExportVerify(t *testing.T) {
	t.Parallel()
	directory, genesisJSON := extractArchive(t, releaseArchivePath)
	for name, expected := range map[string][]any{
		"applied.receipt.json":  {"final", "", "", "After the pruned range", 6},
		"rejected.receipt.json": {"rejected", "AM04", "the debit account has insufficient funds", "Rejected", 3},
	} {
		actual, err := receipt.Verify(genesisJSON, readFile(t, directory, name))
		devnettest.RequireNoError(t, err)
		assertFields(t, name, expected, []any{actual.Status, actual.Reason, actual.ReasonDetail, actual.Memo, actual.Position})
	}
	report := auditArchive(t, directory, genesisJSON, 1)
	assertFields(t, "audit", []any{7, 1}, []any{report.AppliedCount, report.RejectedCount})
}
